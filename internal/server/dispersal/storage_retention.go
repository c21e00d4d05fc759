package dispersal

import (
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/store/ledger"
)

const (
	// A relay whose pruning trails that of a storage node asks 1/storageTipDivisor of them
	// for a tip in each tipInterval, and at least minStorageTipCount.
	storageTipDivisor, minStorageTipCount = 8, 6
	// maxHeadSampleInterval exceeds the deadlines for a verdict, a rejection and a rebuild.
	maxHeadSampleInterval = time.Minute
)

// storageRetention holds what the storage nodes' latest inventories tell a relay about their pruning. The relay's own ledger
// is no evidence of their retention: the producer can renew a record on relays only, and a new disk restarts its window.
type storageRetention struct {
	mutex   sync.Mutex
	reports map[roster.NodeID]pruningReport
	// confirmed is reported by getPruningThreshold nodes. For any other height, the honest ones among the rest hold 16 shards.
	confirmed prunedSet
	// highestHeight is the highest pruned height of any report.
	highestHeight uint64
	// settledHead is the previous sampledHead. Reports above it are ignored, so lying storage nodes cannot hide a recent block or its fraud.
	settledHead, sampledHead uint64
	sampledAt                time.Time
}

// pruningReport is one storage node's unverified claim.
type pruningReport struct {
	tip prunedSet
	// floor is its admission floor. A producer can lower the tip's height, by renewing maxExceptionCount older blocks, but not this one.
	floor uint64
}

// getPruningThreshold returns how many storage nodes must report a height as pruned. A third suffices if at most
// another third is connected, because all of those may lie, or have fetched the record after the last shard was pruned.
func (r *Replica) getPruningThreshold() int {
	thirdCount := r.getConfirmationCount(roster.RoleStorage) - 1
	if len(r.peers.SampleConnected(r.peers.Storage, len(r.peers.Storage))) <= 2*thirdCount {
		return thirdCount
	}
	return thirdCount + 1
}

func (s *storageRetention) updateReport(peer roster.NodeID, threshold int, update func(*pruningReport)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	updated := s.reports[peer]
	update(&updated)
	s.reports[peer], s.highestHeight = updated, 0
	sets := make([]prunedSet, 0, len(s.reports))
	for _, report := range s.reports {
		height := max(report.tip.height, report.floor)
		sets, s.highestHeight = append(sets, prunedSet{height, report.tip.exceptions}), max(s.highestHeight, height)
	}
	s.confirmed = combinePrunedSets(sets, threshold)
}

// refreshStorageRetention is called once per tipInterval.
func (r *Replica) refreshStorageRetention() {
	if r.runtime.Self.Role != roster.RoleRelay {
		return
	}
	s, head := &r.storageRetention, r.ledger.Head()
	s.mutex.Lock()
	if s.sampledAt.IsZero() {
		s.sampledHead = head
	}
	if timing.IsClosed(r.Ready()) && time.Since(s.sampledAt) >= min(maxHeadSampleInterval, r.runtime.Network.Retention/4) {
		s.settledHead, s.sampledHead, s.sampledAt = s.sampledHead, head, time.Now()
	}
	highestHeight := s.highestHeight
	s.mutex.Unlock()
	peerCount, isTrailing := 1, highestHeight > 0 && highestHeight >= r.ledger.Oldest()
	if isTrailing {
		peerCount = max(minStorageTipCount, len(r.peers.Storage)/storageTipDivisor)
	}
	for _, peer := range r.peers.SampleConnected(r.peers.Storage, peerCount) {
		r.startTask(func() {
			if r.fetchAdmissionFloor(peer); isTrailing {
				r.syncWithPeer(r.ctx, peer, dispersalproto.HeightRange{}, true)
			}
		})
	}
}

// fetchAdmissionFloor requests an empty page, whose inventory has the admission floor as its pruned height.
func (r *Replica) fetchAdmissionFloor(peer roster.NodeID) {
	reply, err := r.requestInventory(r.ctx, peer, dispersalproto.HeightRange{First: 1}, true)
	if inventory, decodeErr := dispersalproto.DecodeInventory(reply); err == nil && decodeErr == nil {
		r.storageRetention.updateReport(peer, r.getPruningThreshold(), func(report *pruningReport) { report.floor = inventory.PrunedHeight })
	}
}

func (r *Replica) getStoragePrunedSet() prunedSet {
	s, head := &r.storageRetention, r.ledger.Head()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.sampledAt.IsZero() {
		head = s.settledHead
	}
	return prunedSet{height: min(s.confirmed.height, head), exceptions: s.confirmed.exceptions}
}

// isStorageException reports whether a quorum of the storage nodes list a block at height although they have pruned past it.
func (r *Replica) isStorageException(height uint64) bool {
	s, holderCount := &r.storageRetention, 0
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, report := range s.reports {
		if height <= report.tip.height && !report.tip.containsHeight(height) {
			holderCount++
		}
	}
	return holderCount >= r.runtime.Network.Quorum()
}

// GetNetworkPrunedHeight returns the highest height that this relay, or getPruningThreshold storage nodes, have pruned.
func (r *Replica) GetNetworkPrunedHeight() uint64 {
	return max(r.ledger.PrunedHeight(), r.getStoragePrunedSet().height)
}

// IsRetainedByNetwork reports whether a relay may serve or forward samples of record.
func (r *Replica) IsRetainedByNetwork(record ledger.Record) bool {
	switch height := record.Header.Height; {
	case r.getStoragePrunedSet().containsHeight(height):
		return false
	case height > r.ledger.GetAdmissionFloor(): // It is below the pruned height after the retention has grown.
		return true
	default: // A certificate does not suffice, because an empty disk also receives that of a pruned head.
		return record.Certificate != nil && !r.ledger.IsExpired(record) && (record.Verified || r.isStorageException(height))
	}
}
