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
}

// libraryCodecPools is indexed by the bit length of k.
var libraryCodecPools [16]sync.Pool

func getLibraryCodec(k int) *libraryCodec {
	if codec, ok := libraryCodecPools[bits.Len(uint(k))].Get().(*libraryCodec); ok {
		return codec
	}
	option := reedsolomon.WithLeopardGF(true)
	if k > maxGF8K {
		option = reedsolomon.WithLeopardGF16(true)
	}
	encoder, err := reedsolomon.New(k, k, option)
	assertSuccess(err)
	return &libraryCodec{Encoder: encoder, shards: make([][]byte, 2*k)}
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
	codec := getLibraryCodec(k)
	defer codec.release()
	inputs, outputs := newContiguousElements(data, len(data)/k), newContiguousElements(parity, len(data)/k)
	for index := range k {
		codec.shards[index], codec.shards[k+index] = inputs.get(index), outputs.get(index)
	}
	assertSuccess(codec.Encode(codec.shards))
}

func (p *Pattern) repairWithLibrary(elements Codeword) bool {
	codec := getLibraryCodec(p.k)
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
