package voting

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// maxEvictedCount is the number of heights in a storage node's signing record.
const maxEvictedCount = 4096

func comparePendingVotes(left, right *pendingVote) int {
	return cmp.Compare(left.Header.Height, right.Header.Height)
}

// evictLowestVoteLocked makes room in a full table of pending votes.
func (s *sender) evictLowestVoteLocked() {
	if len(s.pending) < MaxHeaderCount {
		return
	}
	s.runtime.CountDrop("pending_vote_evicted")
	lowest := slices.MinFunc(slices.Collect(maps.Values(s.pending)), comparePendingVotes)
	delete(s.pending, lowest.Header.Hash())
	index, _ := slices.BinarySearchFunc(s.evicted, lowest, comparePendingVotes)
	s.evicted = slices.Insert(s.evicted, index, lowest)
	s.evicted = slices.Delete(s.evicted, 0, max(0, len(s.evicted)-maxEvictedCount))
}

// restoreEvictedVotesLocked fills the table from the highest height down, so that all nodes send votes for the same headers.
func (s *sender) restoreEvictedVotesLocked() {
	for last := len(s.evicted) - 1; last >= 0 && len(s.pending) < MaxHeaderCount; last-- {
		entry := s.evicted[last]
		entry.timeout, entry.deadline = initialTimeout, time.Time{}
		s.pending[entry.Header.Hash()], s.evicted = entry, slices.Delete(s.evicted, last, last+1)
	}
}
