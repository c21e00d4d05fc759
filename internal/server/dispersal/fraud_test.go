package dispersal

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/server/headersync"
	"github.com/baltra/dasnet/internal/server/peerset"
	"github.com/baltra/dasnet/internal/server/service/servicetest"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/transport/transporttest"
)

// newCorruptBlock returns a block whose square has one wrong cell.
func (c *cluster) newCorruptBlock(height uint64, rowIndex, column int) testBlock {
	geometry, cells, err := square.ExtendCells(generateBytes(smallBlockLength, byte(height)))
	requireNoError(c.t, err)
	cells[(rowIndex*geometry.Width()+column)*geometry.CellSize] ^= 1
	return c.signSquare(height, square.CommitCells(geometry, cells))
}

func TestWrongCellInEachQuadrantIsRejectedEverywhere(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		for index, cell := range [][2]int{{1, 2}, {1, 20}, {17, 2}, {17, 20}, {30, 2}, {30, 20}} {
			block := c.newCorruptBlock(uint64(2*index+1), cell[0], cell[1])
			c.sender.Disperse(block.header, block.extended, 0)
			c.waitForNodes("rejected", time.Second, block.isRejectedBy)

			block = c.newCorruptBlock(uint64(2*index+2), cell[0], cell[1])
			for rowIndex := range block.extended.Geometry().Width() {
				c.sendFromProducer(c.nodes[0], dispersalproto.KindRows, block.encodeRows(0, rowIndex, 1))
				time.Sleep(time.Millisecond)
			}
			c.waitForNodes("rejected without the root list", time.Second, block.isRejectedBy)
		}
		c.waitForNodes("no downloads", time.Second, func(n *testNode) bool { return n.downloads.Count() == 0 })
	})
}

func TestFallbackProofSpreadsOnlyIfNoNodeGetsTheRootList(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		for index, sendsRootList := range []bool{false, true} {
			block := c.newCorruptBlock(uint64(index+1), 30, 20)
			for _, n := range c.nodes[:2] {
				c.sendFromProducer(n, dispersalproto.KindRows, block.encodeRows(0, 0, block.extended.Geometry().K))
			}
			time.Sleep(time.Millisecond)
			if sendsRootList {
				c.sendFromProducer(c.nodes[2], dispersalproto.KindRootList, dispersalproto.EncodeRootList(block.header, block.extended.RootList()))
				c.sendFromProducer(c.nodes[2], dispersalproto.KindRows, block.encodeRows(0, 0, block.extended.Geometry().K))
			}
			c.waitForNodes("rejected", time.Second, block.isRejectedBy)
			c.waitForNodes("expected kind of proof", 0, func(n *testNode) bool {
				proof, _ := n.ledger.GetFraudProof(block.hash)
				return (&square.FraudError{Proof: proof}).IsFallback() != sendsRootList
			})
		}
	})
}

func (b testBlock) findFraudProof(t *testing.T) []byte {
	decoder, err := square.NewDecoder(b.header.Commitment)
	requireNoError(t, err)
	requireNoError(t, decoder.SetRootList(b.extended.RootList()))
	for rowIndex := range b.extended.Geometry().Width() {
		_ = decoder.AddHalfRow(b.extended.HalfRow(rowIndex)) // The row with the wrong cell is refused.
	}
	_, err = decoder.Decode()
	fraud, isFraud := errors.AsType[*square.FraudError](err)
	if !isFraud {
		t.Fatalf("Decode returned %v, expected a fraud error", err)
	}
	return fraud.Proof
}

func TestFraudProofOfOneRelayReachesEveryHonestServer(t *testing.T) {
	for name, isFaulty := range map[string]func(roster.NodeID) bool{
		"a third of each role": func(id roster.NodeID) bool { return id.Index%3 == 0 },
		"all storage nodes":    func(id roster.NodeID) bool { return id.Role == roster.RoleStorage },
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 24, func(t *testing.T, c *cluster) {
				for _, n := range c.nodes {
					if isFaulty(n.runtime.Self) {
						n.ignoresFraudNotices.Store(true)
					}
				}
				c.nodes = slices.DeleteFunc(c.nodes, func(n *testNode) bool { return isFaulty(n.runtime.Self) })
				block := c.newCorruptBlock(1, 1, 2)
				c.sendFromProducer(c.nodes[len(c.nodes)-1], dispersalproto.KindFraudProof, append(dispersalproto.BlockPrefix{Header: block.header}.Encode(), block.findFraudProof(t)...))
				c.waitForNodes("rejected by relays", 200*time.Millisecond, func(n *testNode) bool {
					return n.runtime.Self.Role != roster.RoleRelay || block.isRejectedBy(n)
				})
				c.waitForNodes("rejected", 10*time.Second, block.isRejectedBy)
			})
		})
	}
}

func TestFinderServesAllStorageNodesOnlyIfTheBlockHasNoStorageCertificate(t *testing.T) {
	const storageCount, delay = 24, 50 * time.Millisecond
	for isCertified, expectedCount := range map[bool]int{false: storageCount, true: peerset.GossipFanout} {
		runCluster(t, storageCount, func(t *testing.T, c *cluster) {
			block, finder := c.newCorruptBlock(1, 1, 2), c.nodes[len(c.nodes)-1]
			if isCertified {
				_, _, err := finder.ledger.Merge(c.certifyHeader(block.header), nil)
				requireNoError(t, err)
			}
			c.hub.SetConditions(transporttest.Conditions{Delay: delay})
			finder.PublishFraud(block.header, block.findFraudProof(t))
			time.Sleep(4 * delay) // A notice, a request and the proof take three delays.
			counts := map[roster.Role]int{}
			for _, n := range c.nodes {
				if block.isRejectedBy(n) {
					counts[n.runtime.Self.Role]++
				}
			}
			if counts[roster.RoleStorage] != expectedCount || counts[roster.RoleRelay] != len(c.network.Relays) {
				t.Errorf("isCertified %t: rejections %v, expected %d storage nodes and all relays", isCertified, counts, expectedCount)
			}
			c.waitForNodes("rejected", 10*time.Second, block.isRejectedBy)
		})
	}
}

func TestFraudProofReachesNodesAfterAPartition(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		isolated, ids := c.excludeNodes(2)
		c.hub.Partition(ids)
		block := c.newCorruptBlock(1, 30, 2)
		c.sender.Disperse(block.header, block.extended, 0)
		c.waitForNodes("rejected", time.Second, block.isRejectedBy)
		c.commitHeaders(2, 2*headersync.TipHeightCount)
		c.hub.Heal()
		c.nodes = isolated
		c.waitForNodes("rejected", 10*time.Second, block.isRejectedBy)
		if err := isolated[0].FetchBlock(t.Context(), block.header); !errors.As(err, new(*square.FraudError)) {
			t.Errorf("FetchBlock returned %v, expected a fraud error", err)
		}
	})
}

func TestForgedFraudProofsAndNoticesRejectNothing(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		honest, corrupt, target := c.commitBlock(1, smallBlockLength), c.newCorruptBlock(1, 1, 2), c.nodes[0]
		c.sender.Disperse(corrupt.header, corrupt.extended, 0)
		c.waitForNodes("rejected", time.Second, corrupt.isRejectedBy)
		time.Sleep(time.Second)
		for index := range 200 {
			c.sendFromProducer(target, dispersalproto.KindFraudNotice, dispersalproto.EncodeHash(header.Hash{byte(index)}))
		}
		synctest.Wait()
		if count := servicetest.CountDrops(t, target.runtime, "fraud_notice_limit"); count != 200-32 {
			t.Errorf("%d of 200 notices were dropped, expected all but 32", count)
		}
		proof, _ := target.ledger.GetFraudProof(corrupt.hash)
		c.sendFromProducer(target, dispersalproto.KindFraudProof, append(dispersalproto.BlockPrefix{Header: honest.header}.Encode(), proof...))
		time.Sleep(time.Second)
		c.waitForNodes("no rejection", 0, func(n *testNode) bool {
			record, _ := n.ledger.Get(honest.hash)
			return !record.Rejected
		})
		c.sendFromProducer(target, dispersalproto.KindFraudNotice, dispersalproto.EncodeHash(header.Hash{200}))
		synctest.Wait()
		if count := servicetest.CountDrops(t, target.runtime, "fraud_notice_limit"); count != 200-32 {
			t.Error("a notice was dropped after the earlier pulls should have ended")
		}
	})
}
