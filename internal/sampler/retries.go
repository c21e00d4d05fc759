package sampler

import (
	"math/bits"
	"slices"

	"github.com/baltra/dasnet/internal/protocol/onion"
)

// failureKind is the worst way in which a circuit has failed on a block.
type failureKind uint8

const (
	noFailure failureKind = iota
	exitFailure
	// In the following kinds, any of the three relays may be at fault.
	corruptionFailure
	timeoutFailure
)

func (s *Sampler) awaitsSamples(c *circuit, b *block) bool {
	return c.coversHeight(b.height) && s.needsSamples(b, c.Class)
}

func (s *Sampler) classifyFailure(c *circuit, b *block) failureKind {
	timeout := sampleTimeout
	if b.isOld {
		timeout = archiveTimeout
	}
	switch {
	case !s.awaitsSamples(c, b):
		return noFailure
	case c.corruptMask&c.getHeightBit(b.height) != 0:
		return corruptionFailure
	case c.invalidMask&c.getHeightBit(b.height) != 0:
		return exitFailure
	case s.evidence-max(c.progressAt, b.certifiedAt) >= timeout:
		return timeoutFailure
	}
	return noFailure
}

// abandonHeights gives up on all samples that c owes, if it has failed on any, and returns the blocks on which it has.
func (s *Sampler) abandonHeights(c *circuit) (kind failureKind, failedOn []*block) {
	blocks := s.listPending(c.Heights)
	for _, b := range blocks {
		if blockKind := s.classifyFailure(c, b); blockKind != noFailure {
			kind = max(kind, blockKind)
			failedOn = append(failedOn, b)
		}
	}
	for _, b := range blocks {
		if kind != noFailure && b.isCertified && c.Class.ShardMask()&^b.verifiedShards != 0 {
			c.abandonedMask |= c.getHeightBit(b.height)
		}
	}
	return kind, failedOn
}

// abandonFailedSamples makes maintainCoverage request invalid and overdue samples on new paths, if the budget allows
// that. A circuit whose exit answered stays for the next blocks, because the block may be withheld.
func (s *Sampler) abandonFailedSamples() {
	if len(s.pending) == 0 || !s.hasSpareBudget() {
		return
	}
	var failed []*circuit
	var failedBlocks []*block
	hasTimeout := false
	var suspectShards uint32
	for _, c := range slices.Backward(s.circuits) {
		kind, failedOn := s.abandonHeights(c)
		failedBlocks = append(failedBlocks, failedOn...)
		hasTimeout = hasTimeout || kind == timeoutFailure
		if kind != noFailure {
			failed = append(failed, c)
		}
		if kind >= corruptionFailure {
			suspectShards |= c.Class.ShardMask()
			s.closeCircuit(c)
		}
	}
	if len(failed) == 0 {
		return
	}
	for _, b := range failedBlocks {
		s.delayRetries(b)
	}
	s.hasLostCircuit = true
	s.entry.failureScore += bits.OnesCount32(suspectShards) / onion.ShardsPerClass
	if s.entry.failureScore >= onion.ClassCount || suspectShards == allShards {
		s.failEntry("nearly all circuits failed")
		return
	}
	s.suspectPaths(failed)
	if suspectShards != 0 {
		s.closeUntestedRenewals()
	}
	if hasTimeout { // It delays a verdict however few classes it involves.
		suspectShards = allShards
	}
	s.chargeEntry(bits.OnesCount32(suspectShards) / onion.ShardsPerClass)
}

// replaceFailedCircuits closes the circuits that failed at a height that others have shown to be available.
func (s *Sampler) replaceFailedCircuits(height uint64) {
	s.entry.failureScore = 0
	hasClosed := false
	for _, c := range slices.Backward(s.circuits) {
		if c.Heights.Contains(height) && !c.coversHeight(height) {
			s.closeCircuit(c)
			hasClosed = true
		}
	}
	if hasClosed {
		s.closeUntestedRenewals()
	}
}

// closeUntestedRenewals closes the circuits that have not started and whose relays are
// not known to work. Each would otherwise delay a later block by a timeout of its own.
func (s *Sampler) closeUntestedRenewals() {
	working := s.workingRelays
	for _, c := range slices.Backward(s.circuits) {
		isTested := slices.Contains(working, c.Middle) && slices.Contains(working, c.Exit)
		if c.Heights.First > s.head && !isTested {
			s.closeCircuit(c)
		}
	}
}

// delayRetries backs off from a block that fails on many paths.
func (s *Sampler) delayRetries(b *block) {
	b.failureCount++
	if roundCount := b.failureCount/(2*onion.ClassCount) - 2; roundCount > 0 {
		b.retryAt = s.addJitter(computeBackoff(answerTimeout, rebalanceInterval, 3*(roundCount-1)))
	}
}
