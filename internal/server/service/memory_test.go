package service

import (
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/budget"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

var garbage []byte

// A loaded machine starts a collection at 70% of the way to the heap goal, so the garbage must be less than that.
func TestRelaySettingsCauseNoCollectionsBelowTheMemoryLimit(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(340 << 20))
	t.Setenv("GOGC", "")
	t.Setenv("GOMEMLIMIT", "340MiB")
	startMemoryLimiter(roster.RoleRelay, new(budget.Process)).isStopped.Store(true)
	defer runtime.KeepAlive(make([]byte, 200<<20))
	runtime.GC()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	if expectedGoal := before.HeapAlloc + 96<<20; before.NextGC < expectedGoal {
		t.Errorf("the heap goal is %d bytes with %d live bytes, expected at least %d", before.NextGC, before.HeapAlloc, expectedGoal)
	}
	for range 1024 {
		garbage = make([]byte, 64<<10)
	}
	runtime.ReadMemStats(&after)
	if count := after.NumGC - before.NumGC; count > 0 {
		t.Errorf("1024 allocations of %d bytes caused %d collections, expected 0", len(garbage), count)
	}
}

func TestCacheGivesWayToTheRestOfTheHeapAndTheLimitFollowsALargerOne(t *testing.T) {
	const cacheSize, limit = 640 << 20, budget.RuntimeLimit
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	limiter := &memoryLimiter{budgets: new(budget.Process), limit: limit}
	cache := limiter.budgets.OpenAccounts(1, budget.Sizes{budget.RecentBlocks: cacheSize}).Get(budget.RecentBlocks)
	cache.SetUsedSize(cacheSize)
	for _, test := range []struct{ requiredSize, cacheLimit, runtimeLimit int64 }{
		{limit + 100<<20, cacheSize - 100<<20, limit + 100<<20},
		{2 * limit, cacheSize / 2, 2 * limit},
		{limit / 2, cacheSize, limit},
	} {
		limiter.applyLimit(test.requiredSize)
		if cacheLimit, runtimeLimit := int64(cache.GetLimit()), debug.SetMemoryLimit(-1); cacheLimit != test.cacheLimit || runtimeLimit != test.runtimeLimit {
			t.Errorf("the limits of the cache and the runtime are %d and %d, expected %+v", cacheLimit, runtimeLimit, test)
		}
	}
}

func TestLimiterFollowsTheLiveHeapAfterCollections(t *testing.T) {
	const cacheSize = 64 << 20
	runtime.GC()
	limiter := &memoryLimiter{budgets: new(budget.Process), limit: readRequiredMemory() + cacheSize, isLimitFixed: true}
	defer limiter.isStopped.Store(true)
	cache := limiter.budgets.OpenAccounts(1, budget.Sizes{budget.RecentBlocks: cacheSize}).Get(budget.RecentBlocks)
	limiter.handleCollection()
	collectUntil := func(description string, condition func() bool) {
		for deadline := time.Now().Add(time.Minute); !condition(); runtime.GC() {
			if time.Now().After(deadline) {
				t.Fatalf("the cache's limit is %d, expected that it %s", cache.GetLimit(), description)
			}
		}
	}
	garbage = make([]byte, 2*cacheSize)
	collectUntil("shrinks", func() bool { return cache.GetLimit() == cacheSize/2 })
	garbage = nil
	collectUntil("grows", func() bool { return cache.GetLimit() > cacheSize/4*3 })
}
