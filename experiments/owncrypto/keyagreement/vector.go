package keyagreement

import (
	"encoding/binary"
	"sync"
)

//go:generate go run -C ../asmgen . -pkg keyagreement -out ../keyagreement/kernels_amd64.s -stubs ../keyagreement/kernels_amd64.go

const (
	maxLaneCount = 8
	wordCount    = Size / 8
)

// Indices in the vectorState of a ladder, named as in RFC 7748, section 5.
const (
	ladderX1 = iota
	ladderX2
	ladderZ2
	ladderX3
	ladderZ3
)

// Indices in the vectorState of a comb.
const (
	combY      = 1
	combZ      = 2
	combTwiceD = 4
)

type (
	// elementVector holds one element per lane, with limb i of lane j at index i*laneCount+j.
	elementVector = [40]uint64
	vectorState   = [14]elementVector
	// addendVector holds the words of one addend per lane, and then the flags that negate them.
	addendVector = [3*wordCount + 1][maxLaneCount]uint64
)

// workspace is the memory of the kernels. It is all zero in workspacePool.
type workspace struct {
	state   vectorState
	swaps   [wordCount][maxLaneCount]uint64
	addends [maxSelectionCount]addendVector
}

var workspacePool = sync.Pool{New: func() any { return new(workspace) }}

func (w *workspace) release() {
	*w = workspace{}
	workspacePool.Put(w)
}

// vectorKernels runs one multiplication per vector lane. laneCount is 1 if the processor has no kernels.
type vectorKernels struct {
	laneCount, limbCount int
	stepLadder           func(state *vectorState, swaps *[maxLaneCount]uint64, bitIndex int)
	stepComb             func(state *vectorState, addends *addendVector)
	selectEntry          func(output *uint64, entries *byte, index uint64)
}

// kernels is the fastest implementation that the processor supports.
var kernels = append(listVectorKernels(), vectorKernels{laneCount: 1})[0]

// runLadders computes the products of up to laneCount multiplications.
func (k vectorKernels) runLadders(group []multiplication) {
	w := workspacePool.Get().(*workspace)
	defer w.release()
	for lane, m := range group {
		k.storeLane(&w.state[ladderX1], lane, m.point)
		w.state[ladderX2][lane], w.state[ladderZ3][lane] = 1, 1
		words := decodeWords(m.scalar)
		for index := range w.swaps { // The points swap where a bit differs from the next higher one.
			w.swaps[index][lane] = words[index] ^ (words[index]>>1 | words[index+1]<<63)
		}
	}
	w.state[ladderX3] = w.state[ladderX1]
	for bitIndex := 254; bitIndex >= 0; bitIndex-- {
		k.stepLadder(&w.state, &w.swaps[bitIndex/64], bitIndex%64)
	}
	for lane, m := range group { // Bit 0 is clear, so no final swap is needed.
		*m.product = fraction{numerator: k.loadLane(&w.state[ladderX2], lane), denominator: k.loadLane(&w.state[ladderZ2], lane)}
	}
}

// runCombs is combTable.multiply for up to laneCount multiplications, each with its own table.
func (k vectorKernels) runCombs(group []multiplication) {
	w := workspacePool.Get().(*workspace)
	defer w.release()
	for lane := range group {
		k.storeLane(&w.state[combTwiceD], lane, twiceD)
		w.state[combY][lane], w.state[combZ][lane] = 1, 1
	}
	selections := make([]selection, 0, maxSelectionCount)
	for offset := toothSpacing - 1; offset >= 0; offset-- {
		for lane := range group {
			selections = group[lane].table.appendSelections(selections[:0], &group[lane].scalar, offset)
			for index, selected := range selections {
				k.selectEntry(&w.addends[index][0][lane], &selected.entries[0][0][0], selected.index)
				w.addends[index][3*wordCount][lane] = selected.isNegated
			}
		}
		for index := range selections {
			k.stepComb(&w.state, &w.addends[index])
		}
		if offset > 0 {
			k.stepComb(&w.state, nil)
		}
	}
	for lane, m := range group {
		*m.product = convertToMontgomery(k.loadLane(&w.state[combY], lane), k.loadLane(&w.state[combZ], lane))
	}
}

// getLimbOffset returns the index of the lowest bit of a limb.
func (k vectorKernels) getLimbOffset(limbIndex int) int {
	return (255*limbIndex + k.limbCount - 1) / k.limbCount
}

// storeLane splits value into limbs. It ignores bit 255, as RFC 7748 requires.
func (k vectorKernels) storeLane(vector *elementVector, lane int, value element) {
	words := decodeWords(value)
	for index := range k.limbCount {
		offset := k.getLimbOffset(index)
		limb := words[offset/64]>>(offset%64) | words[offset/64+1]<<(64-offset%64)
		vector[index*k.laneCount+lane] = limb & (1<<(k.getLimbOffset(index+1)-offset) - 1)
	}
}

// loadLane joins limbs that may exceed their widths by one bit.
func (k vectorKernels) loadLane(vector *elementVector, lane int) (value element) {
	var words [wordCount + 1]uint64
	var carry uint64
	for index := range k.limbCount {
		offset := k.getLimbOffset(index)
		limb, width := vector[index*k.laneCount+lane]+carry, k.getLimbOffset(index+1)-offset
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
