package swarm

import (
	"context"
	"math"
	"runtime"
	"runtime/debug"
	"testing"
	"testing/synctest"
	"time"
)

func TestCollectionWaitsForIdlenessUpToMaxDelay(t *testing.T) {
	const liveSize, rootSize, goal = 100 << 20, 50 << 20, 400 << 20
	schedule, start := collectionSchedule{gcPercent: 200}, time.Now()
	for index, step := range []struct {
		elapsed          time.Duration
		objectSize       uint64
		isIdle, expected bool
	}{
		{0, goal - 1, true, false},
		{time.Second, goal, false, false},
		{2 * time.Second, goal, true, true},
		{10 * time.Second, goal, false, false},
		{10*time.Second + maxCollectionDelay - 1, 2 * goal, false, false},
		{10*time.Second + maxCollectionDelay, 2 * goal, false, true},
	} {
		heap := heapState{objectSize: step.objectSize, liveSize: liveSize, rootSize: rootSize, isIdle: step.isIdle}
		if actual := schedule.shouldCollect(start.Add(step.elapsed), heap); actual != step.expected {
			t.Errorf("step %d: shouldCollect returned %v, expected %v", index, actual, step.expected)
		}
	}
}

func TestCollectorFreesGarbageAndRestoresGCPercent(t *testing.T) {
	const gcPercent = 50
	defer debug.SetGCPercent(debug.SetGCPercent(gcPercent))
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go func() { _ = collectBetweenBursts(ctx, math.MaxInt32) }()
		synctest.Wait()
		runtime.GC()
		initial := readHeapState()
		garbageSize := initial.liveSize + initial.rootSize + 8*minHeapGoal
		runtime.KeepAlive(make([]byte, garbageSize))
		if size := readHeapState().objectSize; size < garbageSize {
			t.Errorf("heap has %d bytes before the first check, expected at least the garbage of %d", size, garbageSize)
		}
		time.Sleep(maxCollectionDelay + 2*heapCheckInterval)
		if size := readHeapState().objectSize; size >= garbageSize {
			t.Errorf("heap has %d bytes after maxCollectionDelay, expected less than the garbage of %d", size, garbageSize)
		}
	})
	if restored := debug.SetGCPercent(gcPercent); restored != gcPercent {
		t.Errorf("GC percent is %d, expected %d", restored, gcPercent)
	}
}

func TestRuntimeCollectsOnlyWhileHeapExceedsReserve(t *testing.T) {
	const gcPercent, freeSize = 50, 64 << 20
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	synctest.Test(t, func(t *testing.T) {
		runtime.GC()
		go limitPostponedGarbage(t.Context(), gcPercent, int(readHeapState().objectSize)+freeSize)
		time.Sleep(heapCheckInterval / 2)
		for _, step := range []struct{ objectSize, expectedPercent int }{{freeSize / 2, -1}, {2 * freeSize, gcPercent}, {0, -1}} {
			runtime.GC()
			object := make([]byte, step.objectSize)
			time.Sleep(heapCheckInterval)
			runtime.KeepAlive(object)
			percent := debug.SetGCPercent(-1)
			if debug.SetGCPercent(percent); percent != step.expectedPercent {
				t.Errorf("GC percent is %d with an object of %d bytes, expected %d", percent, step.objectSize, step.expectedPercent)
			}
		}
	})
}

func TestReservedHeapIsFree(t *testing.T) {
	const size = 16 * reservedChunkSize
	reserveHeap(size)
	var statistics runtime.MemStats
	if runtime.ReadMemStats(&statistics); statistics.HeapIdle < size {
		t.Errorf("heap has %d idle bytes, expected at least the reserved %d", statistics.HeapIdle, size)
	}
}
