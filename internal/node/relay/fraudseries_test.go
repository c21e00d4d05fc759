package relay_test

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport/transporttest"
	"github.com/baltra/dasnet/light"
)

// The proof of a hidden root is as long as its block, and compact at this length.
const compactProofBlockLength = 192 << 10

// disperseBurst first lets light nodes finish their dials, because a greeting offers every proof.
func disperseBurst(c *relaytest.Cluster) (blocks []storagetest.Block) {
	time.Sleep(10 * time.Second)
	for height := range uint64(roster.DefaultBurstBlockCount) {
		blocks = append(blocks, disperseHiddenRoot(c, height+1, compactProofBlockLength))
	}
	return blocks
}

func countEvidence(node *light.Node, blocks []storagetest.Block) map[light.Evidence]int {
	counts := map[light.Evidence]int{}
	for _, block := range blocks {
		counts[node.GetHeaderVerdict(block.Hash).Evidence]++
	}
	return counts
}

func TestSeriesOfMisencodedBlocksCostsNoProof(t *testing.T) {
	relaytest.RunCustomTest(t, useDefaultRateLimits, func(t *testing.T, c *relaytest.Cluster) {
		// The unthrottled node would verify any proof that a relay offered, before a certificate could form.
		nodes := []*light.Node{startThrottledLightNode(c), c.StartLightNode(light.Config{})}
		blocks := disperseBurst(c)
		time.Sleep(rejectionDeadline)
		for _, node := range nodes {
			if counts := countEvidence(node, blocks); counts[light.EvidenceCertificate] != len(blocks) {
				t.Errorf("evidence %v, expected only certificates", counts)
			}
		}
	})
}

func TestSeriesFallsBackToProofsWithoutAStorageQuorum(t *testing.T) {
	relaytest.RunCustomTest(t, useDefaultRateLimits, func(t *testing.T, c *relaytest.Cluster) {
		node := c.StartLightNode(light.Config{})
		c.StopNodes(c.Storage[:3]...)
		blocks := disperseBurst(c)
		time.Sleep(6 * time.Second)
		if counts := countEvidence(node, blocks); counts[light.EvidenceFraudProof] != len(blocks) {
			t.Errorf("evidence %v, expected only fraud proofs", counts)
		}
	})
}

func TestSeriesWaitsForNoCertificateWhileAStorageQuorumIsDown(t *testing.T) {
	relaytest.RunCustomTest(t, useDefaultRateLimits, func(t *testing.T, c *relaytest.Cluster) {
		node := c.StartLightNode(light.Config{})
		c.StopNodes(c.Storage[:3]...)
		blocks := disperseBurst(c)
		time.Sleep(2 * time.Second)
		if count := countEvidence(node, blocks)[light.EvidenceFraudProof]; count < len(blocks) {
			t.Errorf("%d of %d blocks were rejected within 2s", count, len(blocks))
		}
	})
}

func TestLateVotesCauseNoDownloadOfTheLargeProofsOfASeries(t *testing.T) {
	relaytest.RunCustomTest(t, useDefaultRateLimits, func(t *testing.T, c *relaytest.Cluster) {
		node := c.StartLightNode(light.Config{})
		requireRejection(t, node, disperseHiddenRoot(c, 1, 1000), anyEvidence, rejectionDeadline)
		block := disperseHiddenRoot(c, 2, largeProofBlockLength)
		time.Sleep(100 * time.Millisecond)
		c.Hub.SetConditions(transporttest.Conditions{Slow: c.Storage, SlowDelay: 2 * time.Second})
		requireRejection(t, node, block, light.EvidenceCertificate, 6*time.Second)
		if downloadBytes := node.GetStatus().DownloadBytes; downloadBytes > largeProofBlockLength/10 {
			t.Errorf("downloaded %d bytes, expected no part of the large proof", downloadBytes)
		}
	})
}
