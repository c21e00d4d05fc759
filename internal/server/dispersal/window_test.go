package dispersal

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/peerset"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/transport"
	"github.com/baltra/dasnet/internal/transport/transporttest"
)

// isolateNodes leaves the producer with the first count storage nodes, so that few nodes decode large blocks.
func (c *cluster) isolateNodes(count int) {
	c.nodes = c.nodes[:count]
	c.hub.Partition(append(c.network.ListNodes(roster.RoleStorage)[:count], peerset.Producer))
}

// sendRowRange sends the rows from firstRow to endRow - 1 over one link.
func (b testBlock) sendRowRange(from *service.Runtime, to *testNode, firstRow, endRow int) {
	for rowIndex := firstRow; rowIndex < endRow; rowIndex++ {
		from.Mesh.Send(to.runtime.Self, KindRows, transport.PriorityLow, b.encodeRows(0, rowIndex, 1))
	}
}

func TestMisencodedBlockIsRejectedWhileHonestBlocksFillTheDecoders(t *testing.T) {
	runCluster(t, 6, func(_ *testing.T, c *cluster) {
		c.isolateNodes(2)
		target, forwarder := c.nodes[0], c.nodes[1]
		c.nodes = c.nodes[:1]
		largest := c.newBlock(1, square.MaxBlockLength)
		for height := uint64(1); height <= 3; height++ { // Their broadcasts have begun.
			c.signSquare(height, largest.extended).sendRowRange(forwarder.runtime, target, 0, 1)
		}
		synctest.Wait()
		corrupt := c.newCorruptBlock(4, 30, 20)
		corrupt.sendRowRange(c.producer, target, 0, corrupt.extended.Geometry().K) // Nothing sends them again.
		time.Sleep(100 * time.Millisecond)
		largest.sendRowRange(forwarder.runtime, target, 1, largest.extended.Geometry().K)
		c.waitForNodes("verified", 100*time.Millisecond, largest.isVerifiedBy)
		c.waitForNodes("rejected", 100*time.Millisecond, corrupt.isRejectedBy)
	})
}

func TestWithheldBlocksThatFillTheDecodersDelayARejectionOnlyBriefly(t *testing.T) {
	runCluster(t, 6, func(_ *testing.T, c *cluster) {
		c.isolateNodes(1)
		largest := c.newBlock(1, square.MaxBlockLength)
		for height := uint64(1); height <= 3; height++ {
			c.signSquare(height, largest.extended).sendRowRange(c.producer, c.nodes[0], 0, 1)
		}
		corrupt := c.newCorruptBlock(4, 30, 20)
		corrupt.sendRowRange(c.producer, c.nodes[0], 0, corrupt.extended.Geometry().K)
		c.waitForNodes("rejected", 4*time.Second, corrupt.isRejectedBy)
	})
}

func TestBlockWithoutACertificateReturnsItsCreditAtTheNextAttempt(t *testing.T) {
	// The servers refuse these blocks, so no certificate can form.
	runConfiguredCluster(t, 6, func(network *roster.Network) { network.MaxBlockSize = smallBlockLength }, func(t *testing.T, c *cluster) {
		refused := c.newBlock(1, square.MaxBlockLength)
		for height := uint64(1); height <= 3; height++ {
			c.sender.Disperse(c.signSquare(height, refused.extended).header, refused.extended, 0)
		}
		next := c.disperseBlocks(4, 1, smallBlockLength)[0]
		c.sender.Disperse(refused.header, refused.extended, 1)
		c.waitForNodes("verified", linkDelay, next.isVerifiedBy)
	})
}

func TestBacklogWaitsForTheBlockThatLackedAQuorum(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		c.hub.Partition(c.network.ListNodes(roster.RoleStorage)[:3])
		stalled := c.newBlock(1, 1024)
		c.sender.Disperse(stalled.header, stalled.extended, 0)
		time.Sleep(time.Minute)
		c.hub.Heal()
		synctest.Wait()
		next := c.signSquare(2, stalled.extended)
		c.sender.Disperse(next.header, next.extended, 0)
		if !c.sender.IsQueued(next.hash) {
			t.Fatal("height 2 has started, expected it to wait for height 1")
		}
		c.waitForNodes("verified", 2*time.Second+linkDelay, next.isVerifiedBy)
	})
}

func TestRowsOfPaddingAreNeitherPushedNorPulled(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		const length = 4<<20 + 1 // It is padded to 8 MiB.
		late, lateIDs := c.excludeNodes(1)
		c.hub.Partition(lateIDs)
		block := c.commitBlock(1, length)
		c.hub.Heal()
		c.nodes = append(c.nodes, late...)
		c.waitForNodes("verified", 5*time.Second, block.isVerifiedBy)
		if geometry := block.extended.Geometry(); geometry.QuadrantSize() != 2*(length-1) {
			t.Fatalf("geometry %+v has less padding than expected", geometry)
		}
		c.requireTrafficWithinBudget(length)
	})
}

func TestShardRootsReachServersThatForwardNothing(t *testing.T) {
	runCluster(t, 12, func(_ *testing.T, c *cluster) {
		c.hub.SetConditions(transporttest.Conditions{Delay: linkDelay})
		// Its padding is not zero, so no server can decode it and compute the roots.
		geometry, cells, err := square.ExtendCells([]byte{1})
		requireNoError(c.t, err)
		cells[geometry.Width()*geometry.CellSize] = 1
		block := c.signSquare(1, square.CommitCells(geometry, cells))
		c.sender.Disperse(block.header, block.extended, 0)
		c.waitForNodes("has the shard roots", 2*linkDelay, func(n *testNode) bool {
			record, _ := n.ledger.Get(block.hash)
			return record.ShardRoots != nil
		})
	})
}
