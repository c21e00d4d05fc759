// Package bufferpool recycles byte buffers. Get and GetExact serve short-lived
// buffers from size classes, four per power of two. Allocate serves the large, long-lived
// buffers of blocks from a bounded list.
package bufferpool

import (
	"math/bits"
	"sync"
)

const (
	minSize  = 1 << 10
	maxClass = 4 * 12 // 4 MiB; larger buffers are left to the garbage collector
)

var pools [maxClass + 1]sync.Pool

// Buffer is a recyclable byte slice.
type Buffer struct {
	// Bytes has arbitrary initial content. Callers must not reassign it.
	Bytes []byte
}

// Get returns a buffer of at least size bytes.
func Get(size int) *Buffer {
	class := getClass(size)
	if class > maxClass {
		return &Buffer{Bytes: make([]byte, size)}
	}
	if buffer, ok := pools[class].Get().(*Buffer); ok {
		buffer.Bytes = buffer.Bytes[:cap(buffer.Bytes)]
		return buffer
	}
	return &Buffer{Bytes: make([]byte, getClassSize(class))}
}

// GetExact returns a buffer of exactly size bytes.
func GetExact(size int) *Buffer {
	buffer := Get(size)
	buffer.Bytes = buffer.Bytes[:size]
	return buffer
}

// Release recycles b, which the caller must not use afterwards. A nil b is
// ignored.
func (b *Buffer) Release() {
	if b == nil {
		return
	}
	if class := getClass(cap(b.Bytes)); class <= maxClass {
		pools[class].Put(b)
	}
}

func getClassSize(class int) int { return (4 + class%4) * minSize / 4 << (class / 4) }

// getClass returns the smallest class of at least size bytes.
func getClass(size int) int {
	if size <= minSize {
		return 0
	}
	doublingCount := bits.Len(uint((size-1)/minSize)) - 1
	return 4*doublingCount + (size-1)/(minSize/4<<doublingCount) - 3
}
