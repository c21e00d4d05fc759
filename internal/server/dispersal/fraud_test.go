package dispersal

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/square"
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
				c.sendFromProducer(c.nodes[0], KindRows, block.encodeRows(0, rowIndex, 1))
				time.Sleep(time.Millisecond)
			}
			c.waitForNodes("rejected without the root list", time.Second, block.isRejectedBy)
		}
		c.waitForNodes("no downloads", time.Second, func(n *testNode) bool { return n.downloads.countDownloads() == 0 })
	})
}

func TestFallbackProofSpreadsOnlyIfNoNodeGetsTheRootList(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		for index, sendsRootList := range []bool{false, true} {
			block := c.newCorruptBlock(uint64(index+1), 30, 20)
			for _, n := range c.nodes[:2] {
				c.sendFromProducer(n, KindRows, block.encodeRows(0, 0, block.extended.Geometry().K))
			}
			time.Sleep(time.Millisecond)
			if sendsRootList {
				c.sendFromProducer(c.nodes[2], KindRootList, EncodeRootList(block.header, block.extended.RootList()))
				c.sendFromProducer(c.nodes[2], KindRows, block.encodeRows(0, 0, block.extended.Geometry().K))
			}
			c.waitForNodes("rejected", time.Second, block.isRejectedBy)
			c.waitForNodes("expected kind of proof", 0, func(n *testNode) bool {
				proof, _ := n.ledger.GetFraudProof(block.hash)
				return (&square.FraudError{Proof: proof}).IsFallback() != sendsRootList
			})
		}
	})
}

// ignoreFraudNotices makes n request no fraud proof, while its links stay up.
func (c *cluster) ignoreFraudNotices(n *testNode) {
	n.fraudPulls.mutex.Lock()
	defer n.fraudPulls.mutex.Unlock()
	for _, peer := range c.network.ListNodes(roster.RoleStorage, roster.RoleRelay) {
		n.fraudPulls.noticeCounts[peer] = maxFraudNoticesPerPeer
	}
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
						c.ignoreFraudNotices(n)
					}
				}
				c.nodes = slices.DeleteFunc(c.nodes, func(n *testNode) bool { return isFaulty(n.runtime.Self) })
				block := c.newCorruptBlock(1, 1, 2)
				c.sendFromProducer(c.nodes[len(c.nodes)-1], KindFraudProof, append(encodeBlockPrefix(block.header, 0), block.findFraudProof(t)...))
				c.waitForNodes("rejected by relays", fraudHedgeDelay, func(n *testNode) bool {
					return n.runtime.Self.Role != roster.RoleRelay || block.isRejectedBy(n)
				})
				c.waitForNodes("rejected", 10*time.Second, block.isRejectedBy)
			})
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
		c.commitHeaders(2, 2*tipHeightCount)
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
			c.sendFromProducer(target, KindFraudNotice, EncodeHash(header.Hash{byte(index)}))
		}
		countPulls := func(n *testNode) int {
			n.fraudPulls.mutex.Lock()
			defer n.fraudPulls.mutex.Unlock()
			return len(n.fraudPulls.pulls)
		}
		c.waitForNodes("bounded pulls", 0, func(n *testNode) bool { return countPulls(n) <= maxFraudNoticesPerPeer })
		proof, _ := target.ledger.GetFraudProof(corrupt.hash)
		c.sendFromProducer(target, KindFraudProof, append(encodeBlockPrefix(honest.header, 0), proof...))
		c.waitForNodes("no pulls or rejection", time.Second, func(n *testNode) bool { return countPulls(n) == 0 && !n.isRejected(honest.hash) })
	})
}
