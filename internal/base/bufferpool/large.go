package bufferpool

import (
	"os"
	"slices"
	"sync"
)

const (
	// MaxFreeBytes holds the buffers of three squares at 8 MiB, or of one square at 32 MiB.
	MaxFreeBytes = 144 << 20
	maxFreeCount = 15
)

// freeList holds recycled buffers, oldest first. Unlike a sync.Pool, it has a
// size bound and survives garbage collections between blocks.
type freeList struct {
	mutex     sync.Mutex
	buffers   [][]byte
	byteCount int
}

var sharedFreeList freeList

// Allocate returns size bytes with arbitrary content, for data that lives as long as a block.
func Allocate(size int) []byte {
	if recycled := sharedFreeList.take(size); recycled != nil {
		return recycled
	}
	return make([]byte, size)
}

// Reserve writes new buffers until count of size bytes are free, so that their
// page faults do not delay the callers of Allocate.
func Reserve(size, count int) {
	for range count - sharedFreeList.countBuffers(size) {
		Recycle(AllocateResident(size))
	}
}

// AllocateResident returns a new buffer of size bytes whose pages have all been written.
func AllocateResident(size int) []byte {
	buffer := make([]byte, size)
	for offset := 0; offset < size; offset += os.Getpagesize() { // Unlike clear, this can be preempted.
		buffer[offset] = 0
	}
	return buffer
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
	for len(l.buffers) > maxFreeCount || l.byteCount > MaxFreeBytes {
		l.remove(0)
	}
}

func (l *freeList) remove(index int) {
	l.byteCount -= len(l.buffers[index])
	l.buffers = slices.Delete(l.buffers, index, index+1)
}
