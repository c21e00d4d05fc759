package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/relay"
	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
	"github.com/baltra/dasnet/internal/transport/transporttest"
)

// openPathsOfAllEntries opens a circuit on every path, with one subscriber for each entry.
func openPathsOfAllEntries(t *testing.T, c *relaytest.Cluster) (clients []*rawClient) {
	for entryIndex := range c.Relays {
		clients = append(clients, connectStandby(t, c, entryIndex))
		clients[entryIndex].sendMessages(&lightproto.Subscribe{})
	}
	for entryIndex, client := range clients {
		for _, path := range listAllPaths() {
			rotated := onion.Path{Entry: entryIndex, Middle: (path.Middle + entryIndex) % len(c.Relays), Exit: (path.Exit + entryIndex) % len(c.Relays)}
			client.sendMessages(client.newCircuit(rotated, 0, firstSpan).open)
		}
	}
	time.Sleep(answerDelay)
	return clients
}

// runWindowTest makes one block fill each exit's window.
func runWindowTest(t *testing.T, test func(*testing.T, *relaytest.Cluster, *interceptor)) {
	runLimitedTest(t, func(_ int, limits *relay.Limits) { limits.WindowSize = 0 }, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
		openPathsOfAllEntries(t, c)
		test(t, c, links)
	})
}

func isEntryReply(f frame) bool { return f.kind == relayproto.KindEntryReplies }

// dropExitReplies keeps a block in the window of every exit.
func (i *interceptor) dropExitReplies(height uint64) {
	i.dropFrames(func(f frame) bool {
		return f.kind == relayproto.KindMiddleReplies && i.decodeReplies(f).Height == height
	})
}

func (i *interceptor) requirePushed(t *testing.T, height uint64, isExpected bool) {
	t.Helper()
	if count := i.countReplies(relayproto.KindMiddleReplies, height); (count > 0) != isExpected {
		t.Fatalf("exits have sent %d replies for height %d; expected a push: %t", count, height, isExpected)
	}
}

func TestVotesAndFraudProofsDoNotWaitForTheWindow(t *testing.T) {
	runWindowTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
		const blockCount = 5
		client := connectRawClient(t, c, 0)
		links.dropExitReplies(1)
		c.CertifyBlock(1)
		for height := uint64(2); height <= blockCount; height++ {
			c.DisperseBlock(c.NewBlock(height, 0))
		}
		c.DisperseBlock(c.NewMisencodedBlock(blockCount + 1))
		time.Sleep(time.Second)
		head := c.SumMetric("dasnet_ledger_joint_head", c.Relays[0])
		if noticeCount := len(listReceived[*lightproto.FraudNotice](client)) + len(listReceived[*lightproto.Rejection](client)); head != blockCount || noticeCount != 1 {
			t.Errorf("head %d with %d reports of fraud, expected %d with 1", head, noticeCount, blockCount)
		}
		links.requirePushed(t, 2, false)
	})
}

func TestBlockIsDeliveredWhileAHigherOneThatWasCertifiedEarlierWaits(t *testing.T) {
	runWindowTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
		links.dropExitReplies(3)
		for _, height := range []uint64{3, 4, 1, 2} {
			c.CertifyBlock(height)
			time.Sleep(200 * time.Millisecond)
		}
		links.requirePushed(t, 2, true)
		links.requirePushed(t, 4, false)
	})
}

// Otherwise its push would wait for those of higher blocks, which other relays withhold until they have this push.
func TestBlockThatIsCertifiedFarBelowTheHeadOccupiesNoSlot(t *testing.T) {
	runWindowTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
		links.dropExitReplies(1)
		for _, height := range []uint64{10, 1, 11} {
			c.CertifyBlock(height)
			time.Sleep(200 * time.Millisecond)
		}
		links.requirePushed(t, 11, true)
	})
}

// During churn, every middle always owes the reply of some new circuit.
func TestNewCircuitsDoNotKeepABlockInTheWindow(t *testing.T) {
	runWindowTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
		joining := connectRawClient(t, c, 0)
		links.dropExitReplies(1)
		c.CertifyBlock(1)
		time.Sleep(500 * time.Millisecond)
		pushedReplies := links.stopDropping()
		links.dropExitReplies(1)
		for _, path := range listAllPaths() {
			joining.sendMessages(joining.newCircuit(path, 0, firstHeight).open)
		}
		c.CertifyBlock(2)
		time.Sleep(200 * time.Millisecond)
		links.requirePushed(t, 2, false)
		links.injectFrames(pushedReplies...)
		time.Sleep(200 * time.Millisecond)
		if count := len(slices.DeleteFunc(links.listSent(relayproto.KindMiddleReplies), func(f frame) bool {
			return f.senderIndex != 0 || links.decodeReplies(f).Height != 2
		})); count != len(c.Relays)-1 {
			t.Errorf("relay 0 has pushed height 2 to %d middles, expected all", count)
		}
	})
}

func TestBlocksOfABacklogShareTheirWrites(t *testing.T) {
	runWindowTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
		client := connectRawClient(t, c, 0)
		circuits := client.openCircuits(firstSpan, listAllPaths()[:onion.ClassCount]...)
		links.dropExitReplies(1)
		var blocks []storagetest.Block
		for height := uint64(1); height <= 4; height++ {
			blocks = append(blocks, c.CertifyBlock(height))
		}
		time.Sleep(200 * time.Millisecond)
		client.writeCount.Store(0)
		initialCount := links.countWrites(validPath.Middle, validPath.Entry) + 1 // The middle has yet to forward the first block.
		// If all writes arrived at the same instant, their frames could be handled in the order of the heights.
		c.Hub.SetConditions(transporttest.Conditions{BitsPerSecond: 100e6})
		links.injectFrames(links.stopDropping()...)
		time.Sleep(500 * time.Millisecond) // The heartbeat that follows a delivery leaves later.
		for _, block := range blocks {
			for _, circuit := range circuits {
				client.requireOneReply(t, circuit, block, nil)
			}
		}
		if relayWrites, clientWrites := links.countWrites(validPath.Middle, validPath.Entry)-initialCount, client.writeCount.Load(); relayWrites > 2 || clientWrites > 2 {
			t.Errorf("%d writes to a peer and %d to a subscriber, expected at most 2 each: one block, and then three together", relayWrites, clientWrites)
		}
		time.Sleep(500 * time.Millisecond)
		if relayWrites, clientWrites := links.countWrites(validPath.Middle, validPath.Entry)-initialCount, client.writeCount.Load(); relayWrites > 3 || clientWrites > 2 {
			t.Errorf("%d writes to a peer and %d to a subscriber, expected only one more heartbeat for all blocks", relayWrites, clientWrites)
		}
	})
}

func TestBacklogBeyondTheHeldSquaresLosesNoReply(t *testing.T) {
	holdOneSquare := func(_ int, limits *relay.Limits) { limits.WindowSize, limits.SquareSize = 0, 0 }
	runLimitedTest(t, holdOneSquare, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
		openPathsOfAllEntries(t, c)
		client := connectRawClient(t, c, 0)
		circuit := client.openCircuits(firstSpan, validPath)[0]
		links.dropExitReplies(1)
		var blocks []storagetest.Block
		for height := uint64(1); height <= lightproto.MaxRecentHeightCount+lightproto.RecentHeightCount; height++ {
			blocks = append(blocks, c.CertifyBlock(height))
		}
		links.requirePushed(t, 2, false)
		links.injectFrames(links.stopDropping()...)
		requireNoExclusion(t, c, answerDelay)
		for _, block := range blocks {
			client.requireOneReply(t, circuit, block, nil)
		}
	})
}

// The holds of the middles wait for pushes, so no push may wait for a hold or for an entry.
func TestWindowAwaitsOnlyThePushesOfOtherExits(t *testing.T) {
	runWindowTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
		links.dropFrames(isEntryReply)
		for height := uint64(1); height <= 4; height++ {
			c.CertifyBlock(height)
			time.Sleep(100 * time.Millisecond)
			links.requirePushed(t, height, true)
		}
	})
}

// Exits that have lost a block must not stop the others for the timeout of its slot.
func TestBlockThatMostExitsOmitLeavesTheWindowWithTheirNextPush(t *testing.T) {
	runWindowTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
		links.dropExitReplies(1)
		c.CertifyBlock(1)
		second := c.CertifyBlock(2)
		time.Sleep(200 * time.Millisecond)
		links.requirePushed(t, 2, false)
		push := relayproto.Replies{HeaderHash: second.Hash, Height: 2, ReplySize: onion.GetExitReplySize(second.Square.Geometry())}
		for exitIndex := 1; exitIndex <= 3; exitIndex++ {
			links.injectFrames(frame{exitIndex, 0, relayproto.KindMiddleReplies, slices.Concat(push.Encode()...)})
		}
		time.Sleep(200 * time.Millisecond)
		links.requirePushed(t, 2, true)
	})
}
