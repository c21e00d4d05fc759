package dispersal

import (
	"bytes"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/transport/transporttest"
)

func (c *cluster) requireTrafficWithinBudget(blockLength uint64) {
	c.t.Helper()
	time.Sleep(2 * time.Second)
	if sentBytes := getStatistics(c.producer).SentBytes; sentBytes > 3*blockLength {
		c.t.Errorf("producer sent %d bytes for a block of %d", sentBytes, blockLength)
	}
	for _, n := range c.nodes {
		if receivedBytes := getStatistics(n.runtime).ReceivedBytes; receivedBytes > blockLength*3/2 {
			c.t.Errorf("%v received %d bytes for a block of %d", n.runtime.Self, receivedBytes, blockLength)
		}
	}
}

func TestBroadcastTakesTwoHopsAndNoPulls(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		c.hub.SetConditions(transporttest.Conditions{Delay: linkDelay})
		for index, length := range []int{1, smallBlockLength, largeBlockLength} {
			block := c.newBlock(uint64(index+1), length)
			c.sender.Disperse(block.header, block.extended, 0)
			c.waitForNodes("verified", 2*linkDelay, block.isVerifiedBy)
		}
		c.requireTrafficWithinBudget(largeBlockLength)
		c.waitForNodes("no pull rounds or downloads", 0, func(n *testNode) bool {
			return c.readMetric(n, "pull_rounds_total") == 0 && n.downloads.Count() == 0
		})
	})
}

func TestThirdOfStorageNodesFailsDuringBroadcast(t *testing.T) {
	for name, injectFault := range map[string]func(*cluster, []roster.NodeID){
		"disconnected": func(c *cluster, ids []roster.NodeID) { c.hub.Partition(ids) },
		"paused": func(c *cluster, ids []roster.NodeID) {
			c.hub.SetConditions(transporttest.Conditions{Delay: linkDelay, Paused: ids})
		},
		"slow": func(c *cluster, ids []roster.NodeID) {
			c.hub.SetConditions(transporttest.Conditions{Delay: linkDelay, Slow: ids, SlowDelay: 5 * time.Second})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 9, func(t *testing.T, c *cluster) {
				c.hub.SetConditions(transporttest.Conditions{Delay: linkDelay})
				// The failing nodes sign this block, so they get systematic rows of the next.
				c.commitBlock(1, 1)
				block := c.newBlock(2, largeBlockLength)
				c.sender.Disperse(block.header, block.extended, 0)
				time.Sleep(linkDelay / 2)
				_, ids := c.excludeNodes(3)
				injectFault(c, ids)
				// Two hops, one stall timeout and three hops of repair.
				c.waitForNodes("verified", 8*linkDelay, block.isVerifiedBy)
				c.requireTrafficWithinBudget(largeBlockLength)
			})
		})
	}
}

func TestCrashedForwardersAreReplacedWithoutAStall(t *testing.T) {
	runCluster(t, 9, func(_ *testing.T, c *cluster) {
		c.hub.SetConditions(transporttest.Conditions{Delay: linkDelay})
		// The failing nodes sign this header, so they get systematic rows.
		previous := c.certifyHeader(c.signHeader(1, 0))
		c.sender.SetLatestCertificate(previous.Header, previous.Certificate)
		block := c.newBlock(2, largeBlockLength)
		c.sender.Disperse(block.header, block.extended, 0)
		_, ids := c.excludeNodes(3)
		c.hub.Partition(ids) // It returns once the producer has noticed.
		c.waitForNodes("verified", 2*linkDelay, block.isVerifiedBy)
		c.requireTrafficWithinBudget(largeBlockLength)
		c.waitForNodes("no pull rounds", 0, func(n *testNode) bool { return c.readMetric(n, "pull_rounds_total") == 0 })
	})
}

func TestPausedNodesThatMissedACertificateAddNoLatency(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		c.hub.SetConditions(transporttest.Conditions{Delay: linkDelay, Paused: c.network.ListNodes(roster.RoleStorage)[4:]})
		c.nodes = slices.Delete(c.nodes, 4, 6)
		c.commitBlock(1, smallBlockLength)
		<-c.certified
		for height := uint64(2); height < 6; height++ {
			block := c.newBlock(height, smallBlockLength)
			c.sender.Disperse(block.header, block.extended, 0)
			c.waitForNodes("verified", 2*linkDelay, block.isVerifiedBy)
		}
	})
}

func TestScatteredRowsArePulledWithoutTheProducer(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		block := c.newBlock(1, smallBlockLength)
		for index, n := range c.nodes[:8] {
			c.sendFromProducer(n, dispersalproto.KindRows, block.encodeRows(0, 4*index, 2))
		}
		c.waitForNodes("verified", 10*time.Second, block.isVerifiedBy)
	})
}

func TestWithheldBlockIsUnavailableUntilOneMoreCellIsReleased(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		block := c.newBlock(1, smallBlockLength)
		c.sendUndecodableCells(block)
		c.waitForNodes("unavailable", 10*time.Second, block.isUnavailableAt)
		c.commitBlock(2, smallBlockLength)
		time.Sleep(30 * time.Second)
		c.waitForNodes("still unavailable", 0, block.isUnavailableAt)
		c.sendFromProducer(c.nodes[0], dispersalproto.KindCells, dispersalproto.EncodeCells(block.header, block.extended.ProveCell(3, 5)))
		c.waitForNodes("verified", 2*time.Second, block.isVerifiedBy)
	})
}

func TestRepeatedAttemptReachesNodesThatMissedTheBroadcast(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		c.hub.Partition([]roster.NodeID{producerID})
		block := c.newBlock(1, largeBlockLength)
		c.sender.Disperse(block.header, block.extended, 0)
		c.hub.Heal()
		c.hub.SetConditions(transporttest.Conditions{Delay: linkDelay})
		c.sender.Disperse(block.header, block.extended, 1)
		c.waitForNodes("verified", 3*time.Second, block.isVerifiedBy)
		c.sender.Disperse(block.header, block.extended, 2)
		c.requireTrafficWithinBudget(largeBlockLength)

		c.hub.Partition([]roster.NodeID{producerID})
		c.nodes[0].PublishCertificate(block.hash, c.certifyHeader(block.header).Certificate)
		c.hub.Heal()
		c.sender.Disperse(block.header, block.extended, 3)
		time.Sleep(time.Second)
		if len(c.certified) != 1 {
			t.Errorf("Sender reported %d certificates, expected 1", len(c.certified))
		}
	})
}

func TestPublishedBlockReachesEveryServer(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		block := c.newBlock(1, smallBlockLength)
		c.nodes[0].PublishBlock(block.header, c.newBlock(2, smallBlockLength).extended)
		if _, found := c.nodes[0].blocks.Load(block.hash); found {
			t.Fatal("a square with another commitment was accepted")
		}
		c.nodes[0].PublishBlock(block.header, block.extended)
		c.waitForNodes("verified", linkDelay, block.isVerifiedBy)
	})
}

func TestWholeBlockReadsDoNotDelayBroadcast(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		previous, block := c.commitBlock(1, largeBlockLength), c.newBlock(2, largeBlockLength)
		c.hub.SetConditions(transporttest.Conditions{Delay: linkDelay, BitsPerSecond: 1e9})
		reader := c.hub.NewReader()
		defer reader.Close()
		c.sender.Disperse(block.header, block.extended, 0)
		time.Sleep(linkDelay) // The reads compete with forwarding for the uplinks.
		var reads sync.WaitGroup
		defer reads.Wait()
		for range 20 {
			reads.Go(func() {
				data, err := retrieval.NewFetcher(reader, c.network, retrieval.Options{}).FetchBlock(t.Context(), previous.header)
				if err != nil || !bytes.Equal(data, previous.data) {
					t.Errorf("read returned %d bytes that differ from the block, error %v", len(data), err)
				}
			})
		}
		c.waitForNodes("verified", 2*linkDelay, block.isVerifiedBy)
	})
}
