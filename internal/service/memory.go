package service

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"

	"github.com/baltra/dasnet/internal/hugepage"
)

// A server's heap is mostly cached blocks, which cost nothing to scan but which
// the default GOGC would match with garbage. The allocation between two
// collections is therefore proportional to the memory that they scan.
const (
	headroomPerScannedByte = 2
	minHeadroomBytes       = 6 << 20

	expectedHeapSize = 512 << 20
)

var configureGarbageCollector = sync.OnceFunc(func() {
	if os.Getenv("GOGC") == "" {
		hugepage.AdviseHeap(expectedHeapSize)
		updateGCPercent()
	}
})

// updateGCPercent sets the collector's target now and after every collection.
func updateGCPercent() {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}}
	metrics.Read(samples)
	debug.SetGCPercent(computeGCPercent(samples[0].Value.Uint64(), samples[1].Value.Uint64()))
	runtime.AddCleanup(new(*byte), func(struct{}) { updateGCPercent() }, struct{}{})
}

func computeGCPercent(liveBytes, scannedBytes uint64) int {
	headroomBytes := max(minHeadroomBytes, headroomPerScannedByte*scannedBytes)
	return int(max(1, 100*headroomBytes/max(liveBytes, minHeadroomBytes)))
}
