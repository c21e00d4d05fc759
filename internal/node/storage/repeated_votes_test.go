package storage_test

import (
	"testing"

	"github.com/baltra/dasnet/internal/node/storage"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
)

// The disks are those after a malicious aggregator skipped the certificate logs and every server crashed before a commit.
func TestUnloggedCertificateIsReadableAfterARestartWithAThirdOfEachRoleDown(t *testing.T) {
	storagetest.RunTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		cluster.StopNodes(cluster.Storage[4:]...) // Otherwise one of the other four may get the certificate before it votes.
		block := cluster.CertifyBlock(1)
		cluster.WaitForCustody(block, cluster.Storage[:4]...)
		restartWithAThirdDown(cluster, "ledger", storage.CertificateLogFileName)
		cluster.RequireNoError(checkCertificate(cluster, block))
	})
}

func TestNodeWithoutAStartQuorumRepeatsOnlyTheVotesOfItsSigningRecord(t *testing.T) {
	storagetest.RunTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		cluster.StopNodes(cluster.Storage[3:]...)
		block := cluster.NewBlock(1, 0)
		cluster.DisperseBlock(block)
		cluster.WaitUntil("3 nodes voted", func() bool { return cluster.SumMetric(votesMetric, cluster.Storage[:3]...) == 3 })
		cluster.StopNodes(cluster.Storage[2])
		cluster.RemovePath(storage.SigningRecordFileName, cluster.Storage[2])
		restartWithAThirdDown(cluster)
		cluster.WaitForCustody(block, cluster.Storage[:3]...)
		for index, expected := range []int{1, 1, 0, 0} {
			if voteCount := cluster.SumMetric(votesMetric, cluster.Storage[index]); voteCount != expected {
				t.Errorf("storage node %d has %d votes, expected %d", index, voteCount, expected)
			}
		}
	})
}
