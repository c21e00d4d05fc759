package broadcast

import (
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/budget"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

const (
	// maxStoredBytes bounds the length of the blocks whose rows the Sender holds.
	maxStoredBytes = budget.PendingSize
	maxBlockCount  = 2 * header.HeightWindow

	// resumeDelay is how long the blocks in flight go first after a quorum has returned.
	// They need repair, so the backlog would overtake them. See journal/backlog-after-an-outage.md.
	resumeDelay = 2 * time.Second
	// maxProgressDelay is the time without a released block after which every block in flight is retried, not only the oldest.
	maxProgressDelay = 8 * time.Second
)

// phase is the position of a block relative to the window. It only advances.
type phase uint8

const (
	phaseQueued   phase = iota
	phaseInFlight       // It counts toward the window's size.
	// phaseReleased means that a quorum has returned its credit without a certificate.
	phaseReleased
)

// window decides when blocks start. The blocks in flight never exceed budget.DispersalWindow, and
// one leaves only when a quorum of storage nodes has no further use for its memory, or by removeBlock.
// It reads no clock and sends nothing. See journal/pipeline-by-credit.md.
type window struct {
	network *roster.Network
	// blocks holds the started blocks in the order of their start, and then the queued ones in the order of startsBefore.
	blocks []*outgoingBlock
	// exhaustedRelays have reported that they have no credit.
	exhaustedRelays roster.NodeSet
	hasQuorum       bool
	resumeTime      time.Time // Before it, a block starts only if none is in flight.
	lastProgress    time.Time // when the oldest block in flight became the oldest
}

func newWindow(network *roster.Network) window {
	return window{network: network, exhaustedRelays: roster.NodeSet{}}
}

// findBlock returns nil for an unknown hash.
func (w *window) findBlock(hash header.Hash) *outgoingBlock {
	return w.findFirst(func(block *outgoingBlock) bool { return block.hash == hash })
}

func (w *window) findFirstInPhase(expected phase) *outgoingBlock {
	return w.findFirst(func(block *outgoingBlock) bool { return block.phase == expected })
}

func (w *window) findFirst(condition func(*outgoingBlock) bool) *outgoingBlock {
	if index := slices.IndexFunc(w.blocks, condition); index >= 0 {
		return w.blocks[index]
	}
	return nil
}

// listInFlight returns the blocks in flight that did not start before first, which may be nil.
func (w *window) listInFlight(first *outgoingBlock) []*outgoingBlock {
	started := slices.Clone(w.blocks[max(0, slices.Index(w.blocks, first)):])
	return slices.DeleteFunc(started, func(block *outgoingBlock) bool { return block.phase != phaseInFlight })
}

// addBlock queues added, in place of any block with its hash. It makes room by dropping
// the rows of released blocks, and returns false if that does not suffice.
func (w *window) addBlock(added *outgoingBlock) bool {
	w.blocks = slices.DeleteFunc(w.blocks, func(block *outgoingBlock) bool { return block.hash == added.hash })
	storedBytes := added.header.Commitment.BlockLength
	for _, block := range w.blocks {
		if block.rows != nil {
			storedBytes += block.header.Commitment.BlockLength
		}
	}
	for _, block := range w.blocks {
		if storedBytes > maxStoredBytes && block.phase == phaseReleased && block.rows != nil {
			storedBytes, block.rows = storedBytes-block.header.Commitment.BlockLength, nil
		}
	}
	if released := w.findFirstInPhase(phaseReleased); len(w.blocks) == maxBlockCount && released != nil {
		w.blocks = slices.DeleteFunc(w.blocks, func(block *outgoingBlock) bool { return block == released })
	}
	if storedBytes > maxStoredBytes || len(w.blocks) == maxBlockCount {
		return false
	}
	index := slices.IndexFunc(w.blocks, func(block *outgoingBlock) bool { return block.phase == phaseQueued && added.startsBefore(block) })
	if index < 0 {
		index = len(w.blocks)
	}
	w.blocks = slices.Insert(w.blocks, index, added)
	return true
}

// startsBefore orders queued blocks by height. Retries come last, so that they cannot starve new blocks.
func (b *outgoingBlock) startsBefore(other *outgoingBlock) bool {
	if b.isRetry != other.isRetry {
		return other.isRetry
	}
	return b.header.Height < other.header.Height
}

// startNextBlock moves the first queued block into the window and returns it, or returns nil if it must wait.
func (w *window) startNextBlock(now time.Time) *outgoingBlock {
	next := w.findFirstInPhase(phaseQueued)
	if next == nil || 2*len(w.exhaustedRelays) > len(w.network.Relays) {
		return nil
	}
	usedBytes := 0
	for _, block := range w.listInFlight(nil) {
		usedBytes += block.plan.geometry.QuadrantSize()
	}
	if usedBytes == 0 {
		w.lastProgress = now
	} else if usedBytes+next.plan.geometry.QuadrantSize() > budget.DispersalWindow || !w.hasQuorum || now.Before(w.resumeTime) {
		return nil
	}
	next.phase = phaseInFlight
	return next
}

// addCredit records that a storage node holds no decoder for the block of hash.
func (w *window) addCredit(hash header.Hash, storageNode roster.NodeID, now time.Time) {
	if block := w.findBlock(hash); block != nil && block.phase == phaseInFlight {
		if block.creditors[storageNode] = true; len(block.creditors) >= w.network.Quorum() {
			w.releaseBlock(block, now)
		}
	}
}

func (w *window) releaseBlock(block *outgoingBlock, now time.Time) {
	if block == w.findFirstInPhase(phaseInFlight) {
		w.lastProgress = now
	}
	block.phase = phaseReleased
}

func (w *window) removeBlock(hash header.Hash, now time.Time) {
	if removed := w.findBlock(hash); removed != nil {
		w.releaseBlock(removed, now)
		w.blocks = slices.DeleteFunc(w.blocks, func(block *outgoingBlock) bool { return block == removed })
	}
}

func (w *window) setRelayCredit(relay roster.NodeID, hasCredit bool) {
	if hasCredit {
		delete(w.exhaustedRelays, relay)
	} else {
		w.exhaustedRelays[relay] = true
	}
}

// setQuorum records whether a quorum of storage nodes is connected. If it returns true, call startNextBlock after resumeDelay.
func (w *window) setQuorum(hasQuorum bool, now time.Time) (isResuming bool) {
	isResuming = hasQuorum && !w.hasQuorum && w.findFirstInPhase(phaseInFlight) != nil
	if w.hasQuorum = hasQuorum; isResuming {
		w.resumeTime = now.Add(resumeDelay)
	}
	return isResuming
}

func (w *window) isWaiting(hash header.Hash, now time.Time) bool {
	block := w.findBlock(hash)
	return block != nil && (block.phase == phaseQueued ||
		block.phase == phaseInFlight && block != w.findFirstInPhase(phaseInFlight) && now.Sub(w.lastProgress) < maxProgressDelay)
}
