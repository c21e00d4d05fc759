package dispersal

import (
	"cmp"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

// The Sender limits the blocks that are being broadcast, so that those of a burst finish in the order
// of their heights and servers hold few decoders. See journal/dispersal-costs.md.
const (
	// maxBroadcastBytes bounds the uncertified blocks in the window, unless there is only one.
	maxBroadcastBytes = 8 << 20
	// A block without a certificate stays in the window for windowDurationFactor times as long as the latest
	// certificate took, within these limits. Overloaded servers then still get one block at a time.
	windowDurationFactor                 = 3
	minWindowDuration, maxWindowDuration = 2 * time.Second, 6 * time.Second
	// Blocks beyond maxWaitingBytes start at once, which bounds the rows that cannot be evicted.
	maxWaitingBytes = maxOutgoingRowBytes / 2
)

// IsWaiting reports whether the block's first broadcast waits for the certificates of other blocks.
func (s *Sender) IsWaiting(hash header.Hash) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := s.findIndexLocked(hash)
	return index >= 0 && s.blocks[index].isWaiting()
}

func (b *outgoingBlock) isWaiting() bool { return b.windowExpiry.IsZero() }

func (b *outgoingBlock) isInWindow() bool { return time.Now().Before(b.windowExpiry) }

func (s *Sender) advanceWindow() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.advanceWindowLocked()
}

// advanceWindowLocked starts the waiting blocks that fit the window, the lowest first.
// Retries come last, so that they cannot starve new blocks.
func (s *Sender) advanceWindowLocked() {
	var waiting []*outgoingBlock
	var waitingBytes, broadcastBytes int
	for _, block := range s.blocks {
		switch {
		case block.isWaiting():
			waiting, waitingBytes = append(waiting, block), waitingBytes+block.geometry.QuadrantSize()
		case block.isInWindow() && block.isResumed:
			broadcastBytes += maxBroadcastBytes
		case block.isInWindow():
			broadcastBytes += block.geometry.QuadrantSize()
		}
	}
	slices.SortFunc(waiting, func(left, right *outgoingBlock) int {
		switch {
		case left.isRetry == right.isRetry:
			return cmp.Compare(left.header.Height, right.header.Height)
		case left.isRetry:
			return 1
		}
		return -1
	})
	for _, block := range waiting {
		size := block.geometry.QuadrantSize()
		if broadcastBytes > 0 && broadcastBytes+size > maxBroadcastBytes && waitingBytes <= maxWaitingBytes {
			return
		}
		broadcastBytes, waitingBytes = broadcastBytes+size, waitingBytes-size
		s.enterWindowLocked(block)
		s.beginAttemptLocked(block)
		s.assignRowsLocked(block)
		s.sendRootList(block)
	}
}

func (s *Sender) enterWindowLocked(block *outgoingBlock) {
	duration := min(max(windowDurationFactor*s.certificationDuration, minWindowDuration), maxWindowDuration)
	block.start, block.windowExpiry = time.Now(), time.Now().Add(duration)
	time.AfterFunc(duration, s.advanceWindow)
}

// updateQuorumLocked returns the started blocks to the window when a quorum of storage nodes is connected again.
// Each fills it, because the submissions that queued during the outage would otherwise overtake the slowest ones.
func (s *Sender) updateQuorumLocked() {
	network, hadQuorum := s.runtime.Network, s.hasQuorum
	s.hasQuorum = network.CountNodes(roster.RoleStorage, s.runtime.Mesh.IsConnected) >= network.Quorum()
	for _, block := range s.blocks {
		if s.hasQuorum && !hadQuorum && !block.isWaiting() {
			block.isResumed = true
			s.enterWindowLocked(block)
		}
	}
}
