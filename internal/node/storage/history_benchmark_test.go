package storage_test

import (
	"context"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/transport/transporttest"
)

var (
	historyLength    = flag.Int("history-length", 302_400, "heights in BenchmarkEmptyDisk")
	historyBlockSize = flag.Int("history-block-size", 8<<10, "bytes per block in BenchmarkEmptyDisk")
	historyStorage   = flag.Int("history-storage", 48, "storage nodes in BenchmarkEmptyDisk")
	repairDuration   = flag.Duration("history-repair-duration", 20*time.Second, "time for which BenchmarkEmptyDisk measures repair")
)

// BenchmarkEmptyDisk starts a storage node on an empty disk, on 1 Gbit/s links. Run it with -benchtime 1x.
// journal/week-of-history.md has the results.
func BenchmarkEmptyDisk(b *testing.B) {
	template := storagetest.NewSizedCluster(b, *historyStorage, 16)
	data := make([]byte, *historyBlockSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	extended, err := square.Extend(data)
	template.RequireNoError(err)
	history := template.NewHistory(extended, storagetest.ListHeights(1, uint64(*historyLength)))
	for _, roundTrip := range []time.Duration{0, 150 * time.Millisecond} {
		b.Run(fmt.Sprint("round-trip=", roundTrip), func(b *testing.B) {
			for b.Loop() {
				cluster := storagetest.NewClusterOfNetwork(b, template.Network, template.Keys)
				cluster.Hub.SetConditions(transporttest.Conditions{Delay: roundTrip / 2, BitsPerSecond: 1e9})
				measureEmptyDisk(b, cluster, history)
				cluster.StopNodes(cluster.ListNodes()...)
			}
		})
	}
}

func measureEmptyDisk(b *testing.B, cluster *storagetest.Cluster, history *storagetest.History) {
	node := cluster.Storage[0]
	cluster.StartHistoryServers(history, append(cluster.Storage[1:], cluster.Relays...)...)
	cluster.StartNodes(cluster.Producer)
	startTime := time.Now()
	cluster.StartNodes(node)
	waitUntil := func(condition func() bool) float64 {
		for !condition() {
			time.Sleep(100 * time.Millisecond)
		}
		return time.Since(startTime).Seconds()
	}
	readMetric := func(name string) int { return cluster.SumMetric("dasnet_storage_"+name, node) }
	waitUntil(func() bool { return cluster.IsReady(node) })
	cluster.DisperseBlock(cluster.NewBlock(uint64(len(history.Records))+1, 0))
	b.ReportMetric(waitUntil(func() bool { return readMetric("votes_total") > 0 }), "s-to-vote")
	b.ReportMetric(waitUntil(func() bool { return hasRecord(b.Context(), cluster, node, history) }), "s-to-headers")

	repairStart, previousCount := time.Now(), readMetric("repaired_blocks_total")
	waitUntil(func() bool {
		return time.Since(repairStart) > *repairDuration || readMetric("repaired_blocks_total") >= len(history.Records)
	})
	b.ReportMetric(float64(readMetric("repaired_blocks_total")-previousCount)/time.Since(repairStart).Seconds(), "blocks/s")
	receivedSize := cluster.GetRuntime(node).Mesh.(service.ManagedMesh).GetStatistics().ReceivedBytes
	cluster.StopNodes(node)
	recordSize := len(history.Records) * len(history.Records[0].Append(nil))
	b.ReportMetric(float64(receivedSize)/float64(recordSize+sumFileSizes(cluster, cluster.GetPath(node, "shards"))), "received/stored")
	b.ReportMetric(0, "ns/op")
}

// hasRecord reports whether node has the lowest header of history.
func hasRecord(ctx context.Context, cluster *storagetest.Cluster, node roster.NodeID, history *storagetest.History) bool {
	_, err := cluster.FindHeight(ctx, node, history.Records[0].Header.Height)
	return err == nil
}

func sumFileSizes(cluster *storagetest.Cluster, directory string) (size int) {
	cluster.RequireNoError(fs.WalkDir(os.DirFS(directory), ".", func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			var info fs.FileInfo
			if info, err = entry.Info(); err == nil {
				size += int(info.Size())
			}
		}
		return err
	}))
	return size
}
