package dispersal

import (
	"bytes"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
)

func TestUncertifiedAndHistoricalBlocksDoNotEvictACertifiedBlock(t *testing.T) {
	c := newOfflineCluster(t, 6)
	records, err := ledger.Open(t.TempDir(), ledger.Options{Retention: time.Hour})
	requireNoError(t, err)
	defer records.Close()
	_, _, err = records.Merge(ledger.Record{Header: c.signHeader(1, 0), Certificate: header.Certificate{1}}, nil)
	requireNoError(t, err)

	cache := newBlockCache(roster.RoleStorage, records, blockCacheLifetime)
	for height := uint64(1); height <= 34; height++ {
		largest := c.signHeader(height, 0)
		cache.addBlock(&cachedBlock{header: largest, hash: largest.Hash(), isHistorical: height > 24})
	}
	var heights []uint64
	for _, block := range cache.blocks {
		heights = append(heights, block.header.Height)
	}
	if expected := []uint64{1, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 34}; !slices.Equal(heights, expected) {
		t.Errorf("cached heights are %v, expected %v", heights, expected)
	}
}

// addUniformBlock caches a block of 4,096 bytes of value, at height value.
func addUniformBlock(t *testing.T, cache *blockCache, value byte) *cachedBlock {
	t.Helper()
	extended, err := square.Extend(bytes.Repeat([]byte{value}, 4096))
	requireNoError(t, err)
	block := newCachedBlock(header.Header{Height: uint64(value), Commitment: extended.Commitment()}, extended, false)
	cache.addBlock(block)
	cache.retainSquare(block)
	return block
}

func TestNextHeightReclaimsASquareButNotItsBlock(t *testing.T) {
	for _, role := range []roster.Role{roster.RoleStorage, roster.RoleRelay} {
		cache := newBlockCache(role, nil, blockCacheLifetime)
		block := addUniformBlock(t, cache, 1)
		if cache.reclaimBuffers(1); block.extended == nil {
			t.Errorf("%v: a download at the same height released the square", role)
		}
		if cache.reclaimBuffers(2); block.extended != nil {
			t.Errorf("%v: a download at the next height did not release the square", role)
		}
		addUniformBlock(t, cache, 2)
		if !bytes.Equal(block.data, bytes.Repeat([]byte{1}, 4096)) {
			t.Errorf("%v: the next square overwrote a cached block", role)
		}
	}
}

func TestOnlyTheFirstSampledSquaresOutliveTheNextHeight(t *testing.T) {
	replica := &Replica{cache: newBlockCache(roster.RoleRelay, nil, blockCacheLifetime)}
	for value := range byte(maxSampledCount + 1) {
		block := addUniformBlock(t, replica.cache, value)
		for range 2 {
			replica.GetRecentBlock(block.hash, 1000)
		}
		replica.cache.reclaimBuffers(block.header.Height + 1)
		if isKept := block.extended != nil; isKept != (value < maxSampledCount) {
			t.Errorf("square %d is kept: %t", value, isKept)
		}
	}
	replica.cache.expireBlocks(time.Now().Add(2 * samplingLifetime))
	if slices.ContainsFunc(replica.cache.blocks, func(block *cachedBlock) bool { return block.extended != nil }) {
		t.Error("a square is kept after samplingLifetime")
	}
}

func TestExpiredBlockIsUnreadableOnceItsBufferIsReused(t *testing.T) {
	cache := newBlockCache(roster.RoleStorage, nil, blockCacheLifetime)
	expired := addUniformBlock(t, cache, 1)
	address := &expired.extended.Block()[0]
	cache.expireBlocks(time.Now().Add(2 * blockCacheLifetime))
	if next := addUniformBlock(t, cache, 2); &next.extended.Block()[0] != address {
		t.Error("the expired block's buffer does not hold the next block")
	}
	if _, err := expired.appendSystematicRows(nil, 0, 1); err == nil {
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
			runCacheTest(t, role, blockLength, func(t *testing.T, cache *blockCache, addBlock func()) {
				bucket := newTokenBucket(roster.DefaultMaxBytesPerSecond, roster.DefaultBurstSize)
				var addedTimes []time.Time
				for start := time.Now(); time.Since(start) < 3*time.Minute; time.Sleep(100 * time.Millisecond) {
					for bucket.AllowN(time.Now(), blockLength) {
						addBlock()
						addedTimes = append(addedTimes, time.Now())
					}
					addedTimes = slices.DeleteFunc(addedTimes, func(added time.Time) bool { return time.Since(added) > time.Minute })
					if cache.expireBlocks(time.Now()); len(cache.blocks) != len(addedTimes) {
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
		runCacheTest(t, role, 16<<20+1, func(t *testing.T, cache *blockCache, addBlock func()) {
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
func runCacheTest(t *testing.T, role roster.Role, blockLength int, test func(t *testing.T, cache *blockCache, addBlock func())) {
	synctest.Test(t, func(t *testing.T) {
		records, err := ledger.Open(t.TempDir(), ledger.Options{Retention: time.Hour})
		requireNoError(t, err)
		defer records.Close()
		cache := newBlockCache(role, records, time.Hour)
		var height uint64
		test(t, cache, func() {
			height++
			cache.reclaimBuffers(height)
			verified := header.Header{Height: height, Commitment: square.Commitment{BlockLength: blockLength}}
			cache.addBlock(&cachedBlock{header: verified, hash: verified.Hash(), userCount: 1}) // It has no square to release.
		})
	})
}
