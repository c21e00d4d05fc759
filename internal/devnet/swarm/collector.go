package swarm

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/bufferpool"
	"github.com/baltra/dasnet/internal/base/parallel"
	"github.com/baltra/dasnet/internal/base/timing"
)

const (
	heapCheckInterval = 100 * time.Millisecond
	// maxCollectionDelay bounds the garbage of a swarm that is never idle.
	maxCollectionDelay = 4 * time.Second
	// minHeapGoal is the runtime's own minimum at GOGC=100.
	minHeapGoal = 4 << 20
	// reservedSizePerNode covers a node's heap at GOGC=200, and the garbage of a failover or a catch-up.
	reservedSizePerNode, reservedChunkSize = 448 << 10, 4 << 20
)

// heapState is one reading of the runtime's metrics. Sizes are in bytes.
type heapState struct {
	// liveSize and rootSize, which counts stacks and globals, are those of the last collection.
	objectSize, liveSize, rootSize uint64
	// isIdle means that no more goroutines wait for a thread than there are threads.
	isIdle bool
}

// collectionSchedule postpones each collection that GOGC calls for until the swarm is idle. It reads no clock.
type collectionSchedule struct {
	gcPercent uint64
	// dueAt is when the heap reached its goal, or zero.
	dueAt time.Time
}

func (s *collectionSchedule) shouldCollect(now time.Time, heap heapState) bool {
	if heap.objectSize < max(heap.liveSize+(heap.liveSize+heap.rootSize)*s.gcPercent/100, minHeapGoal*s.gcPercent/100) {
		s.dueAt = time.Time{}
		return false
	}
	if s.dueAt.IsZero() {
		s.dueAt = now
	}
	if !heap.isIdle && now.Sub(s.dueAt) < maxCollectionDelay {
		return false
	}
	s.dueAt = time.Time{}
	return true
}

// collectBetweenBursts starts the process's garbage collections until ctx ends. If one ends while hundreds of nodes are runnable,
// the runtime blocks them and resumes them in series, which separate wallets never do. See journal/mass-arrival.md.
func collectBetweenBursts(ctx context.Context, reservedSize int) error {
	gcPercent := debug.SetGCPercent(-1)
	defer debug.SetGCPercent(gcPercent)
	if gcPercent < 0 {
		return nil
	}
	var limiter sync.WaitGroup
	defer limiter.Wait()
	limiter.Go(func() { limitPostponedGarbage(ctx, gcPercent, reservedSize) })
	schedule := collectionSchedule{gcPercent: uint64(gcPercent)}
	for timing.Sleep(ctx, heapCheckInterval) {
		if schedule.shouldCollect(time.Now(), readHeapState()) {
			runtime.GC()
		}
	}
	return nil
}

// limitPostponedGarbage restores the runtime's own schedule for the rest of a burst in which the heap exceeds reservedSize, such as a recovery.
// Only that schedule makes allocating nodes assist, so runtime.GC may not return before the burst ends.
func limitPostponedGarbage(ctx context.Context, gcPercent, reservedSize int) {
	currentPercent := -1
	for timing.Sleep(ctx, heapCheckInterval) {
		percent := currentPercent
		if heap := readHeapState(); heap.objectSize > uint64(reservedSize) {
			percent = gcPercent
		} else if heap.isIdle {
			percent = -1
		}
		if percent != currentPercent {
			debug.SetGCPercent(percent)
			currentPercent = percent
		}
	}
}

// reserveHeap makes size bytes of the heap resident and free, so that postponed garbage needs no new pages.
// On a virtual machine, their first writes have stalled a swarm for seconds.
func reserveHeap(size int) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	parallel.RunTasks(size/reservedChunkSize, func(int) { bufferpool.AllocateResident(reservedChunkSize) })
	runtime.GC()
}

func readHeapState() heapState {
	samples := []metrics.Sample{
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"},
		{Name: "/gc/scan/globals:bytes"}, {Name: "/sched/goroutines/runnable:goroutines"},
	}
	metrics.Read(samples)
	get := func(index int) uint64 { return samples[index].Value.Uint64() }
	return heapState{objectSize: get(0), liveSize: get(1), rootSize: get(2) + get(3), isIdle: get(4) <= uint64(runtime.GOMAXPROCS(0))}
}
