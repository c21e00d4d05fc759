package storage_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
	"github.com/baltra/dasnet/internal/node/storage"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
)

// restartWithAThirdDown stops every node, deletes removedPaths, and starts all but a third of each role.
func restartWithAThirdDown(cluster *storagetest.Cluster, removedPaths ...string) {
	cluster.StopNodes(cluster.ListNodes()...)
	for _, path := range removedPaths {
		cluster.RemovePath(path, cluster.ListNodes()...)
	}
	cluster.StartNodes(slices.Concat(cluster.Storage[:4], cluster.Relays[:4])...)
	cluster.StartNodes(cluster.Producer)
	time.Sleep(10 * time.Second)
}

// checkCertificate returns an error unless readers get block's certificate within 30 s. It then
// starts one more storage node and requires the certificate, which shows that the setup is sound.
func checkCertificate(cluster *storagetest.Cluster, block storagetest.Block) (violation error) {
	time.Sleep(30 * time.Second)
	if !cluster.IsCertified(block) {
		violation = errors.New("readers get no certificate from two thirds of each role")
	}
	cluster.StartNodes(cluster.Storage[4])
	cluster.WaitForCertificate(block)
	return violation
}

func TestBlockIsCertifiedAfterARestartWithAThirdOfEachRoleDown(t *testing.T) {
	storagetest.RunTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		cluster.CertifyBlock(1)
		restartWithAThirdDown(cluster)
		block := cluster.NewBlock(2, 0)
		cluster.DisperseBlock(block)
		knownissuetest.ExpectFailure(t, checkCertificate(cluster, block))
	})
}

// Storage nodes 2 to 5 signed, and the certificate was lost as in TestUnloggedCertificateIsReadableAfterARestartWithAThirdOfEachRoleDown.
func TestUnloggedCertificateIsReadableWhileItsSignersAreDown(t *testing.T) {
	storagetest.RunTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		cluster.StopNodes(cluster.Storage[:2]...)
		block := cluster.CertifyBlock(1)
		restartWithAThirdDown(cluster, "ledger", storage.CertificateLogFileName)
		knownissuetest.ExpectFailure(t, checkCertificate(cluster, block))
	})
}
