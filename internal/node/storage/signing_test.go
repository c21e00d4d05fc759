package storage_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/storage"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

const votesMetric = "dasnet_storage_votes_total"

func TestCertifiedBlockSurvivesLossOfEveryLedger(t *testing.T) {
	storagetest.RunTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		blocks := []storagetest.Block{cluster.CertifyBlock(1), cluster.CertifyBlock(2)}
		cluster.StopNodes(cluster.ListNodes()...)
		cluster.RemovePath(storage.CertificateLogFileName, cluster.Storage...)
		cluster.RestartWithout("ledger", slices.Concat(cluster.Storage, cluster.Relays)...)
		for _, block := range blocks {
			cluster.WaitForCertificate(block)
			cluster.WaitForCustody(block, cluster.Storage...)
		}
	})
}

func TestBlockIsCertifiedWithoutProducerAfterOutage(t *testing.T) {
	storagetest.RunTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		cluster.StopNodes(cluster.Storage[3:]...)
		block := cluster.NewBlock(1, 0)
		cluster.DisperseBlock(block)
		cluster.WaitForCustody(block, cluster.Storage[:3]...)
		cluster.StopNodes(cluster.Producer)
		time.Sleep(3 * time.Minute)
		if cluster.IsCertified(block) {
			t.Fatal("3 of 6 storage nodes produced a certificate")
		}
		cluster.StartNodes(cluster.Storage[3])
		cluster.WaitForCertificate(block)
	})
}

func TestNodeNeverSignsSecondHeaderOfHeight(t *testing.T) {
	for name, test := range map[string]struct {
		removedPaths   []string
		isCertified    bool
		expectedReason string
	}{
		"same run":                    {expectedReason: "signed_other_header"},
		"restart without shards":      {removedPaths: []string{storage.ShardDirectoryName}, expectedReason: "may_have_signed_other_header"},
		"old signing record":          {removedPaths: []string{storage.SigningRecordFileName}, expectedReason: "may_have_signed_other_header"},
		"empty disk":                  {removedPaths: []string{""}, expectedReason: "may_have_signed_other_header"},
		"empty disk, first certified": {removedPaths: []string{""}, isCertified: true, expectedReason: "other_header_certified"},
	} {
		t.Run(name, func(t *testing.T) {
			storagetest.RunTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
				time.Sleep(5 * time.Second)
				if !test.isCertified {
					cluster.StopNodes(cluster.Storage[4:]...)
					breakDisk(cluster, 3, storage.ShardDirectoryName)
				}
				node, first := cluster.Storage[0], cluster.NewBlock(1, 0)
				cluster.DisperseBlock(first)
				cluster.WaitUntil("the node voted", func() bool { return cluster.SumMetric(votesMetric, node) == 1 })
				for _, path := range test.removedPaths {
					cluster.RestartWithout(path, node)
				}
				cluster.WaitUntilReady(node)
				time.Sleep(5 * time.Second)

				expectedVoteCount := cluster.SumMetric(votesMetric, node)
				cluster.DisperseBlock(cluster.NewBlock(1, 1))
				cluster.WaitUntil("the node abstained", func() bool {
					return cluster.SumMetric(`dasnet_storage_abstentions_total{reason="`+test.expectedReason+`"}`, node) > 0
				})
				if voteCount := cluster.SumMetric(votesMetric, node); voteCount != expectedVoteCount {
					t.Errorf("%d votes after the second header, expected %d", voteCount, expectedVoteCount)
				}
			})
		})
	}
}

// breakDisk replaces name with a symbolic link to itself, which fails even for root.
func breakDisk(cluster *storagetest.Cluster, storageIndex int, name string) {
	node := cluster.Storage[storageIndex]
	cluster.RemovePath(name, node)
	cluster.RequireNoError(os.Symlink(name, cluster.GetPath(node, name)))
}

func TestFailingDiskSuspendsVotesUntilItRecovers(t *testing.T) {
	for _, name := range []string{storage.ShardDirectoryName, storage.SigningRecordFileName} {
		t.Run(name, func(t *testing.T) {
			storagetest.RunTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
				cluster.StopNodes(cluster.Storage[4:]...)
				node, block := cluster.Storage[0], cluster.NewBlock(1, 0)
				breakDisk(cluster, node.Index, name)
				cluster.DisperseBlock(block)
				time.Sleep(90 * time.Second) // longer than the block stays in memory
				voteCount, healthy := cluster.SumMetric(votesMetric, node), cluster.SumMetric("dasnet_storage_disk_healthy", node)
				if voteCount != 0 || healthy != 0 || cluster.IsReady(node) || cluster.IsCertified(block) {
					t.Fatalf("failing disk: %d votes, healthy %d, ready %t", voteCount, healthy, cluster.IsReady(node))
				}
				cluster.RemovePath(name, node)
				cluster.WaitUntilReady(node)
				cluster.WaitForCertificate(block)
				cluster.WaitForCustody(block, node)
			})
		})
	}
}

func TestSigningRecordAloneRefusesSecondHeader(t *testing.T) {
	storagetest.RunTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		signers := cluster.Storage[:4]
		cluster.StopNodes(cluster.Storage[4:]...)
		cluster.CertifyBlock(1)
		cluster.StopNodes(cluster.ListNodes()...)
		cluster.RemovePath(storage.ShardDirectoryName, signers...)
		cluster.RemovePath(storage.CertificateLogFileName, signers...)
		cluster.RestartWithout("ledger", cluster.ListNodes()...)
		cluster.WaitUntilReady(cluster.Storage...)

		cluster.DisperseBlock(cluster.NewBlock(1, 1))
		cluster.WaitUntil("every signer abstained", func() bool {
			return cluster.SumMetric(`dasnet_storage_abstentions_total{reason="signed_other_header"}`, signers...) >= len(signers)
		})
		if voteCount := cluster.SumMetric(votesMetric, signers...); voteCount != 0 {
			t.Errorf("%d votes for the second header, expected 0", voteCount)
		}
	})
}

func TestNodeWithEmptyDiskSignsOnlyAfterCatchUp(t *testing.T) {
	storagetest.RunTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		node, block := cluster.Storage[0], cluster.NewBlock(1, 0)
		cluster.StopNodes(cluster.Storage[3:]...)
		cluster.DisperseBlock(block)
		cluster.WaitForCustody(block, cluster.Storage[:3]...)
		cluster.StopNodes(cluster.Storage...)
		cluster.RestartWithout("", node)
		cluster.WaitForCustody(block, node) // from relays
		time.Sleep(10 * time.Second)
		if voteCount := cluster.SumMetric(votesMetric, node); voteCount != 0 || cluster.IsReady(node) {
			t.Fatalf("before catch-up: %d votes, ready %t", voteCount, cluster.IsReady(node))
		}
		cluster.StartNodes(cluster.Storage[1:4]...)
		cluster.WaitForCertificate(block)
	})
}

func TestOldDisksWaitForTheRelaysBeforeTheyVoteOrAnswer(t *testing.T) {
	storagetest.RunTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		restored := slices.Concat(cluster.Storage[2:4], cluster.Relays[:2])
		absent := slices.Concat(cluster.Storage[4:], cluster.Relays[2:4])
		cluster.StopNodes(absent...)
		first := cluster.CertifyBlock(1)
		time.Sleep(time.Second)
		cluster.StopNodes(cluster.ListNodes()...)
		cluster.StartNodes(absent...)
		cluster.RestartWithout("", restored...)
		cluster.StartNodes(cluster.Producer)
		time.Sleep(10 * time.Second)

		second := cluster.NewBlock(1, 1)
		cluster.DisperseBlock(second)
		time.Sleep(10 * time.Second)
		if slices.ContainsFunc(cluster.Storage[2:], cluster.IsReady) {
			t.Error("a storage node is ready although no running server knows the certified header")
		}
		cluster.StartNodes(cluster.Relays[4])
		cluster.WaitUntilReady(cluster.Storage[2:]...)
		cluster.StopNodes(cluster.Relays[4])
		cluster.WaitForCertificate(first)
		cluster.CertifyBlock(2) // A third of each role is still down.
		if cluster.IsCertified(second) {
			t.Error("two headers are certified at height 1")
		}
	})
}

func TestStorageNodesStartWithoutRelaysIfAllOfThemAnswer(t *testing.T) {
	storagetest.RunTest(t, func(_ *testing.T, cluster *storagetest.Cluster) {
		block := cluster.CertifyBlock(1)
		cluster.StopNodes(cluster.ListNodes()...)
		cluster.StartNodes(cluster.Storage...)
		cluster.WaitUntilReady(cluster.Storage...)
		cluster.WaitForCertificate(block)
	})
}

// hideShardFiles makes every read of a node's shard files fail until restore is called.
func hideShardFiles(cluster *storagetest.Cluster, node roster.NodeID) (restore func()) {
	paths, err := filepath.Glob(cluster.GetPath(node, storage.ShardDirectoryName, "*", "*"))
	cluster.RequireNoError(err)
	for _, path := range paths {
		cluster.RequireNoError(errors.Join(os.Rename(path, path+".saved"), os.Mkdir(path, 0o700)))
	}
	return func() {
		for _, path := range paths {
			cluster.RequireNoError(errors.Join(os.Remove(path), os.Rename(path+".saved", path)))
		}
	}
}

func TestReadErrorAtStartLosesNoSignedBlock(t *testing.T) {
	storagetest.RunTest(t, func(_ *testing.T, cluster *storagetest.Cluster) {
		block := cluster.CertifyBlock(1)
		cluster.WaitForCustody(block, cluster.Storage...)
		cluster.StopNodes(cluster.ListNodes()...)
		cluster.RemovePath(storage.CertificateLogFileName, cluster.Storage...)
		var restoreFunctions []func()
		for _, node := range cluster.Storage {
			restoreFunctions = append(restoreFunctions, hideShardFiles(cluster, node))
		}
		cluster.RestartWithout("ledger", slices.Concat(cluster.Storage, cluster.Relays)...)
		time.Sleep(5 * time.Second)
		for _, restore := range restoreFunctions {
			restore()
		}
		cluster.WaitForCertificate(block)
	})
}

func TestUnreadableShardFileIsReplacedFromPeers(t *testing.T) {
	storagetest.RunTest(t, func(_ *testing.T, cluster *storagetest.Cluster) {
		block := cluster.CertifyBlock(1)
		cluster.WaitForCustody(block, cluster.Storage...)
		hideShardFiles(cluster, cluster.Storage[0])
		cluster.WaitForCustody(block, cluster.Storage[0])
	})
}
