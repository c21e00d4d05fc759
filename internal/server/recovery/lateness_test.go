package recovery_test

import (
	"context"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/storage"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/transport"
	"github.com/baltra/dasnet/internal/transport/transporttest"
)

func requireNoCall(t *testing.T, cluster *storagetest.Cluster, block storagetest.Block) {
	t.Helper()
	if count := cluster.CountCalls(block); count != 0 {
		t.Errorf("relays called light nodes %d times for a block that no server has lost", count)
	}
}

func requireCustodyWithinDeadline(t *testing.T, cluster *storagetest.Cluster, block storagetest.Block, nodes ...roster.NodeID) {
	t.Helper()
	start := time.Now()
	if cluster.WaitForCustody(block, nodes...); time.Since(start) > 30*time.Second {
		t.Errorf("the recovery took %v of simulated time, expected at most 30 s", time.Since(start))
	}
}

// replaceByLiars makes nodes claim every shard of every block, and supply none.
func replaceByLiars(cluster *storagetest.Cluster, nodes ...roster.NodeID) {
	for _, node := range nodes {
		cluster.StopNodes(node)
		cluster.StartCustomNode(node, func(runtime *service.Runtime) []func(context.Context) error {
			runtime.Mesh.HandleRequest(retrieval.KindGetHeldShards, transport.RequestOptions{MaxSize: 64},
				func(context.Context, roster.NodeID, []byte) ([]byte, error) {
					return []byte{0xff, 0xff, 0xff, 0xff}, nil
				})
			return nil
		})
	}
}

// repeatCall calls the first relay for duration, as a malicious storage node can.
func repeatCall(cluster *storagetest.Cluster, block storagetest.Block, duration time.Duration) {
	for start := time.Now(); time.Since(start) < duration; time.Sleep(200 * time.Millisecond) {
		_, err := sendCall(cluster, cluster.Storage[0], block.Header)
		cluster.RequireNoError(err)
	}
}

func TestLateUncertifiedBlockStartsNoRecovery(t *testing.T) {
	storagetest.RunTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		extended, err := square.Extend(make([]byte, 1<<20))
		cluster.RequireNoError(err)
		block := cluster.SignSquare(1, extended)
		cluster.DisperseBlock(block)
		// The record passes, and the rows take longer than the test.
		cluster.Hub.SetConditions(transporttest.Conditions{BitsPerSecond: 100_000})
		time.Sleep(30 * time.Second)
		if count := cluster.SumMetric("dasnet_recovery_pending_blocks", cluster.Storage...); count != 0 {
			t.Errorf("%v recoveries are pending, expected 0", count)
		}
		// A link that is this slow can time out, so only answered calls count.
		for start, answerCount := time.Now(), 0; time.Since(start) < 10*time.Second || answerCount == 0; time.Sleep(200 * time.Millisecond) {
			if _, err := sendCall(cluster, cluster.Storage[0], block.Header); err == nil {
				answerCount++
			} else if time.Since(start) > 2*time.Minute {
				t.Fatalf("no call was answered within 2 minutes: %v", err)
			}
		}
		requireNoCall(t, cluster, block)
		cluster.Hub.SetConditions(transporttest.Conditions{})
		cluster.WaitForCertificate(block)
	})
}

func TestHeaderOfVersion2IsRecoveredOnlyWithACertificate(t *testing.T) {
	storagetest.RunTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		block := cluster.NewBlock(1, 0)
		cluster.RetainCells(block, 65)
		cluster.OfferHeader(block)
		repeatCall(cluster, block, 30*time.Second)
		requireNoCall(t, cluster, block)
		cluster.OfferCertifiedHeader(block)
		requireCustodyWithinDeadline(t, cluster, block, cluster.Storage...)
	})
}

// Each part of a wave that is called by itself costs every light node a set of uploads.
func TestCallsOfAWaveOpenTogetherAfterAFewRoundTrips(t *testing.T) {
	storagetest.RunTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		const blockCount, roundTrip = 15, 240 * time.Millisecond
		cluster.Hub.SetConditions(transporttest.Conditions{Delay: roundTrip / 2})
		for height := range uint64(blockCount) {
			cluster.OfferCertifiedHeader(cluster.NewBlock(height+1, 0))
		}
		time.Sleep(6 * roundTrip)
		for relayIndex := range cluster.Relays {
			if count := len(cluster.GetPool(relayIndex).GetOpenCalls()); count != blockCount {
				t.Errorf("relay %d has %d open calls, expected %d", relayIndex, count, blockCount)
			}
		}
	})
}

func TestLongHoldDoesNotMultiplyTheRebuilds(t *testing.T) {
	storagetest.RunTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		block := cluster.NewBlock(1, 0)
		cluster.RetainCells(block, 65)
		cluster.Hub.SetConditions(transporttest.Conditions{Delay: 120 * time.Millisecond})
		for relayIndex := range cluster.Relays {
			cluster.GetPool(relayIndex).SetBacklog(1000)
		}
		cluster.OfferCertifiedHeader(block)
		requireCustodyWithinDeadline(t, cluster, block, cluster.Storage...)
		if count := cluster.SumMetric("dasnet_recovery_rebuilt_total", cluster.Storage...); count == 0 || count > 2 {
			t.Errorf("%v storage nodes rebuilt the block, expected only the first two collectors", count)
		}
	})
}

func TestSlowHoldersOfACertifiedBlockCauseNoCall(t *testing.T) {
	storagetest.RunTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		block := cluster.CertifyBlock(1)
		cluster.WaitForCustody(block, cluster.Storage...)
		cluster.CertifyBlock(2)
		time.Sleep(70 * time.Second) // Only the storage nodes' files remain.
		cluster.Hub.SetConditions(transporttest.Conditions{Slow: cluster.Storage[2:], SlowDelay: 2 * time.Second})
		cluster.RemovePath(storage.ShardDirectoryName, cluster.Storage[:2]...)
		repeatCall(cluster, block, 40*time.Second)
		requireNoCall(t, cluster, block)
		cluster.Hub.SetConditions(transporttest.Conditions{})
		cluster.WaitForCustody(block, cluster.Storage...)
	})
}

func TestAThirdOfLyingStorageNodesCannotPreventARecovery(t *testing.T) {
	storagetest.RunTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		block := cluster.CertifyBlock(1)
		cluster.RetainCells(block, 65)
		destroyCopies(cluster)
		replaceByLiars(cluster, cluster.Storage[:2]...)
		cluster.StopNodes(cluster.Storage[2])
		requireCustodyWithinDeadline(t, cluster, block, cluster.Storage[3:]...)
	})
}

func TestOneHonestStorageNodeRecoversABlockThatTheRelaysLack(t *testing.T) {
	storagetest.RunTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		block := cluster.NewBlock(1, 0)
		cluster.RetainCells(block, 65)
		replaceByLiars(cluster, cluster.Storage[1:]...)
		cluster.OfferCertifiedHeader(block)
		requireCustodyWithinDeadline(t, cluster, block, cluster.Storage[0])
	})
}
