package dispersal

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/transport"
	"github.com/baltra/dasnet/internal/transport/transporttest"
)

// isolateNodes leaves the producer with the first count storage nodes, so that few nodes decode large blocks.
func (c *cluster) isolateNodes(count int) {
	c.nodes = c.nodes[:count]
	c.hub.Partition(append(c.network.ListNodes(roster.RoleStorage)[:count], producerID))
}

// sendRowRange sends the rows from firstRow to endRow - 1 over one link.
func (b testBlock) sendRowRange(from *service.Runtime, to *testNode, firstRow, endRow int) {
	for rowIndex := firstRow; rowIndex < endRow; rowIndex++ {
		from.Mesh.Send(to.runtime.Self, dispersalproto.KindRows, transport.PriorityLow, b.encodeRows(0, rowIndex, 1))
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

// certifyOnceVerified publishes a certificate of the first quorum of signers, once all of nodes have verified block.
func (c *cluster) certifyOnceVerified(block testBlock, nodes []*testNode, signers []roster.NodeID) {
	for slices.ContainsFunc(nodes, func(n *testNode) bool { return !block.isVerifiedBy(n) }) {
		if !timing.Sleep(c.t.Context(), 10*time.Millisecond) {
			return
		}
	}
	aggregator := header.NewAggregator(c.network, block.hash)
	for _, signer := range signers {
		if certificate, _ := aggregator.Add(signer.Index, header.SignVote(c.keys[signer], block.hash)); certificate != nil {
			nodes[0].PublishCertificate(block.hash, certificate)
			return
		}
	}
}

func TestPausedThirdDelaysAStreamOfBlocksOnlyOnce(t *testing.T) {
	const delay, interval, pauseHeight, blockCount = 100 * time.Millisecond, 250 * time.Millisecond, 4, 20
	runCluster(t, 12, func(t *testing.T, c *cluster) {
		c.hub.SetConditions(transporttest.Conditions{Delay: delay})
		signers := c.network.ListNodes(roster.RoleStorage)
		_, paused := c.excludeNodes(4) // They sign the first blocks, so they are preferred as forwarders.
		var latencies [blockCount + 1]atomic.Int64
		for height := uint64(1); height <= blockCount; height++ {
			if height == pauseHeight {
				c.hub.SetConditions(transporttest.Conditions{Delay: delay, Paused: paused})
				signers = signers[len(paused):]
			}
			block, start, signers := c.disperseBlocks(height, 1, 64<<10)[0], time.Now(), signers
			go func() {
				c.certifyOnceVerified(block, c.nodes, signers)
				latencies[height].Store(int64(time.Since(start)))
			}()
			time.Sleep(interval)
		}
		for height := 1; height <= blockCount; height++ {
			// Two hops, four stall timeouts and three hops of repair. That ends the stall of all later blocks too.
			limit := max(3*delay, 11*delay-time.Duration(height-pauseHeight)*interval)
			if latency := time.Duration(latencies[height].Load()); latency == 0 || latency > limit {
				t.Errorf("height %d was verified after %v, expected at most %v", height, latency, limit)
			}
		}
	})
}

func TestLaterBlocksDoNotPostponeTheRepairOfRowsThatAThirdWithholds(t *testing.T) {
	const delay, interval, blockCount = 100 * time.Millisecond, 100 * time.Millisecond, 20
	runCluster(t, 12, func(_ *testing.T, c *cluster) {
		c.hub.SetConditions(transporttest.Conditions{Delay: delay})
		c.commitBlock(1, 64<<10)
		withholding, _ := c.excludeNodes(4)
		for _, n := range withholding {
			n.ignoresRows.Store(true)
		}
		blocks := make([]testBlock, blockCount)
		for index := range blocks {
			blocks[index] = c.newBlock(uint64(index+2), 64<<10)
		}
		go func() {
			for index := 0; index < blockCount && timing.Sleep(c.t.Context(), min(time.Duration(index), 1)*interval); index++ {
				c.sender.Disperse(blocks[index].header, blocks[index].extended, 0)
			}
		}()
		// Two hops, one stall timeout and three hops of repair.
		c.waitForNodes("verified", 7*delay, blocks[0].isVerifiedBy)
	})
}
