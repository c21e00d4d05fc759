package relay_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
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
		if height := observer.pollStatus().Delivered; height < 1 || height > 6 {
			t.Errorf("the delivered height is %d at head 10, expected 1 to 6", height)
		}
		client.requireState(t, lightproto.CircuitLost, circuit)
		requireDownRelays(t, client, omittingIndex)
		requireDownRelays(t, observer, omittingIndex)
	})
}

func TestLastingGracePeriodDoesNotSuspendTheTimeoutOfOldBlocks(t *testing.T) {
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
