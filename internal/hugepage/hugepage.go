// Package hugepage requests transparent huge pages, which many Linux hosts grant
// only on request. In a virtual machine they make page faults and TLB misses several times cheaper.
package hugepage

import "runtime/debug"

// AdviseHeap applies Advise to the next size bytes of the Go heap, by allocating
// and freeing them without a write. Call it once, at the start of a process.
func AdviseHeap(size int) {
	Advise(make([]byte, size))
	debug.FreeOSMemory()
}
