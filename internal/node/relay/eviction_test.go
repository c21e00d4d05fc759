package relay_test

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/relay"
	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/protocol/budget"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/transport/lightlink"
)

func TestRelayEvictsConnectionsThatDoNotReadAndServesTheOthers(t *testing.T) {
	runTestWithRelays(t, func(t *testing.T, c *relaytest.Cluster, relays []*relay.Relay) {
		// Neither one queue nor their sum reaches the size at which enqueue closes a connection.
		const stalledCount, queueSize = 28, budget.OutboxSize / 32
		reader := connectRawClient(t, c, 0)
		circuits := reader.openCircuits(firstSpan, validPath)
		for range stalledCount {
			conn, err := lightlink.Dial(t.Context(), c.Network, 0, c.Dial)
			c.RequireNoError(err)
			t.Cleanup(func() { _ = conn.Close() })
			c.RequireNoError(conn.Write(lightproto.Append(nil, &lightproto.Poll{}))) // The write of its answer blocks.
		}
		time.Sleep(time.Second)
		relays[0].FillStandbyOutboxes(queueSize)
		time.Sleep(time.Second) // Far below the timeout of a write.
		if count := c.SumMetric("dasnet_relay_connections", c.Relays[0]); count != 1+16 {
			t.Errorf("%v connections, expected the reader and the 16 whose queues fill half of the limit", count)
		}
		reader.waitForSamples(c.CertifyBlock(1), circuits...)
	})
}
