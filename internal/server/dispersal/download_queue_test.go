package dispersal

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/protocol/budget"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/server/service/servicetest"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
)

// queueCorruptBlocks sends n whole mis-encoded blocks, of which the last ones exceed limitBurstToOneBlock.
func (c *cluster) queueCorruptBlocks(n *testNode) (blocks []testBlock) {
	for height := range uint64(5) {
		block := c.newCorruptBlock(height+1, 30, 20)
		c.sendFromProducer(n, dispersalproto.KindRecord, dispersalproto.EncodeRecord(ledger.Record{Header: block.header, ShardRoots: new(block.extended.RootList().ShardRoots())}))
		c.sendFromProducer(n, dispersalproto.KindRows, block.encodeRows(0, 0, block.extended.Geometry().K))
		blocks = append(blocks, block)
		time.Sleep(10 * time.Millisecond)
	}
	return blocks
}

func limitBurstToOneBlock(network *roster.Network) {
	network.MinBlockInterval, network.BurstBlockCount = 2*time.Second, 1
}

func TestQueuedBlocksAreRejectedAfterTheirDecodersWereEvicted(t *testing.T) {
	runConfiguredCluster(t, 6, limitBurstToOneBlock, func(t *testing.T, c *cluster) {
		target := c.nodes[0]
		c.hub.Partition([]roster.NodeID{producerID, target.runtime.Self})
		c.nodes = c.nodes[:1]
		blocks := c.queueCorruptBlocks(target)
		for variant := range budget.DispersalWindow / square.MaxBlockLength { // Their decoders take the whole budget.
			withheld := c.signHeader(6, variant)
			c.sendFromProducer(target, dispersalproto.KindCells, append(dispersalproto.BlockPrefix{Header: withheld}.Encode(), make([]byte, withheld.Commitment.Geometry().ProvenCellSize())...))
		}
		synctest.Wait()
		if servicetest.CountDrops(t, target.runtime, "decoder_evicted") == 0 {
			t.Fatal("no decoder was evicted")
		}
		for _, block := range blocks {
			c.waitForNodes("rejected", 3*time.Second, block.isRejectedBy)
		}
	})
}

func TestQueuedBlockStaysOverTheRateLimitAfterARestart(t *testing.T) {
	runConfiguredCluster(t, 6, limitBurstToOneBlock, func(t *testing.T, c *cluster) {
		relay := c.nodes[len(c.nodes)-1]
		queued := c.queueCorruptBlocks(relay)[4]
		relay.stop()
		relay = c.startNode(relay.runtime.Self, relay.runtime.DataDirectory)
		if _, found := relay.ledger.Get(queued.hash); !found || !relay.IsOverRateLimit(queued.hash) {
			t.Errorf("header is stored: %t, expected a stored header that is over the rate limit", found)
		}
	})
}
