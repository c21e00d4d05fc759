// Package hugepage requests transparent huge pages, which many Linux hosts grant
// only on request. In a virtual machine they make page faults and TLB misses several times cheaper.
package hugepage

import "runtime/debug"

// chunkSize bounds the memory that AdviseHeap touches: the runtime zeroes a whole
// allocation if its first page was used before.
const chunkSize = 8 << 20

// AdviseHeap applies Advise to the next size bytes of the Go heap, by allocating
// and freeing them without a write. Call it once, at the start of a process.
func AdviseHeap(size int) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	chunks := make([][]byte, size/chunkSize)
	for index := range chunks {
		chunks[index] = make([]byte, chunkSize)
		Advise(chunks[index])
	}
	clear(chunks)
	debug.FreeOSMemory()
}
