package circuit

import (
	"maps"

	"github.com/baltra/dasnet/internal/protocol/onion"
)

// maxReplayTagCount bounds the remembered requests over all entries, which take about 80 MiB.
const maxReplayTagCount = 8 * maxCircuitCount

// replayFilter makes a middle forward each of one entry's requests at most
// once. Otherwise a colluding exit would recognize a repeated request's seed.
type replayFilter struct {
	capacity     int
	issueHeights map[onion.ReplayTag]uint64
	prunedAt     uint64 // The head at the last pruning.
}

func isNearHead(height, head uint64) bool {
	return head == 0 || (height <= head+maxHeadDistance && head <= height+maxHeadDistance)
}

// admit returns false for a replay, for a request too old to check, and when the filter is full.
func (f *replayFilter) admit(tag onion.ReplayTag, issueHeight, head uint64) bool {
	if head >= f.prunedAt+maxHeadDistance/8 {
		maps.DeleteFunc(f.issueHeights, func(_ onion.ReplayTag, height uint64) bool { return !isNearHead(height, head) })
		f.prunedAt = head
	}
	if _, isReplay := f.issueHeights[tag]; isReplay || !isNearHead(issueHeight, head) || len(f.issueHeights) >= f.capacity {
		return false
	}
	if f.issueHeights == nil {
		f.issueHeights = map[onion.ReplayTag]uint64{}
	}
	f.issueHeights[tag] = issueHeight
	return true
}
