package recovery_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

const (
	// backupAge admits 150 blocks at the default rate, so lostHeight is among those that an honest producer may have used.
	backupAge  = 5 * time.Minute
	lostHeight = 140
)

func startNodesAndWait(cluster *storagetest.Cluster, nodes ...roster.NodeID) {
	cluster.StartNodes(nodes...)
	cluster.WaitUntilReady(cluster.Storage...)
}

// restoreOldBackup restarts every server with a head of 1 that is backupAge old.
func restoreOldBackup(cluster *storagetest.Cluster) {
	cluster.CertifyBlock(1)
	time.Sleep(2 * time.Second)
	cluster.StopNodes(cluster.ListNodes()...)
	time.Sleep(backupAge)
	startNodesAndWait(cluster, cluster.ListNodes()...)
}

// checkReportedHeight offers a header for each of offeredHeights, and returns an error unless the producer would continue above expectedHeight.
func checkReportedHeight(t *testing.T, cluster *storagetest.Cluster, expectedHeight uint64, offeredHeights ...uint64) error {
	for _, height := range offeredHeights {
		cluster.OfferHeader(cluster.NewBlock(height, 1))
	}
	synctest.Wait()
	latest, err := newFetcher(t, cluster).FindLatest(t.Context())
	if cluster.RequireNoError(err); latest.Signed.Height != expectedHeight {
		return fmt.Errorf("the producer would continue above height %d, expected %d", latest.Signed.Height, expectedHeight)
	}
	return nil
}

func TestProducerContinuesAboveHeadersOfferedAfterARestore(t *testing.T) {
	for name, advancesHead := range map[string]bool{"HeadOfTheBackup": false, "HeadHasAdvanced": true} {
		t.Run(name, func(t *testing.T) {
			runDefaultLimitsTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
				restoreOldBackup(cluster)
				if advancesHead {
					cluster.CertifyBlock(2)
				}
				cluster.RequireNoError(checkReportedHeight(t, cluster, lostHeight, lostHeight, 10*lostHeight, header.MaxHeight))
				cluster.CertifyBlock(lostHeight + 1)
			})
		})
	}
}

func TestLostBlockIsCertifiedAfterTheHeadOfABackupHasAdvanced(t *testing.T) {
	runDefaultLimitsTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		restoreOldBackup(cluster)
		cluster.CertifyBlock(2)
		lost := offerLostBlocks(cluster, lostHeight, lostHeight)[0]
		cluster.WaitForCustody(lost, cluster.Storage...)
		time.Sleep(10 * time.Second)
		if !cluster.IsCertified(lost) {
			t.Errorf("the recovered block at height %d has no certificate", lostHeight)
		}
	})
}

// The other servers would refuse the successor of that header.
func TestServerThatMissedManyBlocksReportsNoDistantOffer(t *testing.T) {
	runDefaultLimitsTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		const head = 2 + header.HeightWindow
		cluster.CertifyBlock(1)
		time.Sleep(2 * time.Second)
		cluster.StopNodes(cluster.Storage[0])
		time.Sleep(backupAge)
		cluster.CertifyBlock(head)
		startNodesAndWait(cluster, cluster.Storage[0])
		cluster.RequireNoError(checkReportedHeight(t, cluster, head, lostHeight))
	})
}

// Only its certificate tells a lost height from one that a malicious producer chose.
func TestProducerContinuesAboveHeadersOfferedAfterItHasRestartedFromHeightOne(t *testing.T) {
	runDefaultLimitsTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		cluster.CertifyBlock(1)
		cluster.OfferCertifiedHeader(cluster.NewBlock(lostHeight, 1))
		cluster.RequireNoError(checkReportedHeight(t, cluster, lostHeight, 10*lostHeight))
		cluster.CertifyBlock(lostHeight + 1)
	})
}
