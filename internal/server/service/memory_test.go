package service

import (
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/roster"
)

var garbage []byte

// A loaded machine starts a collection at 70% of the way to the heap goal, so the garbage must be less than that.
func TestRelaySettingsCauseNoCollectionsBelowTheMemoryLimit(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(340 << 20))
	t.Setenv("GOGC", "")
	configureCollector(roster.RoleRelay)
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
