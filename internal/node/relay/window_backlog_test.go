package relay_test

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
)

// During churn, every middle always owes the reply of some new circuit.
func TestNewCircuitsDoNotKeepABlockInTheWindow(t *testing.T) {
	runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
		isEntryReply := func(f frame) bool { return f.kind == relayproto.KindEntryReplies }
		openAllPaths(t, c)
		joining := connectRawClient(t, c, 0)
		links.dropFrames(isEntryReply)
		block := c.CertifyBlock(1)
		time.Sleep(500 * time.Millisecond)
		pushedReplies := links.stopDropping()
		links.dropFrames(isEntryReply)
		for _, path := range listAllPaths() {
			joining.sendMessages(joining.newCircuit(path, 0, firstSpan).open)
		}
		if time.Sleep(200 * time.Millisecond); links.relays[0].IsDelivered(block.Header) {
			t.Fatal("the block is delivered before its replies")
		}
		links.injectFrames(pushedReplies...)
		if time.Sleep(200 * time.Millisecond); !links.relays[0].IsDelivered(block.Header) {
			t.Error("the block is not delivered after all of its pushed replies")
		}
	})
}
