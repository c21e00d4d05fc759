package storage_test

import (
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/storage/storagetest"
)

// The cluster's producer holds no term. 4 storage nodes and 3 relays could make the first block available.
func TestMaliciousProducerGetsNoSecondCertificateBesideOldDisks(t *testing.T) {
	storagetest.RunTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		absent := slices.Concat(cluster.Storage[4:], cluster.Relays[3:])
		cluster.StopNodes(absent...)
		first := cluster.NewBlock(1, 0)
		cluster.DisperseBlock(first)
		time.Sleep(10 * time.Second)
		isFirstCertified := cluster.IsCertified(first)
		cluster.StopNodes(cluster.ListNodes()...)
		cluster.RestartWithout("", slices.Concat(cluster.Storage[2:4], cluster.Relays[1:3])...)
		cluster.StartNodes(append(absent, cluster.Producer)...)
		time.Sleep(10 * time.Second)

		second := cluster.NewBlock(1, 1)
		cluster.DisperseBlock(second)
		time.Sleep(10 * time.Second)
		if isFirstCertified && cluster.IsCertified(second) {
			t.Error("two headers are certified at height 1")
		}
	})
}
