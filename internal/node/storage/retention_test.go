package storage_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/node/storage/storagetest"
)

// shortRetention exceeds the lifetime of the block cache, so only files can serve a block near its end.
const shortRetention = 100 * time.Second

func runRetentionTest(t *testing.T, test func(*testing.T, *storagetest.Cluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := storagetest.NewCluster(t, 6)
		cluster.Network.Retention = shortRetention
		cluster.StartNodes(cluster.ListNodes()...)
		cluster.WaitUntilReady(cluster.Storage...)
		test(t, cluster)
	})
}

// requireRetention checks that the first four storage nodes keep block for shortRetention from now, and then prune it.
func requireRetention(t *testing.T, cluster *storagetest.Cluster, block storagetest.Block) {
	t.Helper()
	for end := time.Now().Add(shortRetention); time.Now().Before(end); time.Sleep(time.Second) {
		for _, node := range cluster.Storage[:4] {
			if len(listShardFiles(cluster, node)) != 1 {
				t.Fatalf("%s has no shard file %v before the end of the retention", node, time.Until(end))
			}
		}
	}
	if !cluster.IsCertified(block) {
		t.Fatal("no server has the certificate at the end of the retention")
	}
	cluster.WaitUntil("the block is pruned", func() bool {
		return len(listShardFiles(cluster, cluster.Storage[0])) == 0 && !cluster.IsCertified(block)
	})
}

func TestRetentionStartsAtALateCertificate(t *testing.T) {
	for name, outage := range map[string]time.Duration{"within the retention": shortRetention * 8 / 10, "after the retention": shortRetention * 3 / 2} {
		t.Run(name, func(t *testing.T) {
			runRetentionTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
				cluster.StopNodes(cluster.Storage[3:]...)
				block := cluster.NewBlock(1, 0)
				cluster.DisperseBlock(block)
				cluster.WaitForCustody(block, cluster.Storage[:3]...)
				cluster.StopNodes(cluster.Producer)
				time.Sleep(outage)
				cluster.StartNodes(cluster.Storage[3])
				cluster.WaitForCertificate(block)
				requireRetention(t, cluster, block)
			})
		})
	}
}

func TestRetentionStartsAtALateReceipt(t *testing.T) {
	runRetentionTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		cluster.StopNodes(cluster.Storage[4:]...)
		block := cluster.CertifyBlock(1)
		cluster.StopNodes(cluster.Relays[3:]...) // No receipt is possible now.
		time.AfterFunc(shortRetention*8/10, func() { cluster.StartNodes(cluster.Storage[4]) })
		cluster.RequireNoError(cluster.ConfirmBlock(t.Context(), block))
		requireRetention(t, cluster, block)
	})
}

func TestPrunedBlockGetsNoReceipt(t *testing.T) {
	runRetentionTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		cluster.StopNodes(cluster.Storage[4:]...)
		block := cluster.CertifyBlock(1)
		time.Sleep(2 * shortRetention)
		cluster.StartNodes(cluster.Storage[4])
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		if cluster.ConfirmBlock(ctx, block) == nil {
			t.Error("a block was confirmed after every signer had pruned it")
		}
	})
}

func TestBlockIsCertifiedAfterItsHeaderExpiredWithoutData(t *testing.T) {
	runRetentionTest(t, func(_ *testing.T, cluster *storagetest.Cluster) {
		block := cluster.NewBlock(1, 0)
		cluster.OfferHeader(block)
		time.Sleep(2 * shortRetention)
		cluster.CertifyBlock(1)
	})
}
