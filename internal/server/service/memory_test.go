package service

import (
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/roster"
)

func TestRelaySettingsCauseNoCollectionsBelowTheMemoryLimit(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(256 << 20))
	t.Setenv("GOGC", "")
	configureCollector(roster.RoleRelay)
	defer runtime.KeepAlive(make([]byte, 150<<20))
	runtime.GC()
	// The pacer starts a collection anywhere from 70% of the way to the goal, depending on the machine's load.
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	if expectedGoal := stats.HeapAlloc + 72<<20; stats.NextGC < expectedGoal {
		t.Errorf("the heap goal is %d bytes with %d live bytes, expected at least %d", stats.NextGC, stats.HeapAlloc, expectedGoal)
	}
}
