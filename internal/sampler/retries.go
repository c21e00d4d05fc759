package sampler

import (
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/onion"
)

// replyFault says which layer of a reply was the first invalid one. Its value is the weight
// with which it counts against the block, because only an exit can know that a block is withheld.
type replyFault int

const (
	middleFault replyFault = 1 // Or the entry's.
	exitFault   replyFault = 2 // Or the middle's.
	sampleFault replyFault = 4 // The exit has sealed an invalid sample.

	// suspectBlockScore is the sum of faults above which a block's retries have the lowest priority.
	// One dummy per class, as in an outage, does not exceed it. Each multiple from the third on lengthens their backoff.
	suspectBlockScore = 2 * onion.ClassCount
)

func (b *block) isSuspect() bool { return b.faultScore > suspectBlockScore }

func (s *Sampler) awaitsSamples(c *circuit, b *block) bool {
	return c.coversHeight(b.height) && s.needsSamples(b, c.Class)
}

// handleFault makes maintainCoverage request the samples of b that c has failed to deliver on a new path.
// A circuit whose exit answered stays for the next blocks, because the block may be withheld.
func (s *Sampler) handleFault(c *circuit, b *block, fault replyFault) {
	s.hasLostCircuit = true
	s.suspectPath(c, fault)
	b.faultScore += int(fault)
	if fault == middleFault && len(b.entryFaults) < retryBurst {
		b.entryFaults = append(b.entryFaults, c.Entry)
	}
	if roundCount := b.faultScore/suspectBlockScore - 2; roundCount > 0 {
		b.retryAt = s.addJitter(computeBackoff(answerTimeout, rebalanceInterval, 3*(roundCount-1)))
	}
	if fault == sampleFault || !s.hasSpareBudget() {
		c.abandonedMask |= c.getHeightBit(b.height)
		return
	}
	s.closeCircuit(c)
	if fault == middleFault && s.isUrgent(c.Heights) {
		s.chargeEntry(invalidReplyCost)
	} else if fault == middleFault {
		s.chargeEntry(lostCircuitCost) // A catch-up has many circuits through each middle.
	}
}

// discountFormerEntries follows a block that the entry has delivered. Faults that other entries
// may have caused then no longer count against any block, which would otherwise seem withheld.
func (s *Sampler) discountFormerEntries() {
	for _, b := range s.pending {
		faultCount := len(b.entryFaults)
		b.entryFaults = slices.DeleteFunc(b.entryFaults, func(entryIndex int) bool { return entryIndex != s.entry.relayIndex })
		if faultCount > len(b.entryFaults) {
			b.faultScore -= (faultCount - len(b.entryFaults)) * int(middleFault)
			b.retryAt = time.Time{}
		}
	}
}

// replaceFailedCircuits closes the circuits that failed at a height that others have shown to be available.
func (s *Sampler) replaceFailedCircuits(height uint64) {
	for _, c := range slices.Backward(s.circuits) {
		if c.Heights.Contains(height) && !c.coversHeight(height) {
			s.closeCircuit(c)
		}
	}
}
