package keyagreement

import (
	"encoding/binary"
	"slices"
)

//go:generate go run -C ../asmgen . -pkg keyagreement -out ../keyagreement/kernels_amd64.s -stubs ../keyagreement/kernels_amd64.go

const (
	maxLaneCount = 8
	wordCount    = Size / 8
)

// Indices in a ladderState, named as in RFC 7748, section 5.
const (
	x1 = iota
	x2
	z2
	x3
	z3
)

type (
	// elementVector holds one element per lane, with limb i of lane j at index i*laneCount+j.
	elementVector = [40]uint64
	ladderState   = [10]elementVector
)

// multiplication holds the arguments of the function X25519.
type multiplication struct{ scalar, point [Size]byte }

// vectorLadder runs one Montgomery ladder per vector lane. laneCount is 0 if the processor has no kernel.
type vectorLadder struct {
	laneCount, limbCount int
	isFasterThanTables   bool
	runStep              func(state *ladderState, swaps *[maxLaneCount]uint64, bitIndex int)
}

// ladder is the fastest implementation that the processor supports.
var ladder = append(listVectorLadders(), vectorLadder{})[0]

// appendProducts appends the result of each multiplication to results.
func (l vectorLadder) appendProducts(results []fraction, multiplications []multiplication) []fraction {
	if len(multiplications) == 0 {
		return results
	}
	var state ladderState
	var swaps [wordCount][maxLaneCount]uint64
	for group := range slices.Chunk(multiplications, l.laneCount) {
		clear(state[:])
		for lane, m := range group {
			l.storeLane(&state[x1], lane, m.point)
			state[x2][lane], state[z3][lane] = 1, 1
			words := decodeWords(clampScalar(m.scalar))
			for index := range swaps { // The points swap where a bit differs from the next higher one.
				swaps[index][lane] = words[index] ^ (words[index]>>1 | words[index+1]<<63)
			}
		}
		state[x3] = state[x1]
		for bitIndex := 254; bitIndex >= 0; bitIndex-- {
			l.runStep(&state, &swaps[bitIndex/64], bitIndex%64)
		}
		for lane := range group { // Bit 0 is clear, so no final swap is needed.
			results = append(results, fraction{numerator: l.loadLane(&state[x2], lane), denominator: l.loadLane(&state[z2], lane)})
		}
	}
	clear(swaps[:])
	return results
}

// getLimbOffset returns the index of the lowest bit of a limb.
func (l vectorLadder) getLimbOffset(limbIndex int) int {
	return (255*limbIndex + l.limbCount - 1) / l.limbCount
}

// storeLane splits value into limbs. It ignores bit 255, as RFC 7748 requires.
func (l vectorLadder) storeLane(vector *elementVector, lane int, value element) {
	words := decodeWords(value)
	for index := range l.limbCount {
		offset := l.getLimbOffset(index)
		limb := words[offset/64]>>(offset%64) | words[offset/64+1]<<(64-offset%64)
		vector[index*l.laneCount+lane] = limb & (1<<(l.getLimbOffset(index+1)-offset) - 1)
	}
}

// loadLane joins limbs that may exceed their widths by one bit.
func (l vectorLadder) loadLane(vector *elementVector, lane int) (value element) {
	var words [wordCount + 1]uint64
	var carry uint64
	for index := range l.limbCount {
		offset := l.getLimbOffset(index)
		limb, width := vector[index*l.laneCount+lane]+carry, l.getLimbOffset(index+1)-offset
		carry, limb = limb>>width, limb&(1<<width-1)
		words[offset/64] |= limb << (offset % 64)
		words[offset/64+1] |= limb >> (64 - offset%64)
	}
	words[wordCount-1] |= carry << 63
	for index := range wordCount {
		binary.LittleEndian.PutUint64(value[8*index:], words[index])
	}
	return value
}

// decodeWords returns the little-endian words of value, followed by a zero word.
func decodeWords(value [Size]byte) (words [wordCount + 1]uint64) {
	for index := range wordCount {
		words[index] = binary.LittleEndian.Uint64(value[8*index:])
	}
	return words
}
