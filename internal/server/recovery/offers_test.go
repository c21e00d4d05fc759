package recovery_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/server/recovery"
	"github.com/baltra/dasnet/internal/square"
)

// runDefaultLimitsTest is storagetest.RunTest with the block rate of a new network.
func runDefaultLimitsTest(t *testing.T, test func(*testing.T, *storagetest.Cluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := storagetest.NewCluster(t, 6)
		cluster.Network.MinBlockInterval, cluster.Network.BurstBlockCount = 2*time.Second, 8
		cluster.StartNodes(cluster.ListNodes()...)
		cluster.WaitUntilReady(cluster.Storage...)
		test(t, cluster)
	})
}

// newVersion1Block returns a block that servers recover after an offer without a certificate.
func newVersion1Block(cluster *storagetest.Cluster, height uint64, variant byte) storagetest.Block {
	extended, err := square.ExtendVersion1(cluster.NewBlock(height, variant).Square.Block())
	cluster.RequireNoError(err)
	return cluster.SignSquare(height, extended)
}

// offerLostBlocks offers, once and without a certificate, a block for each height from first to last that only light nodes hold.
func offerLostBlocks(cluster *storagetest.Cluster, first, last uint64) (blocks []storagetest.Block) {
	for height := last; height >= first; height-- {
		block := newVersion1Block(cluster, height, 1)
		cluster.RetainCells(block, 65)
		cluster.OfferHeader(block)
		blocks = append(blocks, block)
	}
	return blocks
}

func newFetcher(t *testing.T, cluster *storagetest.Cluster) *retrieval.Fetcher {
	reader := cluster.Hub.NewReader()
	t.Cleanup(func() { reader.Close() })
	return retrieval.NewFetcher(reader, cluster.Network, retrieval.Options{})
}

func TestBlocksFarAboveTheHeadOfABackupAreCertifiedAgain(t *testing.T) {
	runDefaultLimitsTest(t, func(_ *testing.T, cluster *storagetest.Cluster) {
		cluster.CertifyBlock(1)
		for _, block := range offerLostBlocks(cluster, 2, 4+header.HeightWindow) {
			cluster.WaitForCustody(block, cluster.Storage...)
			cluster.WaitForCertificate(block)
		}
	})
}

func TestBlocksAreStoredAgainAfterTheProducerHasRestartedFromHeightOne(t *testing.T) {
	runDefaultLimitsTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		cluster.CertifyBlock(1)
		reused := cluster.CertifyBlock(2)
		// Height 4099 has the same slot of the signing record as height 3.
		lost := append(offerLostBlocks(cluster, 2, 2), offerLostBlocks(cluster, 4099, 4099)...)
		for _, block := range lost {
			cluster.WaitForCustody(block, cluster.Storage...)
			if cluster.IsCertified(block) {
				t.Errorf("the lost block at height %d has a certificate, expected none", block.Header.Height)
			}
		}
		cluster.OfferHeader(cluster.NewBlock(2+header.HeightWindow, 1))
		synctest.Wait()
		latest, err := newFetcher(t, cluster).FindLatest(t.Context())
		if cluster.RequireNoError(err); latest.Signed.Height != reused.Header.Height {
			t.Errorf("a starting producer would continue above height %d, expected %d", latest.Signed.Height, reused.Header.Height)
		}
		cluster.CertifyBlock(3)
	})
}

func TestBlockIsRecoveredSoonAfterLightNodesReturnFromALongAbsence(t *testing.T) {
	storagetest.RunTest(t, func(_ *testing.T, cluster *storagetest.Cluster) {
		block := cluster.CertifyBlock(1)
		destroyCopies(cluster)
		time.Sleep(5 * time.Minute)
		waitForState(cluster, block, recovery.StateInsufficient)
		cluster.RetainCells(block, 65)
		cluster.WaitForCustody(block, cluster.Storage...)
	})
}
