package erasure

import (
	"fmt"
	"math/bits"
	"sync"

	"github.com/klauspost/reedsolomon"

	"github.com/baltra/dasnet/internal/base/bufferpool"
)

// libraryCodec is a library encoder with a reusable argument slice.
type libraryCodec struct {
	reedsolomon.Encoder
	shards [][]byte
	work   workAllocator
}

// workAllocator implements reedsolomon.WorkAllocator for one call at a time.
//
// Over GF(2^8) the library requests 2k buffers of 32 KiB, but accesses only the first elementSize bytes of each.
// They overlap beyond that, so a row takes 64 KiB instead of 8 MiB. See journal/mass-arrival.md.
type workAllocator struct {
	elementSize int
	buffer      *bufferpool.Buffer
	elements    [][]byte
}

func (a *workAllocator) Get(count, size int) [][]byte {
	stride := min(a.elementSize, size)
	a.buffer, a.elements = bufferpool.Get((count-1)*stride+size), a.elements[:0]
	for index := range count {
		a.elements = append(a.elements, a.buffer.Bytes[index*stride:][:size:size])
	}
	return a.elements
}

func (a *workAllocator) Put([][]byte) {
	clear(a.elements)
	a.buffer.Release()
	a.buffer = nil
}

// libraryCodecPools is indexed by the bit length of k.
var libraryCodecPools [16]sync.Pool

func getLibraryCodec(k, elementSize int) *libraryCodec {
	codec, isRecycled := libraryCodecPools[bits.Len(uint(k))].Get().(*libraryCodec)
	if !isRecycled {
		codec = newLibraryCodec(k)
	}
	codec.work.elementSize = elementSize
	return codec
}

func newLibraryCodec(k int) *libraryCodec {
	option := reedsolomon.WithLeopardGF(true)
	if k > maxGF8K {
		option = reedsolomon.WithLeopardGF16(true)
	}
	codec := &libraryCodec{shards: make([][]byte, 2*k)}
	encoder, err := reedsolomon.New(k, k, option, reedsolomon.WithWorkAllocator(&codec.work))
	assertSuccess(err)
	codec.Encoder = encoder
	return codec
}

func (c *libraryCodec) release() {
	clear(c.shards)
	libraryCodecPools[bits.Len(uint(len(c.shards)/2))].Put(c)
}

// assertSuccess panics on a library error. The library fails only on invalid
// element counts and sizes, never on element content.
func assertSuccess(err error) {
	if err != nil {
		panic(fmt.Sprintf("invalid Reed-Solomon parameters: %v", err))
	}
}

func encodeWithLibrary(k int, parity, data []byte) {
	codec := getLibraryCodec(k, len(data)/k)
	defer codec.release()
	inputs, outputs := newContiguousElements(data, len(data)/k), newContiguousElements(parity, len(data)/k)
	for index := range k {
		codec.shards[index], codec.shards[k+index] = inputs.get(index), outputs.get(index)
	}
	assertSuccess(codec.Encode(codec.shards))
}

func (p *Pattern) repairWithLibrary(elements Codeword) bool {
	codec := getLibraryCodec(p.k, elements.Size)
	defer codec.release()
	scratch := bufferpool.GetExact(p.k * elements.Size)
	defer scratch.Release()
	surplus := newContiguousElements(scratch.Bytes, elements.Size)
	for index := range codec.shards {
		shard := elements.get(index)
		if p.present[index] && !p.isSource(index) {
			shard = surplus.get(index - p.k)
		}
		if !p.isSource(index) && !p.isSystematic() {
			shard = shard[:0] // The library reconstructs an empty shard into its capacity.
		}
		codec.shards[index] = shard
	}
	if p.isSystematic() {
		assertSuccess(codec.Encode(codec.shards))
	} else {
		assertSuccess(codec.Reconstruct(codec.shards))
	}
	return p.matchesSurplus(elements, func(index int) []byte { return codec.shards[index] })
}
