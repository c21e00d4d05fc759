package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/server/headersync"
)

// isReportedUnused asks for the header at height, and reports whether any answer so far has called it unused.
func (r *rawClient) isReportedUnused(height uint64) bool {
	r.exchangeMessages(&lightproto.GetHeaders{Heights: onion.HeightRange{First: height, Last: height}})
	return slices.ContainsFunc(listReceived[*lightproto.UnusedHeights](r), func(m *lightproto.UnusedHeights) bool { return m.Heights.Contains(height) })
}

// A third of each role has missed a block and another third has lost it. Its holders fail after they have reported their tips.
func TestRelayCallsNoHeightUnusedWhileTheHoldersOfItsBlockAreDown(t *testing.T) {
	const head = 2 * headersync.RecentHeightCount
	for name, height := range map[string]uint64{"Old": 5, "Recent": head - 2*headersync.PageHeightCount} {
		t.Run(name, func(t *testing.T) {
			relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
				c.StopNodes(c.ListNodes()...)
				heights := slices.Sorted(slices.Values([]uint64{2, height, head - headersync.RecentHeightCount + 1, head}))
				complete, index := c.NewHistory(c.NewBlock(1, 0).Square, heights), slices.Index(heights, height)
				partial := storagetest.NewHistoryOfRecords(complete.Square, slices.Concat(complete.Records[:index], complete.Records[index+1:]))
				holders := slices.Concat(c.Storage[4:], c.Relays[4:])
				complete.LowestHeight.Store(height + 1)
				partial.LowestHeight.Store(height + 1)
				c.StartHistoryServers(partial, c.Storage[:4]...)
				c.StartHistoryServers(complete, holders...)
				c.StartRelays(c.Relays[:4]...)
				time.Sleep(2 * headersync.RequestTimeout)
				c.StopNodes(holders...)
				partial.LowestHeight.Store(0)
				time.Sleep(time.Minute)
				if connectStandby(t, c, 0).isReportedUnused(height) {
					t.Errorf("the relay calls the certified height %d unused", height)
				}

				complete.LowestHeight.Store(0)
				c.StartHistoryServers(complete, holders...)
				time.Sleep(time.Minute)
				if client := connectStandby(t, c, 0); client.isReportedUnused(height) || !client.isReportedUnused(height+1) {
					t.Errorf("the relay reports %v, expected only height %d", listReceived[*lightproto.UnusedHeights](client), height+1)
				}
			})
		})
	}
}

// The storage nodes have certified blocks without these relays, and then supply only their tips.
func TestRunningRelayCallsNoHeightUnusedThatItHasMissed(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		const missedHeight, head = 3, 3 * headersync.TipHeightCount
		c.CertifyBlocks(1, missedHeight-1)
		history := c.NewHistory(c.NewBlock(1, 0).Square, []uint64{missedHeight, head})
		history.LowestHeight.Store(head - headersync.TipHeightCount)
		c.StopNodes(c.Storage...)
		c.RemovePath("", c.Storage...)
		c.StartHistoryServers(history, c.Storage...)
		time.Sleep(time.Minute)
		if client := connectStandby(t, c, 0); client.isReportedUnused(missedHeight) || client.pollStatus().Head != head {
			t.Errorf("the relay calls the certified height %d unused, or lacks the head %d", missedHeight, head)
		}
		history.LowestHeight.Store(0)
		time.Sleep(time.Minute)
		if client := connectStandby(t, c, 0); client.isReportedUnused(missedHeight) || !client.isReportedUnused(missedHeight+1) {
			t.Errorf("the relay reports %v, expected only height %d", listReceived[*lightproto.UnusedHeights](client), missedHeight+1)
		}
	})
}

func TestQueryThatPrecedesTheConfirmationOfAGapIsAnswered(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		c.CertifyBlock(1)
		client := connectStandby(t, c, 0)
		time.Sleep(2*headersync.TipInterval + timing.GetTickDelay(headersync.TipInterval) + time.Millisecond)
		c.CertifyBlock(3)
		time.Sleep(headersync.TipInterval / 2) // The relay has the joint certificate.
		if !client.isReportedUnused(2) {
			t.Error("the only query for the unused height 2 has no answer")
		}
	})
}
