package relay_test

import (
	"bytes"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
)

// listLastHeights identifies each of requests by its last height. Their circuit IDs must reveal no other order.
func listLastHeights(t *testing.T, requests []relayproto.Request) (lastHeights []uint64) {
	t.Helper()
	if len(requests) != onion.SpanLength {
		t.Fatalf("%d forwarded requests, expected %d", len(requests), onion.SpanLength)
	}
	for index, request := range requests {
		if request.CircuitID != requests[0].CircuitID+uint64(index) {
			t.Fatalf("request %d has ID %d, and the first has %d", index, request.CircuitID, requests[0].CircuitID)
		}
		lastHeights = append(lastHeights, request.Heights.Last)
	}
	return lastHeights
}

// Two shuffles of 32 requests are equal with a probability of 1/32!.
func TestEntryAndMiddleEachApplyANewPermutationToABatch(t *testing.T) {
	runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
		client := connectRawClient(t, c, 0)
		var entryPermutations [2][]uint64
		var middlePermutations [2][]int
		for batchIndex := range 2 {
			for last := firstSpan.First; last <= firstSpan.Last; last++ {
				client.sendMessages(client.newCircuit(validPath, 0, onion.HeightRange{First: 1, Last: last}).open)
			}
			time.Sleep(answerDelay)
			offset := batchIndex * onion.SpanLength
			middleInput := listLastHeights(t, links.listRequests(relayproto.KindMiddleRequests)[offset:])
			entryPermutations[batchIndex] = middleInput
			for _, last := range listLastHeights(t, links.listRequests(relayproto.KindExitRequests)[offset:]) {
				middlePermutations[batchIndex] = append(middlePermutations[batchIndex], slices.Index(middleInput, last))
			}
		}
		if slices.Equal(entryPermutations[0], entryPermutations[1]) {
			t.Errorf("the entry applied the permutation %v twice", entryPermutations[0])
		}
		if slices.Equal(middlePermutations[0], middlePermutations[1]) {
			t.Errorf("the middle applied the permutation %v twice", middlePermutations[0])
		}
	})
}

func isReplyOnValidPath(f frame) bool {
	isOnPath := f.senderIndex == validPath.Exit && f.receiverIndex == validPath.Middle
	return isOnPath && f.kind == relayproto.KindMiddleReplies
}

// interceptPush disperses block, and returns the dropped push from the exit of validPath to its middle.
func interceptPush(c *relaytest.Cluster, links *interceptor, block storagetest.Block) frame {
	links.dropFrames(isReplyOnValidPath)
	c.DisperseBlock(block)
	c.WaitUntil("all other pushes are sent", func() bool {
		return len(links.listSent(relayproto.KindMiddleReplies)) == len(c.Relays)*(len(c.Relays)-1)-1
	})
	synctest.Wait()
	return links.stopDropping()[0]
}

func TestOrderAndTimingOfRepliesAreIndependentOfTheirExits(t *testing.T) {
	runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
		client := connectRawClient(t, c, 0)
		paths := slices.DeleteFunc(listAllPaths(), func(path onion.Path) bool {
			return path.Middle != validPath.Middle
		})
		circuits := client.openCircuits(firstHeight, slices.Repeat(paths, 8)...)
		block := c.NewBlock(1, 0)
		latePush := interceptPush(c, links, block)
		time.Sleep(60 * time.Millisecond)
		links.injectFrames(latePush)
		client.waitForSamples(block, circuits...)

		var circuitIDs []uint64
		for circuitID := range links.decodeReplies(links.listSent(relayproto.KindEntryReplies)[0]).All() {
			circuitIDs = append(circuitIDs, circuitID)
		}
		if len(circuitIDs) != len(circuits) || !slices.IsSorted(circuitIDs) {
			t.Errorf("the first frame has IDs %v, expected all %d in ascending order", circuitIDs, len(circuits))
		}
	})
}

func TestMiddleReplacesOmittedRepliesWithDummies(t *testing.T) {
	runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
		client := connectRawClient(t, c, 0)
		circuits := client.openCircuits(firstHeight, validPath, validPath, validPath)
		block := c.NewBlock(1, 0)
		links.injectFrames(links.splitReplies(interceptPush(c, links, block))[1])
		time.Sleep(answerDelay)
		validCount := 0
		for _, circuit := range circuits {
			replies := client.listReplies(circuit, block.Hash)
			if len(replies) != 1 || bytes.Contains(replies[0], make([]byte, 16)) {
				t.Errorf("circuit %d has the replies %x, expected one ciphertext", circuit.open.CircuitID, replies)
			}
			if client.hasSamples(circuit, block) {
				validCount++
			}
		}
		if validCount != 1 {
			t.Errorf("%d circuits have valid samples, expected 1", validCount)
		}
	})
}

func TestRenewalsOfOneSpanReachTheExitInOneBatchDespiteEarlyHeaders(t *testing.T) {
	runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
		client := connectRawClient(t, c, 0)
		span := onion.HeightRange{First: 12, Last: 43}
		var renewals []*clientCircuit
		for height := uint64(1); height <= span.First-6; height++ {
			publishRecord(c, validPath.Middle, c.NewBlock(span.First+height, 0), nil)
			renewals = append(renewals, client.openCircuits(span, validPath)...)
			c.CertifyBlock(height)
		}
		time.Sleep(answerDelay)
		batchCount := len(links.listSent(relayproto.KindExitRequests))
		requestCount := len(links.listRequests(relayproto.KindExitRequests))
		if batchCount != 1 || requestCount != len(renewals) {
			t.Errorf("%d exit requests in %d batches, expected %d in 1", requestCount, batchCount, len(renewals))
		}
		client.waitForSamples(c.CertifyBlocks(span.First-5, span.First)[5], renewals...)
	})
}

func TestRequestReplayedAfterARestartOfItsMiddleIsRefused(t *testing.T) {
	runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
		client := connectRawClient(t, c, 0)
		original := client.openCircuits(firstHeight, validPath)[0]
		client.requireState(t, lightproto.CircuitEstablished, original)
		c.StopNodes(c.Relays[validPath.Middle])
		c.StartRelays(c.Relays[validPath.Middle])
		c.WaitUntilReady(c.Relays...)

		replayed := client.newReplay(original)
		client.exchangeMessages(replayed.open)
		client.requireState(t, lightproto.CircuitLost, replayed)
		receivedCount := len(links.listRequests(relayproto.KindMiddleRequests))
		forwardedCount := len(links.listRequests(relayproto.KindExitRequests))
		if receivedCount != 2 || forwardedCount != 1 {
			t.Errorf("the middle forwarded %d of %d requests, expected 1 of 2", forwardedCount, receivedCount)
		}
		client.requireState(t, lightproto.CircuitEstablished, client.openCircuits(firstHeight, validPath)...)
	})
}
