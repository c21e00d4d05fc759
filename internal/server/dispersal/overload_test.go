package dispersal

import (
	"errors"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header/headertest"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/transport"
	"github.com/baltra/dasnet/internal/transport/transporttest"
)

// disperseBlocks sends blockCount blocks at once.
func (c *cluster) disperseBlocks(firstHeight uint64, blockCount, length int) (blocks []testBlock) {
	for offset := range uint64(blockCount) {
		block := c.newBlock(firstHeight+offset, length)
		c.sender.Disperse(block.header, block.extended, 0)
		blocks = append(blocks, block)
	}
	return blocks
}

// measureTraffic returns the bytes that all servers receive during run and the next second.
func (c *cluster) measureTraffic(run func()) (receivedBytes uint64) {
	for _, n := range c.nodes {
		receivedBytes -= getStatistics(n.runtime).ReceivedBytes
	}
	run()
	time.Sleep(time.Second)
	for _, n := range c.nodes {
		receivedBytes += getStatistics(n.runtime).ReceivedBytes
	}
	return receivedBytes
}

func (c *cluster) waitForBlocks(blocks []testBlock, timeout time.Duration) {
	c.t.Helper()
	for _, block := range blocks {
		c.waitForNodes("verified", timeout, block.isVerifiedBy)
	}
}

// A block of 512 KiB at 62 Mbit/s takes as long as one of 8 MiB at 1 Gbit/s.
func TestLatenessAddsNoTraffic(t *testing.T) {
	normal := transporttest.Conditions{Delay: time.Millisecond, BitsPerSecond: 62e6}
	for name, test := range map[string]struct {
		blockCount    int
		bitsPerSecond int64
		relayPause    time.Duration
	}{
		"burst":           {blockCount: 5, bitsPerSecond: 62e6},
		"slow burst":      {blockCount: 5, bitsPerSecond: 10e6},
		"sudden slowdown": {blockCount: 1, bitsPerSecond: 10e6},
		"relays paused":   {blockCount: 3, bitsPerSecond: 62e6, relayPause: 12 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 12, func(t *testing.T, c *cluster) {
				c.hub.SetConditions(normal)
				steadyBytes := c.measureTraffic(func() { c.waitForBlocks(c.disperseBlocks(1, 1, largeBlockLength), time.Second) })
				lateBytes := c.measureTraffic(func() {
					conditions := transporttest.Conditions{Delay: normal.Delay, BitsPerSecond: test.bitsPerSecond}
					if test.relayPause > 0 {
						conditions.Paused = c.network.ListNodes(roster.RoleRelay)
					}
					c.hub.SetConditions(conditions)
					blocks := c.disperseBlocks(2, test.blockCount, largeBlockLength)
					time.Sleep(test.relayPause)
					conditions.Paused = nil
					c.hub.SetConditions(conditions)
					c.waitForBlocks(blocks, 10*time.Second)
				})
				ratio := float64(lateBytes) / float64(test.blockCount) / float64(steadyBytes)
				t.Logf("%.2f times the steady bytes per block", ratio)
				if ratio > 1.05 {
					t.Errorf("servers received %.2f times the steady bytes per block, expected at most 1.05", ratio)
				}
			})
		})
	}
}

func limitBlockRate(network *roster.Network) {
	network.MinBlockInterval = 3 * time.Second
	network.BurstBlockCount = 6
}

// runLimitedCluster is runCluster with limits that admit a burst of 8 small blocks, and then one per 3 s.
func runLimitedCluster(t *testing.T, test func(*testing.T, *cluster)) {
	for name, setLimits := range map[string]func(*roster.Network){
		"blocks": limitBlockRate,
		"bytes": func(network *roster.Network) {
			network.MaxBytesPerSecond = smallBlockLength/3 + 1
			network.BurstSize = 6 * smallBlockLength
		},
	} {
		t.Run(name, func(t *testing.T) { runConfiguredCluster(t, 6, setLimits, test) })
	}
}

func countBlocks(blocks []testBlock, n *testNode, condition func(testBlock, *testNode) bool) (blockCount int) {
	for _, block := range blocks {
		if condition(block, n) {
			blockCount++
		}
	}
	return blockCount
}

func TestProducerCannotExceedTheRateLimits(t *testing.T) {
	runLimitedCluster(t, func(_ *testing.T, c *cluster) {
		blocks := c.disperseBlocks(1, 8, smallBlockLength)
		c.waitForBlocks(blocks, linkDelay)
		blocks = append(blocks, c.disperseBlocks(9, 12, smallBlockLength)...)
		time.Sleep(7 * time.Second)
		c.waitForNodes("at most 10 blocks", 0, func(n *testNode) bool {
			return countBlocks(blocks, n, testBlock.isVerifiedBy) <= 10
		})
	})
}

func TestRateLimitsDoNotDelayCatchUp(t *testing.T) {
	runLimitedCluster(t, func(t *testing.T, c *cluster) {
		late := c.nodes[len(c.nodes)-1]
		for variant := range 8 {
			late.admission.Blocks.AdmitBlock(c.signHeader(2, variant), smallBlockLength)
		}
		block := c.disperseBlocks(1, 1, smallBlockLength)[0]
		time.Sleep(linkDelay)
		if block.isVerifiedBy(late) {
			t.Fatal("a relay without tokens verified a block")
		}
		joint := headertest.CertifyJoint(t, c.network, c.keys, block.hash)
		c.nodes[0].PublishJointCertificate(c.certifyHeader(block.header), joint)
		c.waitForNodes("verified", 2*time.Second, block.isVerifiedBy)
	})
}

func TestFraudProofsCountTowardTheRateLimits(t *testing.T) {
	runConfiguredCluster(t, 6, limitBlockRate, func(t *testing.T, c *cluster) {
		var blocks []testBlock
		for index := range uint64(12) {
			geometry, cells, err := square.ExtendCells(generateBytes(smallBlockLength, byte(index)))
			requireNoError(t, err)
			cells[len(cells)-1] ^= 1
			block := c.signSquare(index+1, square.CommitCells(geometry, cells))
			c.sendFromProducer(c.nodes[6], dispersalproto.KindFraudProof, append(dispersalproto.BlockPrefix{Header: block.header}.Encode(), proveFraud(t, block)...))
			blocks = append(blocks, block)
		}
		time.Sleep(2 * time.Second)
		c.waitForNodes("at most 8 rejections", 0, func(n *testNode) bool {
			return countBlocks(blocks, n, testBlock.isRejectedBy) <= 8
		})
		c.waitForNodes("rejected", 5*time.Second, blocks[7].isRejectedBy)
	})
}

func proveFraud(t *testing.T, block testBlock) []byte {
	decoder, err := square.NewDecoder(block.header.Commitment)
	requireNoError(t, err)
	for shardIndex := range square.RequiredShardCount {
		requireNoError(t, decoder.AddShard(block.extended.RootList(), shardIndex, block.extended.Shard(shardIndex)))
	}
	_, err = decoder.Decode()
	fraud, isFraud := errors.AsType[*square.FraudError](err)
	if !isFraud {
		t.Fatalf("Decode returned %v, expected a fraud proof", err)
	}
	return fraud.Proof
}

func TestLateBlockIsVerifiedDespiteEarlyRetriesAndReports(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		c.hub.SetConditions(transporttest.Conditions{BitsPerSecond: 2e6})
		block := c.newBlock(1, largeBlockLength)
		for attempt := range 4 {
			c.sender.Disperse(block.header, block.extended, attempt)
			report := dispersalproto.EncodeRowSelection(block.hash, new(dispersalproto.RowSet))
			c.nodes[attempt].runtime.Mesh.Send(producerID, dispersalproto.KindStallReport, transport.PriorityHigh, report)
			time.Sleep(linkDelay)
		}
		c.waitForNodes("verified", 20*time.Second, block.isVerifiedBy)
	})
}
