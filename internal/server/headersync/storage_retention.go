package headersync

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
	// for a tip in each TipInterval, and at least minStorageTipCount.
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
	// floor is its admission floor. A producer can lower the tip's height, by renewing MaxExceptionCount older blocks, but not this one.
	floor uint64
}

// getPruningThreshold returns how many storage nodes must report a height as pruned. A third suffices if at most
// another third is connected, because all of those may lie, or have fetched the record after the last shard was pruned.
func (s *Syncer) getPruningThreshold() int {
	thirdCount := s.getConfirmationCount(roster.RoleStorage) - 1
	if len(s.Peers.SampleConnected(s.Peers.Storage, len(s.Peers.Storage))) <= 2*thirdCount {
		return thirdCount
	}
	return thirdCount + 1
}

func (p *storageRetention) updateReport(peer roster.NodeID, threshold int, update func(*pruningReport)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	updated := p.reports[peer]
	update(&updated)
	p.reports[peer], p.highestHeight = updated, 0
	sets := make([]prunedSet, 0, len(p.reports))
	for _, report := range p.reports {
		height := max(report.tip.height, report.floor)
		sets, p.highestHeight = append(sets, prunedSet{height, report.tip.exceptions}), max(p.highestHeight, height)
	}
	p.confirmed = combinePrunedSets(sets, threshold)
}

// refreshStorageRetention is called once per TipInterval.
func (s *Syncer) refreshStorageRetention() {
	if s.Runtime.Self.Role != roster.RoleRelay {
		return
	}
	p, head := &s.storageRetention, s.Ledger.Head()
	p.mutex.Lock()
	if p.sampledAt.IsZero() {
		p.sampledHead = head
	}
	if timing.IsClosed(s.Ready()) && time.Since(p.sampledAt) >= min(maxHeadSampleInterval, s.Runtime.Network.Retention/4) {
		p.settledHead, p.sampledHead, p.sampledAt = p.sampledHead, head, time.Now()
	}
	highestHeight := p.highestHeight
	p.mutex.Unlock()
	peerCount, isTrailing := 1, highestHeight > 0 && highestHeight >= s.Ledger.Oldest()
	if isTrailing {
		peerCount = max(minStorageTipCount, len(s.Peers.Storage)/storageTipDivisor)
	}
	for _, peer := range s.Peers.SampleConnected(s.Peers.Storage, peerCount) {
		s.Tasks.Go(func() {
			if s.FetchAdmissionFloor(peer); isTrailing {
				s.syncTip(s.Tasks.Context(), peer, true)
			}
		})
	}
}

// FetchAdmissionFloor requests an empty page, whose inventory has the admission floor as its pruned height.
func (s *Syncer) FetchAdmissionFloor(peer roster.NodeID) {
	reply, err := s.requestInventory(s.Tasks.Context(), peer, dispersalproto.HeightRange{First: 1}, true)
	if inventory, decodeErr := dispersalproto.DecodeInventory(reply); err == nil && decodeErr == nil {
		s.storageRetention.updateReport(peer, s.getPruningThreshold(), func(report *pruningReport) { report.floor = inventory.PrunedHeight })
	}
}

func (s *Syncer) getStoragePrunedSet() prunedSet {
	p, head := &s.storageRetention, s.Ledger.Head()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.sampledAt.IsZero() {
		head = p.settledHead
	}
	return prunedSet{height: min(p.confirmed.height, head), exceptions: p.confirmed.exceptions}
}

// isStorageException reports whether a quorum of the storage nodes list a block at height although they have pruned past it.
func (s *Syncer) isStorageException(height uint64) bool {
	p, holderCount := &s.storageRetention, 0
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, report := range p.reports {
		if height <= report.tip.height && !report.tip.containsHeight(height) {
			holderCount++
		}
	}
	return holderCount >= s.Runtime.Network.Quorum()
}

// GetNetworkPrunedHeight returns the highest height that this relay, or getPruningThreshold storage nodes, have pruned.
func (s *Syncer) GetNetworkPrunedHeight() uint64 {
	return max(s.Ledger.PrunedHeight(), s.getStoragePrunedSet().height)
}

// IsRetainedByNetwork reports whether a relay may serve or forward samples of record.
func (s *Syncer) IsRetainedByNetwork(record ledger.Record) bool {
	switch height := record.Header.Height; {
	case s.getStoragePrunedSet().containsHeight(height):
		return false
	case height > s.Ledger.GetAdmissionFloor(): // It is below the pruned height after the retention has grown.
		return true
	default: // A certificate does not suffice, because an empty disk also receives that of a pruned head.
		return record.Certificate != nil && !s.Ledger.IsExpired(record) && (record.Verified || s.isStorageException(height))
	}
}
