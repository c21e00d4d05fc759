//go:build !race

// These tests take minutes under the race detector, which covers the same code with fewer blocks.

package recovery_test

import (
	"flag"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
)

// The default exceeds a server's 256 downloads and every burst of its rate limits. An hour at the reference load is 900 blocks.
var lostBlockCount = flag.Uint64("lost-block-count", 280, "blocks in TestMoreLostBlocksThanAnyLimitAdmitsAreRecovered")

func TestMoreLostBlocksThanAnyLimitAdmitsAreRecovered(t *testing.T) {
	checkManyLostBlocks(t, offerLostBlocks)
}

func TestMoreLostBlocksThanAnyLimitAdmitsAreRecoveredWithTheirCertificates(t *testing.T) {
	checkManyLostBlocks(t, func(cluster *storagetest.Cluster, first, last uint64) (blocks []storagetest.Block) {
		for height := last; height >= first; height-- {
			block := cluster.NewBlock(height, 1)
			cluster.RetainCells(block, 65)
			cluster.OfferCertifiedHeader(block)
			blocks = append(blocks, block)
		}
		return blocks
	})
}

func checkManyLostBlocks(t *testing.T, offerBlocks func(cluster *storagetest.Cluster, first, last uint64) []storagetest.Block) {
	runDefaultLimitsTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		start, blocks := time.Now(), offerBlocks(cluster, 1001, 1000+*lostBlockCount)
		for _, block := range blocks {
			cluster.WaitForCustody(block, cluster.Storage...)
			cluster.WaitForCertificate(block)
		}
		if elapsed := time.Since(start); elapsed > time.Minute {
			t.Errorf("%d blocks took %v of simulated time, expected at most a minute", len(blocks), elapsed)
		}
	})
}

func TestFinalWaveIsRecoveredWithinThirtySecondsByBusyRelays(t *testing.T) {
	if err := checkOldestBlockWithBusyRelays(t, 80); err != nil {
		t.Error(err)
	}
}

func TestBlockBeyondTheSlotsIsRecoveredWithinThirtySecondsByBusyRelays(t *testing.T) {
	knownissuetest.ExpectFailure(t, checkOldestBlockWithBusyRelays(t, 81))
}

// checkOldestBlockWithBusyRelays returns an error if the oldest of blockCount lost blocks misses P1's deadline.
func checkOldestBlockWithBusyRelays(t *testing.T, blockCount uint64) (err error) {
	storagetest.RunTest(t, func(_ *testing.T, cluster *storagetest.Cluster) {
		for relayIndex := range cluster.Relays {
			cluster.GetPool(relayIndex).SetBacklog(1000)
		}
		blocks := offerLostBlocks(cluster, 1, blockCount)
		oldest := blocks[len(blocks)-1]
		err = checkRecoveryDeadline(cluster, oldest)
		cluster.WaitForCustody(oldest, cluster.Storage...)
	})
	return err
}
