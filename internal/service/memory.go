package service

import (
	"os"
	"runtime/debug"
	"sync"

	"github.com/baltra/dasnet/internal/hugepage"
)

const (
	// gcPercent replaces the default of GOGC. A server's heap is mostly cached
	// blocks, which cost nothing to scan but would double the resident set.
	gcPercent = 25
	// ballastSize keeps collections of a small heap 8 MiB of allocation apart.
	// The ballast is never written, so it is not resident.
	ballastSize = 32 << 20

	expectedHeapSize = 512 << 20
)

// configureGarbageCollector retains its result, the ballast, until the process exits.
var configureGarbageCollector = sync.OnceValue(func() []byte {
	if os.Getenv("GOGC") != "" {
		return nil
	}
	debug.SetGCPercent(gcPercent)
	ballast := make([]byte, ballastSize)
	hugepage.AdviseHeap(expectedHeapSize)
	return ballast
})
