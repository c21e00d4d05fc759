package treehash

import (
	"encoding/binary"

	"lukechampine.com/blake3/guts"
)

// hashInput hashes the input at inputIndex without vector instructions.
func (b *batch) hashInput(hash *Hash, inputIndex int) {
	node := guts.Node{CV: *b.key, BlockLen: blockSize, Flags: guts.FlagKeyedHash | guts.FlagChunkStart}
	for blockIndex := range b.blockCount {
		offset := inputIndex*b.stride + blockIndex*blockSize
		low, high := (*Hash)(b.low[offset:]), (*Hash)(b.high[offset:])
		for index := range 8 {
			node.Block[index] = binary.LittleEndian.Uint32(low[4*index:])
			node.Block[index+8] = binary.LittleEndian.Uint32(high[4*index:])
		}
		if blockIndex == b.blockCount-1 {
			node.Flags |= guts.FlagChunkEnd | guts.FlagRoot
		}
		output := guts.CompressNode(node)
		node.CV, node.Flags = [8]uint32(output[:]), guts.FlagKeyedHash
	}
	for index, word := range node.CV {
		binary.LittleEndian.PutUint32(hash[4*index:], word)
	}
}
