package recovery_test

import (
	"encoding/json"
	"math/bits"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/storage"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/protocol/ranking"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/recovery"
	"github.com/baltra/dasnet/internal/square"
)

// destroyCopies erases every block from memory and disk, but keeps the ledgers.
func destroyCopies(cluster *storagetest.Cluster) {
	cluster.RestartWithout(storage.ShardDirectoryName, cluster.ListNodes()...)
}

func rankCollectors(cluster *storagetest.Cluster, block storagetest.Block) []roster.NodeID {
	return ranking.RankStorageNodes(len(cluster.Storage), block.Hash, 0)
}

func getDetail(cluster *storagetest.Cluster, node roster.NodeID, block storagetest.Block) (detail recovery.StatusDetail) {
	if response := cluster.GetRoute(node, "/v1/recoveries/"+block.Hash.String()); response.Code == http.StatusOK {
		cluster.RequireNoError(json.Unmarshal(response.Body.Bytes(), &detail))
	}
	return detail
}

func waitForState(cluster *storagetest.Cluster, block storagetest.Block, expected recovery.State) {
	cluster.WaitUntil("every storage node reports "+string(expected), func() bool {
		return !slices.ContainsFunc(cluster.Storage, func(node roster.NodeID) bool { return getDetail(cluster, node, block).State != expected })
	})
}

func TestOnlyTopRankedNodesRebuildDestroyedBlock(t *testing.T) {
	storagetest.RunTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		block := cluster.CertifyBlock(1)
		cluster.RetainCells(block, 65)
		destroyCopies(cluster)
		cluster.WaitForCustody(block, cluster.Storage...)
		for rank, node := range rankCollectors(cluster, block) {
			detail, bitCount := getDetail(cluster, node, block), 0
			for _, value := range detail.Bitmap {
				bitCount += bits.OnesCount8(value)
			}
			if hasCollected := detail.Width > 0; hasCollected != (rank < 2) || bitCount < detail.CellCount {
				t.Errorf("rank %d: collected %t, %d cells, %d bits set", rank, hasCollected, detail.CellCount, bitCount)
			}
		}
		if count := cluster.SumMetric(`dasnet_dropped_total{reason="invalid_upload"}`, cluster.Relays...); count == 0 {
			t.Error("no corrupted upload was counted")
		}
		cluster.WaitUntil("no call or job remains", func() bool {
			return cluster.SumMetric("dasnet_recovery_open_calls", cluster.Relays...)+cluster.SumMetric("dasnet_recovery_pending_blocks", cluster.Storage...) == 0
		})
	})
}

func TestFilesThatVanishFromRunningNodesAreRecovered(t *testing.T) {
	storagetest.RunTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		block := cluster.CertifyBlock(1)
		cluster.RetainCells(block, 65)
		cluster.CertifyBlock(2)
		time.Sleep(70 * time.Second)
		cluster.RemovePath(storage.ShardDirectoryName, cluster.Storage...)
		cluster.WaitForCustody(block, cluster.Storage...)
		if cluster.SumMetric("dasnet_recovery_rebuilt_total", cluster.Storage...) == 0 {
			t.Error("the block did not come from light nodes")
		}
	})
}

func TestManyBlocksAreCertifiedAgainAfterTotalWipeDespiteWithheldHeaders(t *testing.T) {
	storagetest.RunTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		var blocks []storagetest.Block
		for height := uint64(101); height <= 110; height++ {
			blocks = append(blocks, newVersion1Block(cluster, height, 0))
		}
		for index, block := range blocks {
			cluster.RetainCells(block, 65)
			cluster.OfferHeader(block)
			cluster.OfferHeader(newVersion1Block(cluster, 111+uint64(index/2), byte(index)))
		}
		for _, block := range blocks {
			cluster.WaitForCustody(block, cluster.Storage...)
			cluster.WaitForCertificate(block)
		}
	})
}

func TestNextNodesTakeOverFromCrashedCollectorsAndRelays(t *testing.T) {
	storagetest.RunTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		block := cluster.CertifyBlock(1)
		cluster.RetainCells(block, 65)
		destroyCopies(cluster)
		cluster.WaitUntil("light nodes are called", func() bool { return cluster.CountCalls(block) > 0 })
		rankedNodes := rankCollectors(cluster, block)
		cluster.StopNodes(rankedNodes[:2]...)
		cluster.RestartWithout("", cluster.Relays[:2]...)
		cluster.WaitForCustody(block, rankedNodes[2:]...)
	})
}

func TestTooFewCellsAreReportedAndRetried(t *testing.T) {
	storagetest.RunTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		block := cluster.CertifyBlock(1)
		cluster.RetainCells(block, 28)
		destroyCopies(cluster)
		waitForState(cluster, block, recovery.StateInsufficient)
		for _, node := range cluster.Storage {
			var statuses []recovery.Status
			cluster.RequireNoError(json.Unmarshal(cluster.GetRoute(node, "/v1/recoveries").Body.Bytes(), &statuses))
			count := cluster.SumMetric("dasnet_recovery_insufficient_total", node)
			if count != 1 || len(statuses) != 1 || statuses[0].CellCount == 0 || !statuses[0].RetryAt.After(time.Now()) {
				t.Errorf("%s: insufficient count %d, statuses %+v", node, count, statuses)
			}
		}
		cluster.RetainCells(block, 65)
		cluster.WaitForCustody(block, cluster.Storage...)
	})
}

func TestCellsOfMisencodedBlockYieldFraudProof(t *testing.T) {
	storagetest.RunTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		geometry, cells, err := square.ExtendCells(cluster.NewBlock(1, 0).Square.AppendBlock(nil))
		cluster.RequireNoError(err)
		cells[len(cells)-1] ^= 1
		geometry.IsVersion1 = true
		block := cluster.SignSquare(1, square.CommitCells(geometry, cells))
		cluster.RetainCells(block, 100)
		cluster.OfferHeader(block)
		waitForState(cluster, block, recovery.StateRejected)
	})
}

func TestSeventyLostBlocksAreRecoveredNewestFirstWithinThirtySeconds(t *testing.T) {
	storagetest.RunTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		var blocks []storagetest.Block
		for height := uint64(1); height <= 70; height++ {
			blocks = append(blocks, cluster.CertifyBlock(height))
			cluster.RetainCells(blocks[height-1], 65)
			time.Sleep(cluster.Network.MinBlockInterval)
		}
		destroyCopies(cluster)
		start, timeout := time.Now(), 10*time.Second
		for _, block := range slices.Backward(blocks) {
			cluster.WaitForCustody(block, cluster.Storage[0])
			if elapsed := time.Since(start); elapsed > timeout {
				t.Fatalf("height %d took %v of simulated time, expected at most %v", block.Header.Height, elapsed, timeout)
			}
			timeout = 30 * time.Second
			for _, node := range cluster.Storage {
				if detail := getDetail(cluster, node, block); detail.State == recovery.StateRebuilt && detail.CellCount == 0 {
					t.Errorf("%v reports that it rebuilt height %d from no cells", node, block.Header.Height)
				}
			}
		}
	})
}

func TestEndlessBacklogDelaysARecoveryButNotBeyondThirtySeconds(t *testing.T) {
	storagetest.RunTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		block := cluster.CertifyBlock(1)
		cluster.RetainCells(block, 65)
		destroyCopies(cluster)
		start := time.Now()
		for relayIndex := range cluster.Relays {
			cluster.GetPool(relayIndex).SetBacklog(1000)
		}
		cluster.WaitForCustody(block, cluster.Storage...)
		if elapsed := time.Since(start); elapsed < 16*time.Second || elapsed > 30*time.Second {
			t.Errorf("the recovery took %v of simulated time, expected 16 s to 30 s", elapsed)
		}
	})
}
