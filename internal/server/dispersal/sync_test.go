package dispersal

import (
	"bytes"
	"errors"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/budget"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/server/headersync"
	"github.com/baltra/dasnet/internal/square"
)

// commitHeaders certifies a header without a block at each height of the range.
func (c *cluster) commitHeaders(firstHeight, lastHeight uint64) {
	for height := firstHeight; height <= lastHeight; height++ {
		record := c.certifyHeader(c.signHeader(height, 0))
		for _, n := range c.nodes {
			_, _, err := n.ledger.Merge(record, nil)
			requireNoError(c.t, err)
		}
	}
	time.Sleep(time.Duration(lastHeight-firstHeight+1) * c.network.MinBlockInterval)
}

func (n *testNode) countRecords() int {
	return len(n.ledger.ListSummaries(0, math.MaxUint64, math.MaxInt))
}

func TestPartitionedNodesCatchUpBeyondTheHeightWindow(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		c.commitBlock(1, smallBlockLength)
		isolated, ids := c.excludeNodes(2)
		c.hub.Partition(ids)
		c.commitHeaders(2, 39)
		newest := c.commitBlock(40, smallBlockLength)
		c.hub.Heal()
		c.nodes = isolated
		c.waitForNodes("verified", 3*time.Second, newest.isVerifiedBy)
		c.waitForNodes("40 records", 5*time.Second, func(n *testNode) bool { return n.countRecords() == 40 })
	})
}

func TestOldAndEmptyDisksCatchUpBeforeReady(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		const head, recordCount = 3 * headersync.PageHeightCount, 2 * headersync.TipHeightCount
		c.commitHeaders(1, 2)
		stopped, ids := c.excludeNodes(2)
		stopped[0].stop()
		stopped[1].stop()
		c.commitHeaders(head-recordCount+3, head) // The gap spans several pages.
		for index, dataDirectory := range []string{stopped[0].runtime.DataDirectory, t.TempDir()} {
			n := c.startNode(ids[index], dataDirectory)
			<-n.Ready()
			if n.ledger.Head() != head || n.countRecords() != recordCount {
				t.Errorf("%v is ready with head %d and %d records, expected %d and %d", ids[index], n.ledger.Head(), n.countRecords(), head, recordCount)
			}
		}
	})
}

func TestIsolatedNodeIsNotReady(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		isolated, ids := c.excludeNodes(2)
		isolated[0].stop()
		c.hub.Partition(ids)
		n := c.startNode(ids[0], t.TempDir())
		time.Sleep(10 * time.Second)
		if _, err := n.source.GetBounds(); !errors.Is(err, retrieval.ErrNotReady) {
			t.Fatalf("GetBounds returned %v, expected %v", err, retrieval.ErrNotReady)
		}
		c.hub.Heal()
		c.waitForNodes("ready", time.Second, func(n *testNode) bool { return timing.IsClosed(n.Ready()) })
	})
}

func TestBlockLeavesTheCacheAndIsFetchedFromShards(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		block, n := c.commitBlock(1, smallBlockLength), c.nodes[0]
		isCached := func(n *testNode) bool { return n.UseSquare(block.hash, func(*square.Square) {}) }
		time.Sleep(budget.BlockLifetime - time.Second)
		c.waitForNodes("cached", 0, isCached)
		c.waitForNodes("evicted", 3*time.Second, func(n *testNode) bool { return n.cache.GetBlock(block.hash) == nil && !isCached(n) })

		_, shard, err := n.FetchShard(t.Context(), block.header, 21)
		if err != nil || !bytes.Equal(shard, block.extended.AppendShard(nil, 21)) {
			t.Errorf("FetchShard returned %d bytes that differ from shard 21, error %v", len(shard), err)
		}
		n.blocks.Clear()
		if err := n.FetchBlock(t.Context(), block.header); err != nil || !block.isVerifiedBy(n) {
			t.Errorf("FetchBlock did not report the block, error %v", err)
		}
		withheld := c.newBlock(2, smallBlockLength)
		if err := n.FetchBlock(t.Context(), withheld.header); !errors.Is(err, retrieval.ErrUnavailable) || !withheld.isUnavailableAt(n) {
			t.Errorf("FetchBlock returned %v, expected %v and OnUnavailable", err, retrieval.ErrUnavailable)
		}
	})
}

func TestExpiredRecordsDoNotReturn(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		expired := c.commitBlock(1, smallBlockLength)
		wiped, ids := c.excludeNodes(2)
		wiped[0].stop()
		wiped[1].stop()
		time.Sleep(c.network.Retention * 3 / 4)
		c.commitHeaders(2, 2*headersync.TipHeightCount)
		latest := c.certifyHeader(c.signHeader(2*headersync.TipHeightCount, 0))
		c.sender.SetLatestCertificate(latest.Header, latest.Certificate)
		holder := c.startNode(ids[0], t.TempDir()) // Its retention window for height 1 starts now.
		time.Sleep(c.network.Retention / 2)
		c.startNode(ids[1], t.TempDir())
		c.sendFromProducer(c.nodes[0], dispersalproto.KindRecord, dispersalproto.EncodeRecord(c.certifyHeader(expired.header)))
		time.Sleep(5 * headersync.PageInterval)
		c.waitForNodes("only the holder has height 1", 0, func(n *testNode) bool { return expired.isCertifiedAt(n) == (n == holder) })
	})
}

func TestLedgerReadErrorSuspendsAnswersUntilRecordsAreFetchedAgain(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		const recordCount = 3 * headersync.TipHeightCount
		c.commitHeaders(1, recordCount)
		stopped, ids := c.excludeNodes(1)
		stopped[0].stop()
		n := c.startNode(ids[0], stopped[0].runtime.DataDirectory)
		<-n.Ready()

		// A read of a page beyond the end of the file fails like a read of a bad sector.
		path := filepath.Join(n.runtime.DataDirectory, "ledger", "ledger.db")
		requireNoError(t, os.Truncate(path, int64(2*os.Getpagesize())))
		c.nodes = []*testNode{n}
		c.waitForNodes("answers lookups", 5*time.Second, func(n *testNode) bool {
			actualCount := n.countRecords()
			_, err := n.source.GetBounds()
			if err == nil && actualCount != recordCount {
				t.Fatalf("the node answers lookups with %d of %d records", actualCount, recordCount)
			}
			return err == nil
		})
	})
}
