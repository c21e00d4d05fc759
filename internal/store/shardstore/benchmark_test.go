package shardstore

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"
)

// BenchmarkPutSquare measures how long storeCount nodes that share one disk
// take to store two shards of an 8 MiB block durably.
func BenchmarkPutSquare(b *testing.B) {
	for _, storeCount := range []int{1, 200} {
		b.Run(fmt.Sprintf("stores=%d", storeCount), func(b *testing.B) {
			fixtures := []fixture{newFixture(b, 8<<20, Options{Sync: true})}
			for len(fixtures) < storeCount {
				store, err := Open(b.TempDir(), Options{Sync: true})
				requireNoError(b, err)
				fixtures = append(fixtures, fixture{Store: store, t: b, extended: fixtures[0].extended})
			}
			for height := uint64(2); b.Loop(); height++ {
				var writers sync.WaitGroup
				for _, f := range fixtures {
					writers.Go(func() { f.putHeight(height) })
				}
				writers.Wait()
			}
		})
	}
}

// BenchmarkLargeBlock compares the durable write of two shards of a 32 MiB block with that of the same bytes to a file that exists.
func BenchmarkLargeBlock(b *testing.B) {
	f := newFixture(b, 32<<20, Options{Sync: true})
	data := slices.Concat(f.extended.Shard(3), f.extended.Shard(20))
	file, err := os.Create(filepath.Join(b.TempDir(), "reference"))
	requireNoError(b, err)
	defer file.Close()
	var storeDuration, referenceDuration time.Duration
	for height := uint64(2); b.Loop(); height++ {
		startTime := time.Now()
		f.putHeight(height)
		storeDuration += time.Since(startTime)
		startTime = time.Now()
		_, err := file.WriteAt(data, 0)
		requireNoError(b, errors.Join(err, file.Sync()))
		referenceDuration += time.Since(startTime)
	}
	b.ReportMetric(storeDuration.Seconds()*1000/float64(b.N), "ms/store")
	b.ReportMetric(referenceDuration.Seconds()*1000/float64(b.N), "ms/overwrite")
}

// BenchmarkWeek measures the passes over a store with a file for every 2 s of a week. Run it with -benchtime 1x.
func BenchmarkWeek(b *testing.B) {
	const fileCount = 302_400
	f := newFixture(b, 1, Options{})
	for height := uint64(2); height <= fileCount; height++ {
		f.putHeight(height)
	}
	reportDuration := func(unit string, run func()) {
		startTime := time.Now()
		run()
		b.ReportMetric(time.Since(startTime).Seconds()*1000, unit)
	}
	for b.Loop() {
		var err error
		reportDuration("ms/open", func() { f.Store, err = Open(f.directory, Options{Retention: time.Hour}) })
		requireNoError(b, err)
		reportDuration("ms/first-pruning", f.PruneExpired)
		reportDuration("ms/pruning", f.PruneExpired)
		reportDuration("ms/scan", func() {
			for key := range f.ListKeys() {
				f.FindMissingShards(key, []int{20})
			}
		})
	}
}

func BenchmarkAppendSample(b *testing.B) {
	f := newFixture(b, 8<<20, Options{})
	var sample []byte
	for cellIndex := 0; b.Loop(); cellIndex += 517 {
		var err error
		sample, err = f.appendSample(sample[:0], 20, cellIndex%f.extended.Geometry().CellsPerShard())
		requireNoError(b, err)
	}
}

func BenchmarkFindMissingShards(b *testing.B) {
	f := newFixture(b, 8<<20, Options{})
	for b.Loop() {
		f.FindMissingShards(NewKey(f.header), []int{20})
	}
}
