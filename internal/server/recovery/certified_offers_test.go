package recovery_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/retrieval"
)

func TestBlockIsRecoveredAfterTheProducerHasOfferedOtherHeadersOfItsHeight(t *testing.T) {
	storagetest.RunTest(t, func(_ *testing.T, cluster *storagetest.Cluster) {
		block := cluster.NewBlock(1, 0)
		cluster.RetainCells(block, 65)
		for variant := range byte(4) {
			cluster.OfferHeader(cluster.NewBlock(1, 1+variant))
		}
		cluster.OfferCertifiedHeader(block)
		cluster.RequireNoError(checkRecoveryDeadline(cluster, block))
		cluster.WaitForCertificate(block)
	})
}

func TestReturnedCertificateReservesItsHeightButCertifiesNothing(t *testing.T) {
	runDefaultLimitsTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		time.Sleep(5 * time.Second) // Just after their start, storage nodes sign no contested height.
		lost, other := cluster.NewBlock(1, 1), cluster.NewBlock(1, 2)
		cluster.OfferCertifiedHeader(lost)
		synctest.Wait()
		cluster.DisperseBlock(other)
		time.Sleep(10 * time.Second)
		if entry, err := newFetcher(t, cluster).FindByHeight(t.Context(), 1); !errors.Is(err, retrieval.ErrNotCertified) {
			t.Fatalf("FindByHeight returned header %s and error %v, expected %v", entry.Header.Hash(), err, retrieval.ErrNotCertified)
		}
		cluster.RetainCells(lost, 65)
		cluster.WaitForCustody(lost, cluster.Storage...)
		cluster.WaitForCertificate(lost)
	})
}

func TestBlockAboveMaxBlockSizeAtASkippedHeightIsCertifiedOnlyIfItWasBefore(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := storagetest.NewCluster(t, 6)
		startNodesAndWait(cluster, cluster.ListNodes()...)
		head := cluster.CertifyBlock(3)
		time.Sleep(2 * time.Second)
		cluster.StopNodes(cluster.ListNodes()...)
		synctest.Wait()
		cluster.Network.MaxBlockSize = head.Header.Commitment.BlockLength - 1
		startNodesAndWait(cluster, cluster.ListNodes()...)

		blocks := offerLostBlocks(cluster, 1, 2)
		cluster.OfferCertifiedHeader(blocks[0])
		cluster.WaitForCertificate(blocks[0])
		cluster.WaitForCustody(blocks[1], cluster.Storage...)
		aboveHead := offerLostBlocks(cluster, 4, 4)[0]
		cluster.WaitForCustody(aboveHead, cluster.Storage...)
		if time.Sleep(10 * time.Second); cluster.IsCertified(blocks[1]) || cluster.IsCertified(aboveHead) {
			t.Error("a new block above max_block_size was certified")
		}
	})
}

func TestOfferIsRecoveredAfterCertifiedOffersHaveEvictedItsDownload(t *testing.T) {
	storagetest.RunTest(t, func(_ *testing.T, cluster *storagetest.Cluster) {
		block := offerLostBlocks(cluster, 1, 1)[0]
		time.Sleep(100 * time.Millisecond)
		for index := range uint64(256) {
			signed := header.Sign(cluster.Network, cluster.Keys[cluster.Producer], 2+index, block.Header.Commitment)
			cluster.OfferCertifiedHeader(storagetest.Block{Header: signed, Hash: signed.Hash()})
		}
		cluster.WaitForCustody(block, cluster.Storage...)
	})
}
