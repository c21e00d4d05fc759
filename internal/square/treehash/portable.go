package treehash

import (
	"encoding/binary"
	"math/bits"
)

// Domain flags and initialization words of the BLAKE3 compression function.
const (
	flagChunkStart = 1
	flagChunkEnd   = 2
	flagRoot       = 8
	flagKeyedHash  = 16

	iv0, iv1, iv2, iv3 uint32 = 0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A
)

// hashInput hashes the input at inputIndex without vector instructions.
func (b *batch) hashInput(hash *Hash, inputIndex int) {
	chainingValue := *b.key
	flags := uint32(flagKeyedHash | flagChunkStart)
	for blockIndex := range b.blockCount {
		offset := inputIndex*b.stride + blockIndex*blockSize
		low, high := (*Hash)(b.low[offset:]), (*Hash)(b.high[offset:])
		var message [16]uint32
		for index := range 8 {
			message[index] = binary.LittleEndian.Uint32(low[4*index:])
			message[index+8] = binary.LittleEndian.Uint32(high[4*index:])
		}
		if blockIndex == b.blockCount-1 {
			flags |= flagChunkEnd | flagRoot
		}
		compressBlock(&chainingValue, &message, flags)
		flags = flagKeyedHash
	}
	for index := range chainingValue {
		binary.LittleEndian.PutUint32(hash[4*index:], chainingValue[index])
	}
}

// compressBlock updates chaining value h with the full block m of chunk 0.
func compressBlock(h *[8]uint32, m *[16]uint32, flags uint32) {
	v0, v1, v2, v3, v4, v5, v6, v7 := h[0], h[1], h[2], h[3], h[4], h[5], h[6], h[7]
	v8, v9, v10, v11 := iv0, iv1, iv2, iv3
	v12, v13, v14, v15 := uint32(0), uint32(0), uint32(blockSize), flags
	for round := range messageSchedule {
		s := &messageSchedule[round]
		v0, v4, v8, v12 = mixWords(v0, v4, v8, v12, m[s[0]&15], m[s[1]&15])
		v1, v5, v9, v13 = mixWords(v1, v5, v9, v13, m[s[2]&15], m[s[3]&15])
		v2, v6, v10, v14 = mixWords(v2, v6, v10, v14, m[s[4]&15], m[s[5]&15])
		v3, v7, v11, v15 = mixWords(v3, v7, v11, v15, m[s[6]&15], m[s[7]&15])
		v0, v5, v10, v15 = mixWords(v0, v5, v10, v15, m[s[8]&15], m[s[9]&15])
		v1, v6, v11, v12 = mixWords(v1, v6, v11, v12, m[s[10]&15], m[s[11]&15])
		v2, v7, v8, v13 = mixWords(v2, v7, v8, v13, m[s[12]&15], m[s[13]&15])
		v3, v4, v9, v14 = mixWords(v3, v4, v9, v14, m[s[14]&15], m[s[15]&15])
	}
	h[0], h[1], h[2], h[3] = v0^v8, v1^v9, v2^v10, v3^v11
	h[4], h[5], h[6], h[7] = v4^v12, v5^v13, v6^v14, v7^v15
}

// messageSchedule lists the message word indices of each of the 7 rounds.
var messageSchedule = func() (schedule [7][16]uint8) {
	permutation := [16]uint8{2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8}
	for index := range permutation {
		wordIndex := uint8(index)
		for round := range schedule {
			schedule[round][index] = wordIndex
			wordIndex = permutation[wordIndex]
		}
	}
	return schedule
}()

// mixWords is the quarter-round function G.
func mixWords(a, b, c, d, x, y uint32) (uint32, uint32, uint32, uint32) {
	a = a + x + b
	d = bits.RotateLeft32(d^a, -16)
	c += d
	b = bits.RotateLeft32(b^c, -12)
	a = a + y + b
	d = bits.RotateLeft32(d^a, -8)
	c += d
	return a, bits.RotateLeft32(b^c, -7), c, d
}
