// Package bufferpool recycles byte buffers. Get and GetExact serve short-lived
// buffers from power-of-two size classes. Allocate serves the large, long-lived
// buffers of blocks from a bounded list.
package bufferpool

import (
	"math/bits"
	"sync"
)

const (
	minClass = 10 // 1 KiB
	maxClass = 22 // 4 MiB; larger buffers are left to the garbage collector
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
	return &Buffer{Bytes: make([]byte, 1<<class)}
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

func getClass(size int) int { return bits.Len(uint(max(size, 1<<minClass) - 1)) }
