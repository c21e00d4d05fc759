package shardstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/square"
)

// fixture is a store that holds shards 3 and 20 of one block at height 1.
type fixture struct {
	*Store
	t        testing.TB
	header   header.Header
	extended *square.Square
}

func (f fixture) appendSample(dst []byte, shardIndex, cellIndex int) ([]byte, error) {
	sampler := square.NewRowSampler(f.extended.Geometry())
	defer sampler.Release()
	rowIndex, column := f.extended.Geometry().LocateCell(shardIndex, cellIndex)
	if err := f.LoadRow(sampler, f.header, rowIndex); err != nil {
		return dst, err
	}
	return sampler.AppendSample(dst, column), nil
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newFixture(t testing.TB, blockLength int, options Options) fixture {
	t.Helper()
	block := make([]byte, blockLength)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(block)
	extended, err := square.Extend(block)
	requireNoError(t, err)
	store, err := Open(t.TempDir(), options)
	requireNoError(t, err)
	f := fixture{Store: store, t: t, extended: extended}
	f.header = f.putHeight(1)
	return f
}

func (f fixture) putHeight(height uint64) header.Header {
	f.t.Helper()
	blockHeader := header.Header{Height: height, Commitment: f.extended.Commitment()}
	if err := f.PutSquare(blockHeader, f.extended, []int{3, 20}); err != nil {
		f.t.Error(err)
	}
	return blockHeader
}

func (f fixture) editFile(edit func([]byte) []byte) {
	f.t.Helper()
	path := f.getFilePath(NewKey(f.header))
	data, err := os.ReadFile(path)
	requireNoError(f.t, err)
	requireNoError(f.t, os.WriteFile(path, edit(data), 0o600))
}

func (f fixture) expectShards(shardIndices ...int) {
	f.t.Helper()
	for _, shardIndex := range shardIndices {
		roots, shard, err := f.ReadShard(f.header, shardIndex)
		requireNoError(f.t, err)
		requireNoError(f.t, roots.Verify(f.header.Commitment))
		if !bytes.Equal(shard, f.extended.AppendShard(nil, shardIndex)) {
			f.t.Errorf("shard %d differs from the square", shardIndex)
		}
	}
}

func TestStoreServesShardsAndSamples(t *testing.T) {
	for _, blockLength := range []int{1, 100_001, 8 << 20} {
		f := newFixture(t, blockLength, Options{Sync: true})
		f.expectShards(3, 20)
		cellCount := f.extended.Geometry().CellsPerShard()
		for _, cellIndex := range []int{0, cellCount / 2, cellCount - 1} {
			sample, err := f.appendSample([]byte{9}, 20, cellIndex)
			if err != nil || !bytes.Equal(sample, f.extended.AppendSample([]byte{9}, 20, cellIndex)) {
				t.Errorf("blockLength %d: sample %d differs from the square, error %v", blockLength, cellIndex, err)
			}
		}
		if size, err := f.VerifyFile(NewKey(f.header)); err != nil || size > 11<<20/10 {
			t.Errorf("blockLength %d: file of %d bytes, error %v; expected at most 1.1 MiB", blockLength, size, err)
		}
	}
}

func TestStoreRefusesInvalidArguments(t *testing.T) {
	f := newFixture(t, 1000, Options{})
	for _, shardIndex := range []int{-1, 4, square.ShardCount + 3} {
		if _, _, err := f.ReadShard(f.header, shardIndex); !errors.Is(err, ErrNotFound) || len(f.FindMissingShards(NewKey(f.header), []int{shardIndex})) == 0 {
			t.Errorf("shard %d: error %v, expected ErrNotFound", shardIndex, err)
		}
	}
	for _, cellIndex := range []int{-1, square.ShardCount * f.extended.Geometry().CellsPerShard()} {
		if _, err := f.appendSample(nil, 0, cellIndex); err == nil || errors.Is(err, ErrCorrupt) {
			t.Errorf("cell %d: error %v, expected a range error", cellIndex, err)
		}
	}
	if f.PutShard(f.header, f.extended.RootList(), 3, []byte{1}) == nil || f.PutSquare(f.header, f.extended, []int{32}) == nil {
		t.Error("invalid Put succeeded")
	}
	f.expectShards(3, 20)
}

func TestConcurrentPutsKeepEveryShard(t *testing.T) {
	f := newFixture(t, 50_000, Options{})
	var writers sync.WaitGroup
	var shardIndices []int
	for shardIndex := range square.ShardCount {
		shardIndices = append(shardIndices, shardIndex)
		writers.Go(func() {
			putErr := f.PutShard(f.header, f.extended.RootList(), shardIndex, f.extended.AppendShard(nil, shardIndex))
			if _, readErr := f.appendSample(nil, 3, 0); putErr != nil || readErr != nil {
				t.Error(putErr, readErr)
			}
		})
	}
	writers.Wait()
	f.expectShards(shardIndices...)
}

func TestEveryFlippedOrTruncatedRegionIsDetectedAndRepairable(t *testing.T) {
	reportCount := 0
	f := newFixture(t, 1000, Options{OnCorrupt: func(Key, error) { reportCount++ }})
	key, shardSize := NewKey(f.header), f.extended.Geometry().ShardSize()
	fileSize, err := f.VerifyFile(key)
	requireNoError(t, err)
	for offset := 0; offset < fileSize; offset += 61 {
		for _, edit := range []func([]byte) []byte{
			func(data []byte) []byte { data[offset] ^= 1; return data },
			func(data []byte) []byte { return data[:offset] },
		} {
			reportCount = 0
			f.editFile(edit)
			if _, err := f.VerifyFile(key); !errors.Is(err, ErrCorrupt) || reportCount != 1 {
				t.Fatalf("offset %d: error %v and %d reports, expected ErrCorrupt and 1", offset, err, reportCount)
			}
			missing := f.FindMissingShards(key, []int{3, 20})
			if offset >= fileSize-shardSize && !slices.Equal(missing, []int{20}) {
				t.Fatalf("offset %d: missing shards %v, expected only 20", offset, missing)
			}
			requireNoError(t, f.PutSquare(f.header, f.extended, missing))
			f.expectShards(3, 20)
		}
	}
}

func TestCorruptRowIsNeverServedAsSample(t *testing.T) {
	f := newFixture(t, 1000, Options{})
	f.editFile(func(data []byte) []byte { data[len(data)-1] ^= 1; return data })
	sample, err := f.appendSample(nil, 20, f.extended.Geometry().CellsPerShard()-1)
	if !errors.Is(err, ErrCorrupt) || sample != nil || len(f.FindMissingShards(NewKey(f.header), []int{20})) == 0 {
		t.Errorf("sample of %d bytes, error %v; expected ErrCorrupt and the shard discarded", len(sample), err)
	}
}

func TestFileOfNewerVersionIsRefusedButKept(t *testing.T) {
	f := newFixture(t, 1000, Options{})
	f.editFile(func(data []byte) []byte {
		data[len(fileMagic)]++
		binary.BigEndian.PutUint32(data[metadataSize-4:], computeChecksum(data[:metadataSize-4]))
		return data
	})
	for range 2 {
		if _, err := f.ReadRootList(f.header); !errors.Is(err, errUnsupportedVersion) {
			t.Fatalf("error %v, expected an unsupported version", err)
		}
	}
}

func TestPruningFollowsWriteTimeNotHeight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1000, Options{Retention: time.Hour})
		f.putHeight(1 << 50)
		expectHeights := func(elapsed time.Duration, expected ...uint64) {
			t.Helper()
			time.Sleep(elapsed)
			f.PruneExpired()
			var heights []uint64
			for key := range f.ListKeys() {
				heights = append(heights, key.Height)
			}
			if !slices.Equal(heights, expected) {
				t.Fatalf("heights %v, expected %v", heights, expected)
			}
		}
		expectHeights(59*time.Minute, 1<<50, 1)
		f.putHeight(2)
		expectHeights(2*time.Minute, 2)
		expectHeights(time.Hour)
		buckets, err := f.listBuckets()
		requireNoError(t, err)
		if bucketCount := len(buckets) + len(f.earliestWrites); bucketCount != 0 {
			t.Errorf("%d buckets remain on disk or in memory", bucketCount)
		}
	})
}

func TestStartWithClockAheadPrunesNothing(t *testing.T) {
	f := newFixture(t, 1000, Options{Retention: time.Hour})
	readWrongClock := func() time.Time { return time.Now().Add(2 * time.Hour) }
	restarted, err := Open(f.directory, Options{Retention: time.Hour, Now: readWrongClock})
	requireNoError(t, err)
	restarted.PruneExpired()
	f.expectShards(3, 20)
}

func TestReadErrorIsNeitherAbsenceNorCorruption(t *testing.T) {
	f := newFixture(t, 1000, Options{OnCorrupt: func(_ Key, err error) { t.Errorf("data was discarded: %v", err) }})
	path := f.getFilePath(NewKey(f.header))
	requireNoError(t, os.Rename(path, path+".saved"))
	requireNoError(t, os.Mkdir(path, 0o700)) // A directory opens, and every read of it fails.
	if _, _, err := f.ReadShard(f.header, 3); !errors.Is(err, ErrUnreadable) || IsAbsent(err) {
		t.Errorf("ReadShard returned %v, expected %v", err, ErrUnreadable)
	}
	if _, err := f.ListMissingShards(NewKey(f.header), []int{3}); !errors.Is(err, ErrUnreadable) {
		t.Errorf("ListMissingShards returned %v, expected %v", err, ErrUnreadable)
	}
	requireNoError(t, errors.Join(os.Remove(path), os.Rename(path+".saved", path)))
	f.expectShards(3, 20)
}

func FuzzDecodeMetadata(f *testing.F) {
	f.Add((&metadata{header: header.Header{Height: 1, Commitment: square.Commitment{BlockLength: 1}}}).encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		var sector [metadataSize]byte
		copy(sector[:], data)
		binary.BigEndian.PutUint32(sector[metadataSize-4:], computeChecksum(sector[:metadataSize-4]))
		if decoded, err := decodeMetadata(&sector); err == nil {
			if again, err := decodeMetadata((*[metadataSize]byte)(decoded.encode())); err != nil || *again != *decoded {
				t.Errorf("metadata does not round-trip, error %v", err)
			}
		}
	})
}
