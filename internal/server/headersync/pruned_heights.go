package headersync

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/store/ledger"
)

// MaxExceptionCount bounds the records that a tip lists below its range.
const MaxExceptionCount = 256

// prunedSet is the set of heights up to height, without exceptions. A block outlives
// higher ones after a late certificate or receipt, and after a refill.
type prunedSet struct {
	height     uint64
	exceptions []uint64 // ascending, and at most height
}

func newPrunedSet(tip dispersalproto.Inventory) prunedSet {
	set := prunedSet{height: tip.PrunedHeight}
	for _, summary := range tip.Summaries {
		if summary.Height <= set.height && summary.IsCertifiedBlock() {
			set.exceptions = append(set.exceptions, summary.Height)
		}
	}
	slices.Sort(set.exceptions)
	set.exceptions = slices.Compact(set.exceptions)
	return set
}

func (s prunedSet) containsHeight(height uint64) bool {
	_, isException := slices.BinarySearch(s.exceptions, height)
	return height <= s.height && !isException
}

// getPrefixEnd returns the height up to which s has no exception.
func (s prunedSet) getPrefixEnd() uint64 {
	if len(s.exceptions) > 0 {
		return max(s.exceptions[0], 1) - 1
	}
	return s.height
}

// combinePrunedSets returns the heights that at least requiredCount of sets contain.
func combinePrunedSets(sets []prunedSet, requiredCount int) prunedSet {
	if len(sets) < requiredCount {
		return prunedSet{}
	}
	slices.SortFunc(sets, func(left, right prunedSet) int { return cmp.Compare(right.height, left.height) })
	combined, holderCounts := prunedSet{height: sets[requiredCount-1].height}, map[uint64]int{}
	for _, set := range sets {
		for _, height := range set.exceptions {
			holderCounts[height]++
		}
	}
	for height, holderCount := range holderCounts {
		// Each holder is among the sets that reach height, so that many more must reach it.
		if index := requiredCount - 1 + holderCount; height <= combined.height && (index >= len(sets) || sets[index].height < height) {
			combined.exceptions = append(combined.exceptions, height)
		}
	}
	slices.Sort(combined.exceptions)
	return combined
}

// tipReports holds the unverified claims in each peer's latest tip.
type tipReports struct {
	mutex          sync.Mutex
	prunedSets     map[roster.NodeID]prunedSet // of the peers of this node's role
	otherRoleHeads map[roster.NodeID]uint64
	peerConsensus
}

// peerConsensus is derived from tipReports.
type peerConsensus struct {
	majority      prunedSet // reported by most of the peers of this node's role that have answered
	confirmed     prunedSet // also reported by more than a third of that role
	otherRoleHead uint64    // reported by more than a third of the other role
}

// listTip returns the pruned height and the summaries of a tip whose range is heights. They also cover the records
// below that range and the pruned height. If those exceed MaxExceptionCount, it lowers the pruned height instead.
func (s *Syncer) listTip(heights dispersalproto.HeightRange) (prunedHeight uint64, summaries []ledger.Summary) {
	prunedHeight = s.Ledger.PrunedHeight()
	summaries = s.Ledger.ListSummaries(1, min(prunedHeight, max(heights.First, 1)-1), MaxExceptionCount)
	if len(summaries) == MaxExceptionCount {
		prunedHeight, summaries = summaries[0].Height-1, nil
	}
	return prunedHeight, append(summaries, s.Ledger.ListSummaries(heights.First, heights.Last, dispersalproto.MaxInventoryCount-len(summaries))...)
}

func (s *Syncer) recordTip(peer roster.NodeID, tip dispersalproto.Inventory) {
	if s.Runtime.Self.Role == roster.RoleRelay && peer.Role == roster.RoleStorage {
		s.storageRetention.updateReport(peer, s.getPruningThreshold(), func(report *pruningReport) { report.tip = newPrunedSet(tip) })
	}
	reports := &s.reports
	reports.mutex.Lock()
	defer reports.mutex.Unlock()
	if peer.Role != s.Runtime.Self.Role {
		reports.otherRoleHeads[peer] = tip.Head
		if heads := slices.Sorted(maps.Values(reports.otherRoleHeads)); len(heads) >= s.getConfirmationCount(peer.Role) {
			reports.otherRoleHead = heads[len(heads)-s.getConfirmationCount(peer.Role)]
		}
		return
	}
	reports.prunedSets[peer] = newPrunedSet(tip)
	sets := slices.Collect(maps.Values(reports.prunedSets))
	reports.majority = combinePrunedSets(sets, len(sets)/2+1)
	reports.confirmed = combinePrunedSets(sets, max(len(sets)/2+1, s.getConfirmationCount(peer.Role)))
	s.Ledger.SetRefillFloor(reports.majority.getPrefixEnd())
}

// getConfirmationCount returns a number of servers of role that includes an honest one.
func (s *Syncer) getConfirmationCount(role roster.Role) int {
	return (len(s.Runtime.Network.ListNodes(role))+2)/3 + 1
}

func (s *Syncer) getPeerConsensus() peerConsensus {
	s.reports.mutex.Lock()
	defer s.reports.mutex.Unlock()
	return s.reports.peerConsensus
}

// adoptPrunedHeight stores the height that catch-up has skipped, so that the network still knows it after every disk was
// replaced. If every block is pruned, no certificate bounds that height, so the other role's head does.
func (s *Syncer) adoptPrunedHeight() {
	consensus := s.getPeerConsensus()
	s.Ledger.AdoptPrunedHeight(min(consensus.confirmed.height, max(s.Ledger.Head(), consensus.otherRoleHead)), consensus.confirmed.exceptions)
}

// GetPeerPrunedHeight returns the median of the pruned heights that peers of
// this node's role have reported, and at most the local head. The reports are
// unverified: use the result to skip work, never to delete data.
func (s *Syncer) GetPeerPrunedHeight() uint64 {
	return min(s.getPeerConsensus().majority.height, s.Ledger.Head())
}

// IsPrunedByPeers reports whether height is at most GetPeerPrunedHeight, and most of those peers have no certified block there.
func (s *Syncer) IsPrunedByPeers(height uint64) bool {
	return height <= s.Ledger.Head() && s.getPeerConsensus().majority.containsHeight(height)
}
