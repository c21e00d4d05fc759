// Package collector sets the garbage collector's target from the memory that it scans. See journal/runtime-tuning.md.
package collector

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"

	"github.com/baltra/dasnet/experiments/runtimetuning/hugepage"
)

// A heap is mostly a server's cached blocks or a swarm's records, which cost nothing
// to scan but which the default GOGC would match with garbage. The allocation between
// two collections is therefore proportional to the memory that they scan.
const (
	headroomPerScannedByte = 3
	minHeadroomBytes       = 24 << 20
	// Between blocks a collection delays nothing, so it starts earlier.
	idleHeadroomPerScannedByte = 2
	minIdleHeadroomBytes       = 3 << 20

	// minHeapBytes is the least size to which the runtime applies the percentage.
	minHeapBytes   = 4 << 20
	serverHeapSize = 512 << 20
)

var (
	configureHeapOnce sync.Once
	// idleHeapGoal is 0 if the collector has its own settings.
	idleHeapGoal atomic.Uint64
)

// ConfigureHeap requests huge pages for expectedSize bytes and, unless GOGC is set,
// controls the collector's targets. Only the first call of a process has an effect.
func ConfigureHeap(expectedSize int) {
	configureHeapOnce.Do(func() {
		hugepage.AdviseHeap(expectedSize)
		if os.Getenv("GOGC") == "" {
			updateGCTargets()
		}
	})
}

// readHeapSizes returns the live and scanned bytes of the last collection, and the bytes in use now.
func readHeapSizes() (liveBytes, scannedBytes, usedBytes uint64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64()
}

// CollectGarbageIfDue may run a collection. Call it when no block is in progress.
func CollectGarbageIfDue() {
	if _, _, usedBytes := readHeapSizes(); idleHeapGoal.Load() > 0 && usedBytes > idleHeapGoal.Load() {
		runtime.GC()
	}
}

// updateGCTargets sets the collector's targets now and after every collection.
func updateGCTargets() {
	liveBytes, scannedBytes, _ := readHeapSizes()
	idleHeapGoal.Store(liveBytes + max(minIdleHeadroomBytes, idleHeadroomPerScannedByte*scannedBytes))
	debug.SetGCPercent(computeGCPercent(liveBytes, scannedBytes))
	runtime.AddCleanup(new(*byte), func(struct{}) { updateGCTargets() }, struct{}{})
}

func computeGCPercent(liveBytes, scannedBytes uint64) int {
	headroomBytes := max(minHeadroomBytes, headroomPerScannedByte*scannedBytes)
	return int(max(1, 100*headroomBytes/max(liveBytes, minHeapBytes)))
}
