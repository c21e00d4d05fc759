// Package parallel divides CPU-bound loops among the cores.
package parallel

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// RunTasks calls task for each index in [0, taskCount) on up to GOMAXPROCS
// goroutines, the calling one included, and waits for all calls.
func RunTasks(taskCount int, task func(index int)) {
	var startedCount atomic.Int64
	runTasks := func() {
		for {
			index := int(startedCount.Add(1)) - 1
			if index >= taskCount {
				return
			}
			task(index)
		}
	}
	var workers sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), taskCount) - 1 {
		workers.Go(runTasks)
	}
	runTasks()
	workers.Wait()
}
