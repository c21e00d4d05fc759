package storage_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/node/storage"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

// certifyOldBlocks returns three blocks that exist only in storage nodes' files.
func certifyOldBlocks(cluster *storagetest.Cluster) []storagetest.Block {
	blocks := []storagetest.Block{cluster.CertifyBlock(1), cluster.CertifyBlock(2), cluster.CertifyBlock(3)}
	time.Sleep(70 * time.Second)
	return blocks
}

func TestBlocksSurviveSuccessiveLossOfEveryThird(t *testing.T) {
	storagetest.RunTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		blocks := certifyOldBlocks(cluster)
		for third := range slices.Chunk(cluster.Storage, 2) {
			cluster.RestartWithout("", third...)
			for _, block := range blocks {
				cluster.WaitForCustody(block, third...)
			}
		}
		cluster.WaitUntil("the repair backlog is empty", func() bool {
			return cluster.SumMetric("dasnet_storage_repair_backlog", cluster.Storage...) == 0
		})
	})
}

func TestRunningNodeRepairsDamagedFiles(t *testing.T) {
	storagetest.RunTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		blocks, node := certifyOldBlocks(cluster), cluster.Storage[0]
		paths := listShardFiles(cluster, node)
		data, err := os.ReadFile(paths[0])
		cluster.RequireNoError(err)
		data[len(data)-1] ^= 1
		cluster.RequireNoError(os.WriteFile(paths[0], data, 0o600))
		cluster.RequireNoError(os.Truncate(paths[1], int64(len(data)/2)))
		cluster.RequireNoError(os.Remove(paths[2]))

		cluster.WaitUntil("three blocks are repaired", func() bool {
			return cluster.SumMetric("dasnet_storage_repaired_blocks_total", node) == 3
		})
		for _, block := range blocks {
			cluster.WaitForCustody(block, node)
		}
		if count := cluster.SumMetric("dasnet_storage_corrupt_files_total", node); count != 2 {
			t.Errorf("%d corrupt files counted, expected 2", count)
		}
	})
}

func TestRepairResumesSoonAfterPeersReturnFromALongOutage(t *testing.T) {
	storagetest.RunTest(t, func(_ *testing.T, cluster *storagetest.Cluster) {
		blocks, node := certifyOldBlocks(cluster), cluster.Storage[0]
		cluster.StopNodes(slices.Concat(cluster.Storage[1:], cluster.Relays)...)
		cluster.RemovePath(storage.ShardDirectoryName, node)
		time.Sleep(11 * time.Minute)
		cluster.StartNodes(cluster.Storage[1:4]...)
		for _, block := range blocks {
			cluster.WaitForCustody(block, node)
		}
	})
}

func TestExpiredBlocksArePrunedAndNotRepaired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := storagetest.NewCluster(t, 6)
		cluster.Network.Retention = 100 * time.Second
		cluster.StartNodes(cluster.ListNodes()...)
		cluster.WaitUntilReady(cluster.Storage...)
		block, node := certifyOldBlocks(cluster)[0], cluster.Storage[0]
		cluster.RestartWithout("", node) // its retention window starts 70 s after that of its peers
		cluster.WaitForCustody(block, node)
		time.Sleep(45 * time.Second)
		cluster.RemovePath(storage.ShardDirectoryName, node)
		time.Sleep(10 * time.Second)

		for _, metric := range []string{"dasnet_storage_repair_backlog", "dasnet_recovery_pending_blocks"} {
			if value := cluster.SumMetric(metric, cluster.Storage...); value != 0 {
				t.Errorf("%s is %d, expected 0", metric, value)
			}
		}
		for _, node := range cluster.Storage {
			if paths := listShardFiles(cluster, node); len(paths) > 0 {
				t.Errorf("%s keeps expired files %v", node, paths)
			}
		}
	})
}

func listShardFiles(cluster *storagetest.Cluster, node roster.NodeID) []string {
	paths, err := filepath.Glob(cluster.GetPath(node, storage.ShardDirectoryName, "*", "*"))
	cluster.RequireNoError(err)
	return paths
}

func TestShardFileThatCannotBeOpenedIsReplacedFromPeers(t *testing.T) {
	storagetest.RunTest(t, func(_ *testing.T, cluster *storagetest.Cluster) {
		block, node := cluster.CertifyBlock(1), cluster.Storage[0]
		cluster.WaitForCustody(block, cluster.Storage...)
		path := listShardFiles(cluster, node)[0]
		cluster.RequireNoError(os.Remove(path))
		cluster.RequireNoError(os.Symlink(path, path)) // Unlike a file mode, a loop fails for root too.
		cluster.WaitForCustody(block, node)
	})
}
