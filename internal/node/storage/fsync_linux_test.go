package storage_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/storage"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
)

// On Linux, /dev/null accepts every write and refuses fsync, so only a node that omits the fsync takes it as durable.
func TestNoCertificateWithoutFsync(t *testing.T) {
	for name, getFileName := range map[string]func(storagetest.Block) string{
		"shard file": func(block storagetest.Block) string {
			return fmt.Sprintf("%s/%016d/%016d-%s.shards", storage.ShardDirectoryName, 0, block.Header.Height, block.Hash)
		},
		"signing record":  func(storagetest.Block) string { return storage.SigningRecordFileName },
		"certificate log": func(storagetest.Block) string { return storage.CertificateLogFileName },
	} {
		t.Run(name, func(t *testing.T) {
			storagetest.RunTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
				block := cluster.NewBlock(1, 0)
				for _, node := range cluster.Storage {
					path := cluster.GetPath(node, getFileName(block))
					cluster.RemovePath(getFileName(block), node)
					cluster.RequireNoError(os.MkdirAll(filepath.Dir(path), 0o700))
					cluster.RequireNoError(os.Symlink(os.DevNull, path))
				}
				cluster.DisperseBlock(block)
				time.Sleep(time.Millisecond)
				errorCount := cluster.SumMetric("dasnet_storage_disk_errors_total", cluster.Storage...)
				if isCertified := cluster.IsCertified(block); isCertified || errorCount < len(cluster.Storage) {
					t.Fatalf("with a failing fsync, certified is %t after %d disk errors", isCertified, errorCount)
				}
				cluster.RemovePath(getFileName(block), cluster.Storage...)
				cluster.WaitForCertificate(block)
			})
		})
	}
}
