// Package buffer recycles the large buffers of squares and the scratch space
// of their computations. The content of a returned buffer is unspecified.
package buffer

import (
	"math/bits"
	"os"
	"slices"
	"sync"

	"github.com/baltra/dasnet/internal/base/hugepage"
)

const (
	// maxFreeBytes holds the three buffers that verify one of the largest blocks.
	maxFreeBytes = 96 << 20
	// maxFreeCount holds the six buffers of a square and the three of a decoder.
	maxFreeCount = 9
)

// freeList holds recycled buffers, oldest first. Unlike a sync.Pool, it has a
// size bound and survives garbage collections between blocks.
type freeList struct {
	mutex     sync.Mutex
	buffers   [][]byte
	byteCount int
}

var sharedFreeList freeList

// Allocate returns a buffer of size bytes.
func Allocate(size int) []byte {
	if recycled := sharedFreeList.take(size); recycled != nil {
		return recycled
	}
	return allocateNew(size)
}

// Reserve writes new buffers until count of size bytes are free, so that their
// page faults do not delay the callers of Allocate.
func Reserve(size, count int) {
	for range count - sharedFreeList.countBuffers(size) {
		reserved := allocateNew(size)
		for offset := 0; offset < size; offset += os.Getpagesize() { // Unlike clear, this can be preempted.
			reserved[offset] = 0
		}
		Recycle(reserved)
	}
}

func allocateNew(size int) []byte {
	allocated := make([]byte, size)
	hugepage.Advise(allocated)
	return allocated
}

// Recycle takes ownership of the whole capacity of buffer, which may be nil.
func Recycle(buffer []byte) {
	if cap(buffer) > 0 {
		sharedFreeList.put(buffer[:cap(buffer)])
	}
}

func (l *freeList) countBuffers(size int) (count int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, buffer := range l.buffers {
		if len(buffer) == size {
			count++
		}
	}
	return count
}

func (l *freeList) take(size int) []byte {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index, buffer := range slices.Backward(l.buffers) {
		if len(buffer) == size {
			l.remove(index)
			return buffer
		}
	}
	return nil
}

func (l *freeList) put(buffer []byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.buffers = append(l.buffers, buffer)
	l.byteCount += len(buffer)
	for len(l.buffers) > maxFreeCount || l.byteCount > maxFreeBytes {
		l.remove(0)
	}
}

func (l *freeList) remove(index int) {
	l.byteCount -= len(l.buffers[index])
	l.buffers = slices.Delete(l.buffers, index, index+1)
}

// Scratch is a short-lived buffer.
type Scratch struct{ Bytes []byte }

// scratchPools[n] holds buffers of capacity 1<<n.
var scratchPools [32]sync.Pool

// GetScratch returns a Scratch of size bytes. size must be positive.
func GetScratch(size int) *Scratch {
	sizeClass := bits.Len(uint(size - 1))
	scratch, ok := scratchPools[sizeClass].Get().(*Scratch)
	if !ok {
		scratch = &Scratch{Bytes: make([]byte, 1<<sizeClass)}
	}
	scratch.Bytes = scratch.Bytes[:size]
	return scratch
}

// Release returns s to its pool and invalidates s.Bytes.
func (s *Scratch) Release() { scratchPools[bits.Len(uint(cap(s.Bytes)-1))].Put(s) }
