package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
	"github.com/baltra/dasnet/internal/transport"
)

// countReplies counts the replies for height that relays have sent in frames of kind.
func (i *interceptor) countReplies(kind transport.Kind, height uint64) (count int) {
	for _, f := range i.splitReplies(i.listSent(kind)...) {
		if i.decodeReplies(f).Height == height {
			count++
		}
	}
	return count
}

func TestSilentRelayIsSentNoReplies(t *testing.T) {
	for name, test := range map[string]struct {
		silentIndex int
		kind        transport.Kind
	}{
		"middle": {validPath.Middle, relayproto.KindMiddleReplies},
		"entry":  {validPath.Entry, relayproto.KindEntryReplies},
	} {
		t.Run(name, func(t *testing.T) {
			runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
				client := connectRawClient(t, c, 0)
				circuit := client.openCircuits(firstSpan, validPath)[0]
				client.waitForSamples(c.CertifyBlock(1), circuit)
				links.dropFrames(func(f frame) bool { return f.senderIndex == test.silentIndex })
				time.Sleep(10 * time.Second)
				c.CertifyBlock(2)
				time.Sleep(answerDelay)
				if before, after := links.countReplies(test.kind, 1), links.countReplies(test.kind, 2); before != 1 || after != 0 {
					t.Errorf("%d replies before the silence and %d during it, expected 1 and 0", before, after)
				}

				links.stopDropping()
				time.Sleep(answerDelay)
				requireDownRelays(t, client)
				circuit = client.openCircuits(firstSpan, validPath)[0]
				client.waitForSamples(c.CertifyBlock(3), circuit)
			})
		})
	}
}

// A dummy would make the light node suspect the circuit's other relay too.
func TestCircuitsOfAnExcludedRelayEndWithoutDummies(t *testing.T) {
	for name, kind := range map[string]transport.Kind{"exit": relayproto.KindMiddleReplies, "middle": relayproto.KindEntryReplies} {
		t.Run(name, func(t *testing.T) {
			runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
				client := connectRawClient(t, c, 0)
				circuits := client.openCircuits(firstSpan, listAllPaths()...)
				time.Sleep(answerDelay) // The circuits settle.
				links.dropFrames(func(f frame) bool { return f.kind == kind && slices.Contains(faultyThird, f.senderIndex) })
				block := c.CertifyBlock(1)
				time.Sleep(answerDelay)
				for _, circuit := range circuits {
					senderIndex := circuit.request.Exit
					if kind == relayproto.KindEntryReplies {
						senderIndex = circuit.request.Middle
					}
					if !slices.Contains(faultyThird, senderIndex) {
						client.requireOneReply(t, circuit, block, nil)
						continue
					}
					client.requireState(t, lightproto.CircuitLost, circuit)
					if count := len(client.listReplies(circuit, block.Hash)); count != 0 {
						t.Errorf("path %+v has %d replies, expected 0", circuit.request.Path, count)
					}
				}
			})
		})
	}
}
