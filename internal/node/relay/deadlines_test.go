package relay_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
)

// requireOneReply checks that circuit has one reply for block, and that opening it fails with expected, which may be nil.
func (r *rawClient) requireOneReply(t *testing.T, circuit *clientCircuit, block storagetest.Block, expected error) {
	t.Helper()
	replies := r.listReplies(circuit, block.Hash)
	if len(replies) != 1 {
		t.Fatalf("path %+v has %d replies, expected 1", circuit.request.Path, len(replies))
	}
	if _, err := circuit.keys.OpenReply(&block.Hash, bytes.Clone(replies[0])); !errors.Is(err, expected) {
		t.Errorf("path %+v: error %v, expected %v", circuit.request.Path, err, expected)
	}
}

func isReplyFrame(f frame) bool {
	return f.kind == relayproto.KindMiddleReplies || f.kind == relayproto.KindEntryReplies
}

func TestEveryReplyEndsInOneWriteAndNamesTheFailedHop(t *testing.T) {
	runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
		client := connectRawClient(t, c, 0)
		block := c.CertifyBlock(1)
		time.Sleep(time.Second) // A relay that omits its push is excluded instead.
		links.dropFrames(func(f frame) bool { return isReplyFrame(f) && slices.Contains(faultyThird, f.senderIndex) })
		client.writeCount.Store(0)
		for _, circuit := range client.openCircuits(firstSpan, listAllPaths()...) {
			var expected error
			if slices.Contains(faultyThird, circuit.request.Middle) {
				expected = onion.ErrMiddleLayer
			} else if slices.Contains(faultyThird, circuit.request.Exit) {
				expected = onion.ErrExitLayer
			}
			client.requireOneReply(t, circuit, block, expected)
		}
		if count := client.writeCount.Load(); count != 1 {
			t.Errorf("%d writes, expected 1", count)
		}
		if count := len(listReceived[*lightproto.Replies](client)); count != 1 {
			t.Errorf("%d messages with replies, expected 1", count)
		}
	})
}

func TestRepliesOfALateCircuitEnd(t *testing.T) {
	for name, test := range map[string]struct{ blockAge, minDelay, maxDelay time.Duration }{
		"recent block": {time.Second, time.Second, 2 * time.Second},
		"old block":    {blockCacheTimeout, 10 * time.Second, 13 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
				client, block := connectRawClient(t, c, 0), c.CertifyBlock(1)
				time.Sleep(test.blockAge)
				dropPushes(links, validPath.Exit)
				circuit := client.newCircuit(validPath, 0, firstHeight)
				client.sendMessages(circuit.open)
				if time.Sleep(test.minDelay); len(client.listReplies(circuit, block.Hash)) != 0 {
					t.Errorf("the reply ended within %v", test.minDelay)
				}
				time.Sleep(test.maxDelay - test.minDelay)
				client.requireOneReply(t, circuit, block, onion.ErrExitLayer)
			})
		})
	}
}

func TestReplyThatAMiddleOmitsEndsAtOnce(t *testing.T) {
	runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
		client := connectRawClient(t, c, 0)
		circuit := client.openCircuits(firstSpan, validPath)[0]
		links.dropFrames(func(f frame) bool { return f.kind == relayproto.KindEntryReplies })
		block := c.CertifyBlock(1)
		time.Sleep(100 * time.Millisecond)
		altered := links.stopDropping()[0]
		altered.payload = links.decodeReplies(altered).Encode()[0]
		links.injectFrames(altered)
		time.Sleep(100 * time.Millisecond)
		client.requireOneReply(t, circuit, block, onion.ErrMiddleLayer)
	})
}

func TestLatenessOfMostRelaysEndsNoReplyAndReportsNoDelivery(t *testing.T) {
	runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
		client, standby := connectRawClient(t, c, 0), connectStandby(t, c, 0)
		circuits := client.openCircuits(firstSpan, listAllPaths()...)
		links.dropFrames(isReplyFrame)
		block := c.CertifyBlock(1)
		time.Sleep(30 * time.Second)
		if status := standby.pollStatus(); status.Delivered != 0 {
			t.Errorf("status %+v before the delivery, expected no delivered height", status)
		}
		links.injectFrames(links.stopDropping()...)
		time.Sleep(time.Second)
		for _, circuit := range circuits {
			client.requireOneReply(t, circuit, block, nil)
		}
		requireDownRelays(t, client)
		time.Sleep(30 * time.Second) // The slack returns.
		announced := waitForMessage[*lightproto.Announcement](standby).Header
		if status := standby.pollStatus(); status.Delivered != 1 || announced != block.Header {
			t.Errorf("status %+v after the announcement of %+v, expected the delivered block", status, announced)
		}
	})
}
