package service

import (
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/roster"
)

var garbage []byte

func TestRelaySettingsCauseNoCollectionsBelowTheMemoryLimit(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(256 << 20))
	t.Setenv("GOGC", "")
	configureCollector(roster.RoleRelay)
	defer runtime.KeepAlive(make([]byte, 150<<20))
	runtime.GC()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range 1024 {
		garbage = make([]byte, 64<<10)
	}
	runtime.ReadMemStats(&after)
	if count := after.NumGC - before.NumGC; count > 0 {
		t.Errorf("1024 allocations of %d bytes caused %d collections, expected 0", len(garbage), count)
	}
}
