package blockcache

import (
	"bytes"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/protocol/budget"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service"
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

// newTestRuntime returns the parts of a Runtime that a Cache uses, with the default limits.
func newTestRuntime(role roster.Role) *service.Runtime {
	network := &roster.Network{
		MaxBlockSize: roster.DefaultMaxBlockSize, Retention: time.Hour, MinBlockInterval: roster.DefaultMinBlockInterval,
		BurstBlockCount: roster.DefaultBurstBlockCount, MaxBytesPerSecond: roster.DefaultMaxBytesPerSecond, BurstSize: roster.DefaultBurstSize,
	}
	return &service.Runtime{Config: service.Config{Network: network}, Self: roster.NodeID{Role: role}, Budgets: budget.NewAccounts(budget.Derive(network, role))}
}

func insertHeader(cache *Cache, verified header.Header, isHistorical bool) {
	cache.insertBlock(&Block{Header: verified, Hash: verified.Hash(), IsHistorical: isHistorical, userCount: 1}) // It has no square to release.
}

func requireHeights(t *testing.T, cache *Cache, ranges ...[2]uint64) {
	t.Helper()
	var heights, expected []uint64
	for _, block := range cache.blocks {
		heights = append(heights, block.Header.Height)
	}
	for _, bounds := range ranges {
		for height := bounds[0]; height <= bounds[1]; height++ {
			expected = append(expected, height)
		}
	}
	if slices.Sort(heights); !slices.Equal(heights, expected) {
		t.Fatalf("cached heights are %v, expected %v", heights, expected)
	}
}

func TestFullCacheReadsEachRecordAtMostOnce(t *testing.T) {
	const capacity = 640 << 20 / (16 << 10)
	for _, isCertified := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			records := &fakeLedger{isCertified: func(header.Hash) bool { return isCertified }}
			cache := New(newTestRuntime(roster.RoleStorage), records)
			for height := range uint64(2 * capacity) {
				cache.ReclaimBuffers(height)
				insertHeader(cache, header.Header{Height: height, Commitment: square.Commitment{BlockLength: 1}}, false)
			}
			if len(cache.blocks) != capacity || records.readCount > 2*capacity {
				t.Errorf("%d blocks are cached after %d reads, expected %d after at most %d", len(cache.blocks), records.readCount, capacity, 2*capacity)
			}
		})
	}
}

func TestUncertifiedAndHistoricalBlocksDoNotEvictACertifiedBlock(t *testing.T) {
	cache := New(newTestRuntime(roster.RoleStorage), &fakeLedger{isCertified: func(hash header.Hash) bool { return hash == newLargestHeader(1).Hash() }})
	for height := uint64(1); height <= 34; height++ {
		insertHeader(cache, newLargestHeader(height), height > 24)
	}
	requireHeights(t, cache, [2]uint64{1, 1}, [2]uint64{6, 24}, [2]uint64{34, 34})
}

func TestFullCacheKeepsTheBlocksInFlightAndTwoThirdsForCertifiedOnes(t *testing.T) {
	certified := map[header.Hash]bool{}
	cache := New(newTestRuntime(roster.RoleRelay), &fakeLedger{isCertified: func(hash header.Hash) bool { return certified[hash] }})
	for height := uint64(1); height <= 40; height++ {
		insertHeader(cache, newLargestHeader(height), false)
		certified[newLargestHeader(height-min(height, 5)).Hash()] = true
	}
	requireHeights(t, cache, [2]uint64{21, 40})
	for height := uint64(41); height <= 80; height++ {
		insertHeader(cache, newLargestHeader(height), false)
	}
	requireHeights(t, cache, [2]uint64{22, 35}, [2]uint64{75, 80})
}

func TestEpochsShareTheCachesBudgetAndFollowItsCeiling(t *testing.T) {
	var process budget.Process
	openCache := func(epoch uint32) (*Cache, *budget.Accounts) {
		runtime := newTestRuntime(roster.RoleStorage)
		runtime.Budgets = process.OpenAccounts(epoch, budget.Derive(runtime.Network, roster.RoleStorage))
		return New(runtime, &fakeLedger{isCertified: func(header.Hash) bool { return true }}), runtime.Budgets
	}
	ended, _ := openCache(1)
	next, nextBudgets := openCache(2)
	for height := uint64(1); height <= 20; height++ {
		insertHeader(ended, newLargestHeader(height), false)
	}
	for height := uint64(21); height <= 23; height++ {
		insertHeader(next, newLargestHeader(height), false)
	}
	requireHeights(t, next, [2]uint64{21, 23})
	process.SetActive(nextBudgets)
	ended.ExpireBlocks(time.Now())
	for height := uint64(24); height <= 40; height++ {
		insertHeader(next, newLargestHeader(height), false)
	}
	requireHeights(t, ended, [2]uint64{11, 20})
	requireHeights(t, next, [2]uint64{31, 40})
	ended.ExpireBlocks(time.Now().Add(2 * budget.BlockLifetime))
	for height := uint64(41); height <= 50; height++ {
		insertHeader(next, newLargestHeader(height), false)
	}
	process.SetCacheCeiling(15 * square.MaxBlockLength)
	next.ExpireBlocks(time.Now())
	requireHeights(t, next, [2]uint64{36, 50})
}

func TestParityRowsStayWithinTheirBudget(t *testing.T) {
	runtime := newTestRuntime(roster.RoleRelay)
	runtime.Budgets = budget.NewAccounts(budget.Sizes{budget.ParityRows: 2 * 16 << 10})
	cache := New(runtime, nil)
	blocks := []*Block{addUniformBlock(t, cache, 0), addUniformBlock(t, cache, 1), addUniformBlock(t, cache, 2)}
	for _, index := range []int{0, 1, 0, 2} {
		recent, _ := cache.GetRecentBlock(blocks[index].Hash, 1)
		geometry := blocks[index].Header.Commitment.Geometry()
		requireNoError(t, recent.LoadRow(square.NewRowSampler(geometry), geometry.K))
	}
	if blocks[0].parity == nil || blocks[1].parity != nil || blocks[2].parity == nil {
		t.Error("expected parity rows for only the two most recently sampled blocks")
	}
	cache.ExpireBlocks(time.Now().Add(2 * samplingLifetime))
	if usedSize := cache.sampled.parityAccount.GetUsedSize(); usedSize != 0 || blocks[2].parity != nil {
		t.Errorf("%d bytes of parity rows are kept after samplingLifetime, expected 0", usedSize)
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
		cache := New(newTestRuntime(role), nil)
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
	cache := New(newTestRuntime(roster.RoleRelay), nil)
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
	if slices.ContainsFunc(slices.Collect(maps.Values(cache.blocks)), func(block *Block) bool { return block.extended != nil }) {
		t.Error("a square is kept after samplingLifetime")
	}
}

func TestLookupDoesNotWaitForABlockInUse(t *testing.T) {
	cache := New(newTestRuntime(roster.RoleRelay), nil)
	sampled := addUniformBlock(t, cache, 1)
	sampled.mutex.Lock() // as while its square is restored for samples
	defer sampled.mutex.Unlock()
	if cache.GetBlock(sampled.Hash) != sampled || cache.GetBlock(header.Hash{}) != nil {
		t.Error("expected to find only the sampled block")
	}
}

func TestExpiredBlockIsUnreadableOnceItsBufferIsReused(t *testing.T) {
	cache := New(newTestRuntime(roster.RoleStorage), nil)
	expired := addUniformBlock(t, cache, 1)
	address := &expired.extended.Block()[0]
	cache.ExpireBlocks(time.Now().Add(2 * budget.BlockLifetime))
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
		cache := New(newTestRuntime(role), records)
		var height uint64
		test(t, cache, func() {
			height++
			cache.ReclaimBuffers(height)
			insertHeader(cache, header.Header{Height: height, Commitment: square.Commitment{BlockLength: blockLength}}, false)
		})
	})
}
