package relay_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
)

func TestLateThirdAndStarvedThirdDoNotSuspendDeadlinesAndWatches(t *testing.T) {
	runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
		const omittingIndex, pushDelay = 5, 2 * time.Second
		client := connectRawClient(t, c, 0)
		circuit := client.openCircuits(firstSpan, onion.Path{Middle: 1, Exit: omittingIndex})[0]
		openAllPaths(t, c)
		observer := connectRawClient(t, c, 1)
		for exitIndex := 2; exitIndex <= omittingIndex; exitIndex++ {
			observer.openCircuits(firstSpan, onion.Path{Entry: 1, Middle: 0, Exit: exitIndex})
		}
		for height := uint64(1); height <= 10; height++ {
			dropPushes(links, 2, 3, 4, omittingIndex)
			c.CertifyBlock(height)
			time.Sleep(pushDelay)
			links.injectFrames(slices.DeleteFunc(links.stopDropping(), func(f frame) bool { return f.senderIndex == omittingIndex })...)
			time.Sleep(blockInterval - pushDelay)
		}
		if height := observer.pollStatus().Delivered; height < 1 {
			t.Errorf("the delivered height is %d at head 10, expected at least 1", height)
		}
		client.requireState(t, lightproto.CircuitLost, circuit)
		requireDownRelays(t, client, omittingIndex)
		requireDownRelays(t, observer, omittingIndex)
	})
}

func TestLastingOverloadDoesNotSuspendTheTimeoutOfOldBlocks(t *testing.T) {
	runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
		const requestHeight, pushDelay = 4, 3 * time.Second
		client := connectRawClient(t, c, 0)
		openAllPaths(t, c)
		oldBlock := c.CertifyBlock(1)
		time.Sleep(blockInterval)
		var circuit *clientCircuit
		for height := uint64(2); height <= 12; height++ {
			dropPushes(links, 0, 1, 2, 3, 4, 5)
			c.CertifyBlock(height)
			if height == requestHeight {
				circuit = client.newCircuit(onion.Path{Middle: 1, Exit: 5}, 0, firstHeight)
				client.sendMessages(circuit.open)
			}
			time.Sleep(pushDelay)
			links.injectFrames(slices.DeleteFunc(links.stopDropping(), func(f frame) bool { return bytes.Contains(f.payload, oldBlock.Hash[:]) })...)
			time.Sleep(blockInterval - pushDelay)
		}
		if replyCount, hasSamples := len(client.listReplies(circuit, oldBlock.Hash)), client.hasSamples(circuit, oldBlock); replyCount != 1 || hasSamples {
			t.Errorf("the circuit has %d replies (samples: %t), expected one dummy", replyCount, hasSamples)
		}
	})
}

// overloadedNetwork delivers pushes only after the next certificate, so that no relay has slack at any time.
type overloadedNetwork struct {
	*interceptor
	blocks []storagetest.Block
	// delayed holds the pushes that have not been delivered.
	delayed []frame
}

// certifyBlocks delivers the pushes of the exit of validPath lagCount blocks after the others. isDropped is optional.
func (n *overloadedNetwork) certifyBlocks(count, lagCount int, isDropped func(frame) bool) {
	const pushDelay = 500 * time.Millisecond
	for range count {
		n.dropFrames(func(f frame) bool {
			return f.kind == relayproto.KindMiddleReplies || (isDropped != nil && isDropped(f))
		})
		n.blocks = append(n.blocks, n.cluster.CertifyBlock(uint64(len(n.blocks)+1)))
		time.Sleep(pushDelay)
		n.delayed = append(n.delayed, slices.DeleteFunc(n.stopDropping(), func(f frame) bool { return isDropped != nil && isDropped(f) })...)
		n.dropFrames(isDropped)
		n.deliverPushes(len(n.blocks)-1, len(n.blocks)-1-lagCount)
		time.Sleep(blockInterval - pushDelay)
	}
}

// deliverPushes delivers those of the exit of validPath up to stragglerHeight, and the others up to height.
func (n *overloadedNetwork) deliverPushes(height, stragglerHeight int) {
	n.delayed = slices.DeleteFunc(n.delayed, func(f frame) bool {
		lastHeight := height
		if f.senderIndex == validPath.Exit {
			lastHeight = stragglerHeight
		}
		isDue := int(n.decodeReplies(f).Height) <= lastHeight
		if isDue {
			n.injectFrames(f)
		}
		return isDue
	})
}

// runOverloadTest opens a circuit on every path, so that each relay notices the overload.
func runOverloadTest(t *testing.T, test func(*testing.T, *relaytest.Cluster, *overloadedNetwork)) {
	runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
		go keepConnected(t, openPathsOfAllEntries(t, c))
		test(t, c, &overloadedNetwork{interceptor: links})
	})
}

func keepConnected(t *testing.T, clients []*rawClient) {
	for timing.Sleep(t.Context(), lightproto.KeepaliveInterval/4) {
		for _, client := range clients {
			client.sendMessages(&lightproto.Poll{})
		}
	}
}

func TestStragglerWithoutSlackKeepsItsCircuitsAndLosesItsWeight(t *testing.T) {
	runOverloadTest(t, func(t *testing.T, c *relaytest.Cluster, network *overloadedNetwork) {
		const subscriberCount = 40
		slow, client := c.Relays[validPath.Exit], connectRawClient(t, c, 0)
		subscribers := []*rawClient{client}
		for range subscriberCount - 1 {
			subscribers = append(subscribers, connectStandby(t, c, slow.Index))
			subscribers[len(subscribers)-1].sendMessages(&lightproto.Subscribe{})
		}
		go keepConnected(t, subscribers)
		circuit := client.openCircuits(firstSpan, validPath)[0]
		network.certifyBlocks(2, 0, nil)
		network.certifyBlocks(10, 3, nil)
		if height := client.pollStatus().Delivered; height > 6 {
			t.Errorf("the delivered height is %d, expected at most 6, because other entries may be 25 s later", height)
		}
		requireDownRelays(t, client)
		weights := waitForMessage[*lightproto.Hints](client).Weights
		for relayIndex, weight := range weights {
			if (weight < lightproto.FullWeight) != (relayIndex == slow.Index) {
				t.Errorf("the weights are %v, expected a lower one only for %v", weights, slow)
			}
		}
		if count := c.SumMetric("dasnet_relay_clients", slow); len(weights) == 0 || count < subscriberCount-1 {
			t.Errorf("the weights are %v, and %d of %d subscribers remain, expected a lower weight and no dismissal", weights, count, subscriberCount)
		}

		network.deliverPushes(len(network.blocks), len(network.blocks))
		time.Sleep(answerDelay)
		client.requireState(t, lightproto.CircuitEstablished, circuit)
		for _, block := range network.blocks {
			client.requireOneReply(t, circuit, block, nil)
		}
		if count := c.SumMetric(`dasnet_dropped_total{reason="reply_overdue"}`, c.Relays...); count != 0 {
			t.Errorf("%d dummies, expected none", count)
		}
		time.Sleep(6 * time.Minute)
		if weights := waitForMessage[*lightproto.Hints](client).Weights; len(weights) != 0 {
			t.Errorf("the weights are %v after the overload, expected full ones", weights)
		}
	})
}

func TestFaultyRelayIsReplacedEvenWithoutSlack(t *testing.T) {
	for name, test := range map[string]struct {
		isDropped  func(frame) bool
		blockCount int
	}{
		"silent":   {func(f frame) bool { return f.senderIndex == validPath.Exit }, 4},
		"omitting": {func(f frame) bool { return f.senderIndex == validPath.Exit && isReplyFrame(f) }, 7},
	} {
		t.Run(name, func(t *testing.T) {
			runOverloadTest(t, func(t *testing.T, c *relaytest.Cluster, network *overloadedNetwork) {
				client := connectRawClient(t, c, 0)
				circuit := client.openCircuits(firstSpan, validPath)[0]
				network.certifyBlocks(2, 0, nil)
				network.certifyBlocks(test.blockCount, 0, test.isDropped)
				requireDownRelays(t, client, validPath.Exit)
				client.requireState(t, lightproto.CircuitLost, circuit)
			})
		})
	}
}

func TestLastRelayOfABacklogHasAsLongAgainAsTheOthers(t *testing.T) {
	runOverloadTest(t, func(t *testing.T, c *relaytest.Cluster, network *overloadedNetwork) {
		client := connectRawClient(t, c, 0)
		circuit := client.openCircuits(firstSpan, validPath)[0]
		network.certifyBlocks(1, 0, nil)
		network.deliverPushes(1, 0)
		time.Sleep(blockInterval)
		network.deliverPushes(1, 1)
		requireNoExclusion(t, c, 10*time.Second)
		client.requireOneReply(t, circuit, network.blocks[0], nil)
	})
}
