package storage_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval"
)

func TestBlocksAreRepairedAfterTheRetentionGrows(t *testing.T) {
	storagetest.RunTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		node, shared := cluster.Storage[0], cluster.Network
		short := *shared
		short.Retention = 10 * time.Second
		restartNode := func(network *roster.Network) {
			cluster.StopNodes(node)
			cluster.Network = network
			cluster.StartNodes(node)
			cluster.WaitUntilReady(node)
			cluster.Network = shared
		}
		restartNode(&short)
		block := cluster.CertifyBlock(1)
		cluster.WaitForCustody(block, cluster.Storage...)
		time.Sleep(2 * time.Minute)
		restartNode(&short)
		time.Sleep(5 * time.Second)
		if files := listShardFiles(cluster, node); len(files) != 0 {
			t.Fatalf("shard files are %q under the short retention, expected none", files)
		}
		restartNode(shared)
		cluster.WaitForCustody(block, node)
	})
}

func TestPrunedHeightSurvivesARollingDiskReplacement(t *testing.T) {
	runRetentionTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		cluster.CertifyBlock(1)
		time.Sleep(shortRetention + 10*time.Second)
		cluster.CertifyBlock(2)
		replaceAllDisks(cluster)
		requireLookupError(t, cluster, 1, retrieval.ErrPruned)
		requireLookupError(t, cluster, 2, nil)
	})
}

func TestRetentionStartsAtEachOfManyLateReceipts(t *testing.T) {
	runRetentionTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		const blockCount = 80 // exceeds the burst of renewals
		var blocks []storagetest.Block
		for height := range uint64(blockCount) {
			blocks = append(blocks, cluster.CertifyBlock(height+1))
		}
		time.Sleep(shortRetention / 2)
		for _, block := range blocks {
			cluster.RequireNoError(cluster.ConfirmBlock(t.Context(), block))
		}
		time.Sleep(shortRetention - time.Second)
		if !cluster.IsCertified(blocks[blockCount-1]) {
			t.Error("the last block was pruned within the retention after its receipt")
		}
	})
}

func TestRenewedBlockBelowAPrunedOneIsRepaired(t *testing.T) {
	runRetentionTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		block := cluster.CertifyBlock(1)
		cluster.CertifyBlock(2)
		time.Sleep(shortRetention * 8 / 10)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		cluster.RequireNoError(cluster.ConfirmBlock(ctx, block))
		time.Sleep(shortRetention * 4 / 10)
		cluster.CertifyBlock(3)
		cluster.CertifyBlock(4)
		node := cluster.Storage[0]
		cluster.RestartWithout("", node)
		time.Sleep(shortRetention * 3 / 10)
		if fileCount := len(listShardFiles(cluster, node)); fileCount != 3 {
			t.Errorf("%s has %d shard files, expected those of heights 1, 3 and 4", node, fileCount)
		}
	})
}

func TestRefilledBlockSurvivesARollingDiskReplacement(t *testing.T) {
	storagetest.RunTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		shared := cluster.Network
		short := *shared
		short.Retention = 10 * time.Second
		block := cluster.CertifyBlock(1)
		cluster.WaitForCustody(block, cluster.Storage...)
		for _, node := range cluster.Storage[:3] {
			for _, network := range []*roster.Network{&short, shared} {
				cluster.StopNodes(node)
				cluster.Network = network
				cluster.StartNodes(node)
				cluster.Network = shared
				time.Sleep(40 * time.Second)
			}
			cluster.WaitForCustody(block, node)
		}
		// The newest heights are fetched whatever peers have pruned.
		for height := uint64(2); height <= 40; height++ {
			cluster.CertifyBlock(height)
		}
		for _, node := range slices.Backward(cluster.Storage) {
			cluster.RestartWithout("", node)
			cluster.WaitForCustody(block, node)
		}
	})
}

func TestRefilledBlockIsRepairedAfterTheRefilledNodesRestart(t *testing.T) {
	storagetest.RunTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		shared, refilled := cluster.Network, cluster.Storage[:4]
		short := *shared
		short.Retention = 10 * time.Second
		block := cluster.CertifyBlock(1)
		cluster.WaitForCustody(block, cluster.Storage...)
		for _, node := range refilled {
			for _, network := range []*roster.Network{&short, shared} {
				cluster.StopNodes(node)
				cluster.Network = network
				cluster.StartNodes(node)
				cluster.Network = shared
				time.Sleep(40 * time.Second)
			}
			cluster.WaitForCustody(block, node)
		}
		for height := uint64(2); height <= 40; height++ {
			cluster.CertifyBlock(height)
		}
		cluster.StopNodes(cluster.Storage...)
		cluster.StartNodes(refilled...)
		time.Sleep(10 * time.Second)
		cluster.StartNodes(cluster.Storage[len(refilled):]...)
		time.Sleep(10 * time.Second)

		replaced := cluster.Storage[5]
		cluster.RestartWithout("", replaced)
		time.Sleep(time.Minute)
		if fileCount := len(listShardFiles(cluster, replaced)); fileCount < 40 {
			t.Errorf("the empty disk has %d of 40 retained blocks", fileCount)
		}
	})
}

// replaceAllDisks empties the disks of a third of each role at a time, and then restarts every node.
func replaceAllDisks(cluster *storagetest.Cluster) {
	for index := 0; index < 6; index += 2 {
		cluster.RestartWithout("", cluster.Storage[index], cluster.Storage[index+1], cluster.Relays[index], cluster.Relays[index+1])
		time.Sleep(8 * time.Second)
	}
	cluster.StopNodes(cluster.ListNodes()...)
	cluster.StartNodes(cluster.ListNodes()...)
	cluster.WaitUntilReady(cluster.Storage...)
}

func requireLookupError(t *testing.T, cluster *storagetest.Cluster, height uint64, expected error) {
	t.Helper()
	reader := cluster.Hub.NewReader()
	defer reader.Close()
	if _, err := retrieval.NewFetcher(reader, cluster.Network, retrieval.Options{}).FindByHeight(t.Context(), height); !errors.Is(err, expected) {
		t.Fatalf("error for height %d is %v, expected %v", height, err, expected)
	}
}

func TestRenewedBlockSurvivesARollingDiskReplacementAndThenExpires(t *testing.T) {
	runRetentionTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		const prunedHeight = 20 // Height 1 is below the tip.
		block := cluster.CertifyBlock(1)
		for height := uint64(2); height <= prunedHeight; height++ {
			cluster.CertifyBlock(height)
		}
		time.Sleep(shortRetention * 8 / 10)
		cluster.RequireNoError(cluster.ConfirmBlock(t.Context(), block))
		time.Sleep(shortRetention * 3 / 10)
		cluster.CertifyBlock(prunedHeight + 1)
		replaceAllDisks(cluster)
		cluster.WaitForCustody(block, cluster.Storage...)
		requireLookupError(t, cluster, 1, nil)
		requireLookupError(t, cluster, prunedHeight, retrieval.ErrPruned)
		time.Sleep(shortRetention * 3 / 2)
		requireLookupError(t, cluster, 1, retrieval.ErrPruned)
	})
}

func TestPrunedHeightOfAnIdleNetworkSurvivesARollingDiskReplacement(t *testing.T) {
	runRetentionTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		cluster.CertifyBlock(1)
		time.Sleep(shortRetention + 10*time.Second)
		cluster.StopNodes(cluster.Producer)
		replaceAllDisks(cluster)
		requireLookupError(t, cluster, 1, retrieval.ErrPruned)
		conflicting := cluster.NewBlock(1, 1)
		cluster.DisperseBlock(conflicting)
		time.Sleep(10 * time.Second)
		if cluster.IsCertified(conflicting) {
			t.Error("the pruned height 1 got a second certified block")
		}
		cluster.CertifyBlock(2)
	})
}

// The producer sends its latest certificate to each server that connects.
func TestPrunedHeadLeavesNoRepairBacklogAfterARollingDiskReplacement(t *testing.T) {
	runRetentionTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		cluster.CertifyBlock(1)
		time.Sleep(shortRetention + 10*time.Second)
		replaceAllDisks(cluster)
		time.Sleep(40 * time.Second)
		if backlog := cluster.SumMetric("dasnet_storage_repair_backlog", cluster.Storage...); backlog != 0 {
			t.Errorf("the repair backlog is %d, expected 0", backlog)
		}
	})
}

func TestEmptyDiskJoinsAPrunedIdleNetworkWhoseRetentionHasGrown(t *testing.T) {
	runRetentionTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		cluster.CertifyBlock(1)
		time.Sleep(shortRetention + 10*time.Second)
		cluster.StopNodes(cluster.ListNodes()...)
		grown := *cluster.Network
		grown.Retention *= 10
		cluster.Network = &grown
		cluster.RemovePath("", cluster.Storage[:2]...)
		for _, node := range slices.Concat(cluster.Storage, cluster.Relays) { // The empty disks are the first peers of the others.
			cluster.StartNodes(node)
			time.Sleep(2 * time.Second)
		}
		cluster.WaitUntilReady(cluster.Storage...)
		requireLookupError(t, cluster, 1, retrieval.ErrPruned)
	})
}
