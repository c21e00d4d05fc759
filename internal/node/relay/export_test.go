package relay

import (
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
)

// Limits that the tests in package relay_test exceed on purpose.
const (
	MaxQueuedRequestCount = maxQueuedRequestCount
	MaxHeldFrameCount     = maxHeldSize / heldFrameOverhead
	ShardFetchOverhead    = shardFetchOverhead
	MaxCircuitReplyCount  = maxCircuitReplyCount
)

// SetMaxClientCount replaces Options.MaxClientCount for a relay that runs through ListTasks.
func (r *Relay) SetMaxClientCount(count int) { r.frontend.SetMaxClientCount(count) }

// SetFetchQuota replaces the exit's quota of fetched bytes.
func (r *Relay) SetFetchQuota(bytesPerSecond, burstSize int) {
	r.exit.archive.fetchQuota = newFetchQuota(r.exit.relayCount(), bytesPerSecond, burstSize)
}

// FillWindow makes every push from height on wait for as long as an undelivered certified block can.
func (r *Relay) FillWindow(height uint64) {
	w := r.exit.window
	w.mutex.Lock()
	w.getProgress = func(blockKey) (isCertified, isDelivered bool) { return true, false }
	w.mutex.Unlock()
	w.waitForSlot(blockKey{height: height}, maxWindowSize)
}

// IsDelivered reports whether the window may admit the successor of the block with the given header.
func (r *Relay) IsDelivered(pushed header.Header) bool {
	_, isDelivered := r.entry.getProgress(newBlockKey(pushed))
	return isDelivered
}

// FillEntryLink leaves the entry room for one more circuit through middleIndex.
func (r *Relay) FillEntryLink(middleIndex int) {
	r.entry.mutex.Lock()
	defer r.entry.mutex.Unlock()
	r.entry.middles.links[middleIndex].circuitCount = relayproto.MaxLinkCircuitCount - 1
}

// FillMiddleLink leaves the middle room for one more circuit from entryIndex.
func (r *Relay) FillMiddleLink(entryIndex int) {
	r.middle.mutex.Lock()
	defer r.middle.mutex.Unlock()
	for entryID := range uint64(relayproto.MaxLinkCircuitCount - 1) {
		r.middle.entries[entryIndex].circuits[entryID] = &middleCircuit{owner: middleState{entryIndex: entryIndex, entryID: entryID}}
	}
}

// FillPools makes the middle's next reply exceed maxPendingSize.
func (r *Relay) FillPools() { r.middle.rounds.addPendingSize(maxPendingSize) }

// FillBundles makes the entry's next reply exceed the limit of its bundles.
func (r *Relay) FillBundles() {
	r.entry.mutex.Lock()
	defer r.entry.mutex.Unlock()
	r.entry.bundleSize = maxBundledSize
}

// WasCertified reports whether the relay has verified an offered certificate of hash.
func (r *Relay) WasCertified(hash header.Hash) bool { return r.replica.WasCertified(hash) }
