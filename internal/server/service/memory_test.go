package service

import (
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/roster"
)

var garbage []byte

func TestBallastCausesNoCollectionsBelowTheMemoryLimit(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(gcPercents[roster.RoleRelay]))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(256 << 20))
	defer runtime.KeepAlive(allocateBallast())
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
