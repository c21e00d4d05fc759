package linkability

import (
	"math/bits"
	"slices"

	"github.com/baltra/dasnet/internal/devnet/history"
)

// retentionGroupSize is the number of adjacent shards from which a light node retains cells.
const retentionGroupSize = 8

// comparison is the relation between one attribute of two cells.
type comparison uint8

const (
	bothUnknown comparison = iota
	oneUnknown
	different
	equal
)

// pairEvidence is what a coalition knows about two cells of a block. The guesser
// answers whichever of "same asker" and "different askers" is more frequent for it.
type pairEvidence struct {
	tracedNode, suspect, entry, circuit, exit, purpose, firstHeight comparison
	// hasOneClass means that one node would request both cells through one circuit.
	hasOneClass bool
	// retentionGroup compares the shard groups of uploaded cells. A node retains cells of one group.
	retentionGroup comparison
	// Storage nodes see which relay released a cell, and whether the cell missed that relay's first release.
	uploadExit, isLate comparison
	// upload compares the onions that a colluding exit received.
	upload comparison
	// The gaps are the base-4 logarithms of the shortest time between the cells' events, or 0 if unknown.
	requestGap, closeGap, uploadGap, releaseGap uint8
}

// cellAttributes lists the values that a coalition knows of each attribute of a cell.
type cellAttributes struct {
	tracedNodes, suspects     []nodeID
	entries                   []int
	circuitTags, uploadTags   []Tag
	retentionGroups           []int
	exits                     []int32
	purposes                  []purpose
	firstHeights              []uint64
	uploadExits               []int
	isLate                    []bool
	requestTimes, uploadTimes []history.Time
	releaseTimes, closeTimes  []history.Time
}

func (c *coalition) comparePair(first, second challenge) pairEvidence {
	a, b := c.describeCell(first), c.describeCell(second)
	if traced := compareValues(a.tracedNodes, b.tracedNodes); traced >= different {
		return pairEvidence{tracedNode: traced}
	}
	return pairEvidence{
		hasOneClass: first.getClass() == second.getClass(),
		tracedNode:  compareValues(a.tracedNodes, b.tracedNodes), suspect: compareValues(a.suspects, b.suspects),
		entry: compareValues(a.entries, b.entries), exit: compareValues(a.exits, b.exits),
		circuit: compareValues(a.circuitTags, b.circuitTags),
		purpose: compareValues(a.purposes, b.purposes), firstHeight: compareValues(a.firstHeights, b.firstHeights),
		retentionGroup: compareValues(a.retentionGroups, b.retentionGroups),
		uploadExit:     compareValues(a.uploadExits, b.uploadExits), isLate: compareValues(a.isLate, b.isLate),
		requestGap: measureGap(a.requestTimes, b.requestTimes), uploadGap: measureGap(a.uploadTimes, b.uploadTimes),
		closeGap:   measureGap(a.closeTimes, b.closeTimes),
		releaseGap: measureGap(a.releaseTimes, b.releaseTimes), upload: compareValues(a.uploadTags, b.uploadTags),
	}
}

func (c *coalition) describeCell(asked challenge) cellAttributes {
	guess := c.guessClient(asked.cell)
	c.guessUploader(&guess, asked.arrivals)
	known := cellAttributes{
		tracedNodes: guess.suspects[ruleTrace],
		suspects: slices.Concat(
			guess.suspects[ruleTrace], guess.suspects[ruleTiming], guess.suspects[ruleUploadTiming]),
	}
	for _, circuit := range guess.circuits {
		known.exits = append(known.exits, circuit.exitIndex)
		known.circuitTags = append(known.circuitTags, circuit.tag)
		if entryIndex, _ := c.traceCircuit(circuit); entryIndex != unknownRelay {
			known.entries = append(known.entries, entryIndex)
		}
	}
	for _, arrived := range asked.arrivals {
		known.retentionGroups = []int{asked.shardIndex / retentionGroupSize}
		known.uploadExits = append(known.uploadExits, c.findLastKnownHop(arrived))
		isLate := arrived.release.previousTime != 0
		if known.isLate = append(known.isLate, isLate); isLate {
			known.releaseTimes = append(known.releaseTimes, arrived.release.time)
		}
		if c.views[arrived.exitIndex] != nil {
			known.uploadTimes = append(known.uploadTimes, arrived.time)
			known.uploadTags = append(known.uploadTags, arrived.keyTag)
		}
	}
	if closeTime := findCloseTime(guess.circuits); closeTime != 0 {
		known.closeTimes = []history.Time{closeTime}
	}
	if len(guess.circuits) > 0 {
		circuit := findMostRevealing(guess.circuits)
		known.purposes, known.firstHeights = []purpose{circuit.purpose}, []uint64{circuit.heights.First}
		known.requestTimes = []history.Time{circuit.times[eventRequest]}
	}
	return known
}

func compareValues[Value comparable](first, second []Value) comparison {
	switch {
	case len(first) == 0 && len(second) == 0:
		return bothUnknown
	case len(first) == 0 || len(second) == 0:
		return oneUnknown
	case slices.ContainsFunc(first, func(value Value) bool { return slices.Contains(second, value) }):
		return equal
	}
	return different
}

func measureGap(first, second []history.Time) (shortest uint8) {
	for _, a := range first {
		for _, b := range second {
			gap := uint8(1 + bits.Len64(uint64(a.Sub(b).Abs().Milliseconds()/8))/2)
			if shortest == 0 || gap < shortest {
				shortest = gap
			}
		}
	}
	return shortest
}
