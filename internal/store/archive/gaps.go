package archive

import (
	"iter"
	"slices"
	"sort"
)

// HeightState is what a writer knows about a height. The values are stored.
type HeightState uint8

// The states of a height. Skipped, Certified and Uncertified heights are retried until the servers prune them.
const (
	// StateArchived means that the block has an object.
	StateArchived HeightState = iota
	// StateSkipped means that the writer has seen neither a certificate nor a quorum's denial of one.
	StateSkipped
	// StateCertified means that a block exists, and its copy is running or has failed.
	StateCertified
	// StateUncertified means that a quorum had no certificate at Gap.DeniedAt. The block may be certified late.
	StateUncertified
	// StateLost means that the height was pruned without an intact object, and may have had a block.
	StateLost
	// StateUnused means that the height was pruned, or its epoch has ended, without ever having a certified block.
	StateUnused
)

// Gap is the inclusive range of heights [First, Last], which have one state.
type Gap struct {
	First, Last uint64
	State       HeightState
	// DeniedAt is in Unix seconds. It is 0 unless State is StateUncertified.
	DeniedAt int64
}

// CountHeights returns the length of the range.
func (g Gap) CountHeights() uint64 { return g.Last - g.First + 1 }

// Gaps holds the state of every height. Its ranges are ascending and disjoint, and omit StateArchived.
type Gaps []Gap

// Split yields the ranges that partition [first, last], including those of StateArchived. g must not change meanwhile.
func (g Gaps) Split(first, last uint64) iter.Seq[Gap] {
	return func(yield func(Gap) bool) {
		index := sort.Search(len(g), func(i int) bool { return g[i].Last >= first })
		for height := first; height <= last; {
			part := Gap{First: height, Last: last}
			if index < len(g) && g[index].First <= height {
				part = g[index]
				part.First, part.Last = height, min(part.Last, last)
				index++
			} else if index < len(g) {
				part.Last = min(g[index].First-1, last)
			}
			if !yield(part) || part.Last == last {
				return
			}
			height = part.Last + 1
		}
	}
}

// Set gives the heights of gap its state. An empty range changes nothing.
func (g *Gaps) Set(gap Gap) {
	if gap.First > gap.Last {
		return
	}
	gaps := *g
	start := sort.Search(len(gaps), func(i int) bool { return gaps[i].Last+1 >= gap.First })
	end := sort.Search(len(gaps), func(i int) bool { return gaps[i].First > gap.Last+1 })
	parts := []Gap{gap}
	if start < end {
		parts = slices.Concat(
			slices.Collect(gaps.Split(gaps[start].First, gap.First-1)), parts, slices.Collect(gaps.Split(gap.Last+1, gaps[end-1].Last)))
	}
	var merged []Gap
	for _, part := range parts {
		switch last := len(merged) - 1; {
		case part.State == StateArchived:
		case last >= 0 && merged[last].Last+1 == part.First && merged[last].State == part.State && merged[last].DeniedAt == part.DeniedAt:
			merged[last].Last = part.Last
		default:
			merged = append(merged, part)
		}
	}
	*g = slices.Replace(gaps, start, end, merged...)
}

// CountHeights returns the number of heights in [first, last] that have one of states.
func (g Gaps) CountHeights(first, last uint64, states ...HeightState) (count uint64) {
	for part := range g.Split(first, last) {
		if slices.Contains(states, part.State) {
			count += part.CountHeights()
		}
	}
	return count
}
