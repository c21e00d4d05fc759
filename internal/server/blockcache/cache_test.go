package blockcache

import (
	"bytes"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
)

// fakeLedger counts its reads.
type fakeLedger struct {
	isCertified func(header.Hash) bool
	readCount   int
}

func (l *fakeLedger) Get(hash header.Hash) (record ledger.Record, found bool) {
	if l.readCount++; l.isCertified(hash) {
		record.Certificate = header.Certificate{1}
	}
	return record, true
}

func newLargestHeader(height uint64) header.Header {
	return header.Header{Height: height, Commitment: square.Commitment{BlockLength: square.MaxBlockLength}}
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestFullCacheReadsEachCertifiedRecordOnce(t *testing.T) {
	const blockCount = 2 * maxCachedCount
	records := &fakeLedger{isCertified: func(header.Hash) bool { return true }}
	cache := newCache(roster.RoleStorage, records, Lifetime)
	for height := range uint64(blockCount) {
		verified := header.Header{Height: height, Commitment: square.Commitment{BlockLength: 1}}
		cache.insertBlock(&Block{Header: verified, Hash: verified.Hash()})
	}
	if len(cache.blocks) != maxCachedCount || records.readCount > blockCount {
		t.Errorf("%d blocks are cached after %d reads, expected %d after at most %d", len(cache.blocks), records.readCount, maxCachedCount, blockCount)
	}
}

func TestUncertifiedAndHistoricalBlocksDoNotEvictACertifiedBlock(t *testing.T) {
	cache := newCache(roster.RoleStorage, &fakeLedger{isCertified: func(hash header.Hash) bool { return hash == newLargestHeader(1).Hash() }}, Lifetime)
	for height := uint64(1); height <= 34; height++ {
		largest := newLargestHeader(height)
		cache.insertBlock(&Block{Header: largest, Hash: largest.Hash(), IsHistorical: height > 24})
	}
	var heights []uint64
	for _, block := range cache.blocks {
		heights = append(heights, block.Header.Height)
	}
	if expected := []uint64{1, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 34}; !slices.Equal(heights, expected) {
		t.Errorf("cached heights are %v, expected %v", heights, expected)
	}
}

// addUniformBlock caches a block of 4,096 bytes of value, at height value.
func addUniformBlock(t *testing.T, cache *Cache, value byte) *Block {
	t.Helper()
	extended, err := square.Extend(bytes.Repeat([]byte{value}, 4096))
	requireNoError(t, err)
	block := cache.AddBlock(header.Header{Height: uint64(value), Commitment: extended.Commitment()}, extended, false)
	cache.RetainSquare(block)
	return block
}

func TestNextHeightReclaimsASquareButNotItsBlock(t *testing.T) {
	for _, role := range []roster.Role{roster.RoleStorage, roster.RoleRelay} {
		cache := newCache(role, nil, Lifetime)
		block := addUniformBlock(t, cache, 1)
		if cache.ReclaimBuffers(1); block.extended == nil {
			t.Errorf("%v: a download at the same height released the square", role)
		}
		if cache.ReclaimBuffers(2); block.extended != nil {
			t.Errorf("%v: a download at the next height did not release the square", role)
		}
		addUniformBlock(t, cache, 2)
		if !bytes.Equal(block.data, bytes.Repeat([]byte{1}, 4096)) {
			t.Errorf("%v: the next square overwrote a cached block", role)
		}
	}
}

func TestOnlyTheFirstSampledSquaresOutliveTheNextHeight(t *testing.T) {
	cache := newCache(roster.RoleRelay, nil, Lifetime)
	for value := range byte(maxSampledCount + 1) {
		block := addUniformBlock(t, cache, value)
		for range 2 {
			cache.GetRecentBlock(block.Hash, 1000)
		}
		cache.ReclaimBuffers(block.Header.Height + 1)
		if isKept := block.extended != nil; isKept != (value < maxSampledCount) {
			t.Errorf("square %d is kept: %t", value, isKept)
		}
	}
	cache.ExpireBlocks(time.Now().Add(2 * samplingLifetime))
	if slices.ContainsFunc(cache.blocks, func(block *Block) bool { return block.extended != nil }) {
		t.Error("a square is kept after samplingLifetime")
	}
}

func TestLookupDoesNotWaitForABlockInUse(t *testing.T) {
	cache := newCache(roster.RoleRelay, nil, Lifetime)
	sampled := addUniformBlock(t, cache, 1)
	sampled.mutex.Lock() // as while its square is restored for samples
	defer sampled.mutex.Unlock()
	if cache.GetBlock(sampled.Hash) != sampled || cache.GetBlock(header.Hash{}) != nil {
		t.Error("expected to find only the sampled block")
	}
}

func TestExpiredBlockIsUnreadableOnceItsBufferIsReused(t *testing.T) {
	cache := newCache(roster.RoleStorage, nil, Lifetime)
	expired := addUniformBlock(t, cache, 1)
	address := &expired.extended.Block()[0]
	cache.ExpireBlocks(time.Now().Add(2 * Lifetime))
	if next := addUniformBlock(t, cache, 2); &next.extended.Block()[0] != address {
		t.Error("the expired block's buffer does not hold the next block")
	}
	if _, err := expired.AppendSystematicRows(nil, 0, 1); err == nil {
		t.Error("an expired block returned rows")
	}
	if _, err := expired.acquireSquare(cache.extensionSlots); err == nil {
		t.Error("an expired block returned a square")
	}
}

func TestServerKeepsEveryBlockForAMinuteAtTheDefaultRateLimit(t *testing.T) {
	// A length just above a power of two has the most padding.
	for _, blockLength := range []int{8 << 20, 8<<20 + 1, 16<<20 + 1, 20<<20 + 1, square.MaxBlockLength} {
		for _, role := range []roster.Role{roster.RoleStorage, roster.RoleRelay} {
			runCacheTest(t, role, blockLength, func(t *testing.T, cache *Cache, addBlock func()) {
				bucket := rate.NewLimiter(roster.DefaultMaxBytesPerSecond, roster.DefaultBurstSize*4/3) // A server admits a third more burst.
				var addedTimes []time.Time
				for start := time.Now(); time.Since(start) < 3*time.Minute; time.Sleep(100 * time.Millisecond) {
					for bucket.AllowN(time.Now(), blockLength) {
						addBlock()
						addedTimes = append(addedTimes, time.Now())
					}
					addedTimes = slices.DeleteFunc(addedTimes, func(added time.Time) bool { return time.Since(added) > time.Minute })
					if cache.ExpireBlocks(time.Now()); len(cache.blocks) != len(addedTimes) {
						t.Fatalf("%v keeps %d blocks of %d bytes after %v, expected the %d of the last minute",
							role, len(cache.blocks), blockLength, time.Since(start), len(addedTimes))
					}
				}
			})
		}
	}
}

func TestCacheStaysWithinItsMemoryBoundAboveTheRateLimit(t *testing.T) {
	const maxBytes, paddedLength = 640 << 20, 20 << 20
	for _, role := range []roster.Role{roster.RoleStorage, roster.RoleRelay} {
		runCacheTest(t, role, 16<<20+1, func(t *testing.T, cache *Cache, addBlock func()) {
			for range 100 {
				addBlock()
			}
			if actual := len(cache.blocks) * paddedLength; actual != maxBytes {
				t.Errorf("%v keeps %d bytes, expected %d", role, actual, maxBytes)
			}
		})
	}
}

// runCacheTest runs test in simulated time. addBlock caches the next height, with blockLength and without data.
func runCacheTest(t *testing.T, role roster.Role, blockLength int, test func(t *testing.T, cache *Cache, addBlock func())) {
	synctest.Test(t, func(t *testing.T) {
		records, err := ledger.Open(t.TempDir(), ledger.Options{Retention: time.Hour})
		requireNoError(t, err)
		defer records.Close()
		cache := newCache(role, records, time.Hour)
		var height uint64
		test(t, cache, func() {
			height++
			cache.ReclaimBuffers(height)
			verified := header.Header{Height: height, Commitment: square.Commitment{BlockLength: blockLength}}
			cache.insertBlock(&Block{Header: verified, Hash: verified.Hash(), userCount: 1}) // It has no square to release.
		})
	})
}
