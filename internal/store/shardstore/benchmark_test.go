package shardstore

import (
	"fmt"
	"sync"
	"testing"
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
