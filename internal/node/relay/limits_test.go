package relay_test

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/relay"
	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
)

func requireOneDrop(t *testing.T, c *relaytest.Cluster, relayIndex int, reason string) {
	t.Helper()
	if count := c.SumMetric(`dasnet_dropped_total{reason="`+reason+`"}`, c.Relays[relayIndex]); count != 1 {
		t.Errorf("relay %d counted %d drops with reason %q, expected 1", relayIndex, count, reason)
	}
}

// The head is 0, so no circuit expires and only the quota bounds their memory.
func TestEntryAndMiddleRefuseCircuitsBeyondTheQuotaOfTheirLink(t *testing.T) {
	for role, relayIndex := range map[string]int{"entry": validPath.Entry, "middle": validPath.Middle} {
		t.Run(role, func(t *testing.T) {
			allowOneCircuit := func(index int, limits *relay.Limits) {
				if index == relayIndex {
					limits.LinkCircuitCount = 1
				}
			}
			runLimitedTest(t, allowOneCircuit, func(t *testing.T, c *relaytest.Cluster, _ *interceptor) {
				client := connectRawClient(t, c, validPath.Entry)
				client.requireState(t, lightproto.CircuitEstablished, client.openCircuits(firstSpan, validPath)...)
				client.requireState(t, lightproto.CircuitOverloaded, client.openCircuits(firstSpan, validPath)...)
				client.requireState(t, lightproto.CircuitEstablished, client.openCircuits(firstSpan, onion.Path{Middle: 3, Exit: 2})...)
				requireOneDrop(t, c, relayIndex, "peer_circuit_quota")
			})
		})
	}
}

func TestEntryCountsARefusedCircuitWhoseMiddleIsDown(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		c.StopNodes(c.Relays[validPath.Middle])
		client := connectRawClient(t, c, validPath.Entry)
		client.requireState(t, lightproto.CircuitLost, client.openCircuits(firstSpan, validPath)...)
		requireOneDrop(t, c, validPath.Entry, "middle_unreachable")
	})
}

func TestMiddleHoldsNoRepliesBeyondItsByteLimit(t *testing.T) {
	runLimitedTest(t, func(_ int, limits *relay.Limits) { limits.PendingSize = 0 }, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
		connectRawClient(t, c, 0).openCircuits(firstHeight, onion.Path{Middle: validPath.Middle, Exit: 3})
		interceptPush(c, links, c.NewBlock(1, 0))
		if count := len(links.listSent(relayproto.KindEntryReplies)); count != 1 {
			t.Errorf("the middle sent %d frames while a push was missing, expected 1", count)
		}
	})
}

func TestEntryBundlesNoRepliesBeyondItsByteLimit(t *testing.T) {
	runLimitedTest(t, func(_ int, limits *relay.Limits) { limits.BundledSize = 0 }, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
		client, block := connectRawClient(t, c, 0), c.NewBlock(1, 0)
		circuits := client.openCircuits(firstHeight, onion.Path{Middle: 3, Exit: 4}, validPath)
		interceptPush(c, links, block)
		time.Sleep(500 * time.Millisecond) // Less than the deadline of the missing reply.
		if !client.hasSamples(circuits[0], block) {
			t.Error("the reply of circuit 0 waits for that of circuit 1, expected it at once")
		}
	})
}
