package checker

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/history/historytest"
)

// BenchmarkReferenceHistory loads and checks 150 blocks of 50,000 light nodes
// on 1,000 hosts. Each node records "unknown" and then "available" per block.
func BenchmarkReferenceHistory(b *testing.B) {
	const hostCount, lightsPerHost, blockCount = 1000, 50, 150
	builder := historytest.NewBuilder(hostCount * lightsPerHost)
	builder.Run.Interval = 4 * time.Second
	builder.Run.Required = []history.Check{history.CheckNoBlockMissed}
	for range blockCount {
		builder.SubmitHonest()
	}
	directory := builder.Write(b)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for host := range hostCount {
		group.Go(func() error {
			return writeSwarmHistory(directory, host, builder.Lights[host*lightsPerHost:][:lightsPerHost], builder.Blocks)
		})
	}
	if err := group.Wait(); err != nil {
		b.Fatal(err)
	}
	var loadTime time.Duration
	var files []history.File
	for b.Loop() {
		started := time.Now()
		recorded := historytest.Load(b, directory)
		loadTime, files = time.Since(started), recorded.Files
		if result := Check(recorded); result.Err() != nil || result.VerdictCount != hostCount*lightsPerHost*blockCount {
			b.Fatalf("%d verdicts, violations %v", result.VerdictCount, result.Violations)
		}
	}
	var size int64
	for _, file := range files {
		info, err := os.Stat(file.Path)
		if err != nil {
			b.Fatal(err)
		}
		size += info.Size()
	}
	b.ReportMetric(float64(size)/(1<<20), "MiB")
	b.ReportMetric(loadTime.Seconds(), "load-s")
}

// writeSwarmHistory spreads "unknown" over 100 ms and "available" over 500 ms,
// and flushes whenever simulated time passes a flush interval.
func writeSwarmHistory(directory string, host int, lights []history.LightID, blocks []*history.Submission) error {
	writer, err := history.NewWriter(directory, history.Options{Host: fmt.Sprint("node", host), FlushInterval: time.Hour})
	if err != nil {
		return err
	}
	random := rand.New(rand.NewPCG(1, uint64(host)))
	node := history.Node{Role: history.RoleSwarm, Index: host}
	nextFlush := historytest.Start + history.Time(random.IntN(1e6))
	for index, block := range blocks {
		if now := block.Scheduled + history.Time(random.IntN(1e5)); index%15 == 0 {
			writer.Record(history.ClockProbe{Sent: now, Time: now + 900, PeerHost: "reference", PeerUnixMicro: int64(now) + random.Int64N(900)})
			writer.Record(history.ResourceSample{Time: now, Node: node, PID: 1, CPUSeconds: float64(index) + float64(random.IntN(100))/100, ResidentBytes: random.Int64N(1e8), Goroutines: 200, FileDescriptors: 60})
			writer.Record(history.LightBytes{Time: now, Node: node, PID: 1, DownloadBytes: random.Int64N(1e8), UploadBytes: random.Int64N(1e7), StoredBytes: random.Int64N(1e7), StoredRecords: int64(index * len(lights))})
		}
		var verdicts []history.Verdict
		for _, light := range lights {
			verdicts = append(verdicts,
				history.Verdict{Time: block.Scheduled + history.Time(200e3+random.IntN(100e3)), Light: light, Reason: "waiting for samples"},
				history.Verdict{Time: block.Scheduled + history.Time(600e3+random.IntN(500e3)), Light: light, Status: history.StatusAvailable})
		}
		slices.SortFunc(verdicts, func(a, b history.Verdict) int { return cmp.Compare(a.Time, b.Time) })
		for _, verdict := range verdicts {
			for ; nextFlush < verdict.Time; nextFlush = nextFlush.Add(history.DefaultFlushInterval) {
				err = writer.Flush()
			}
			verdict.Height, verdict.Header = block.Height, block.Header
			writer.RecordVerdict(verdict)
		}
	}
	return cmp.Or(err, writer.Close())
}
