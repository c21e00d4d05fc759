package storage_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
)

// The cluster's producer reserves no height.
func TestMaliciousProducerGetsNoSecondCertificateBesideOldDisks(t *testing.T) {
	storagetest.RunTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		absent := slices.Concat(cluster.Storage[4:], cluster.Relays[3:])
		cluster.StopNodes(absent...)
		cluster.CertifyBlock(1)
		cluster.StopNodes(cluster.ListNodes()...)
		cluster.RestartWithout("", slices.Concat(cluster.Storage[2:4], cluster.Relays[1:3])...)
		cluster.StartNodes(append(absent, cluster.Producer)...)
		time.Sleep(10 * time.Second)

		second := cluster.NewBlock(1, 1)
		cluster.DisperseBlock(second)
		time.Sleep(10 * time.Second)
		var violation error
		if cluster.IsCertified(second) {
			violation = errors.New("two headers are certified at height 1")
		}
		knownissuetest.ExpectFailure(t, violation)
	})
}
