package sampler

import (
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
)

// circuitTable holds the circuits through the entry.
type circuitTable struct {
	circuits      []*circuit // In the order of opening.
	lastCircuitID uint16
	// renewalLeads holds, by class, how many heights before its start the next renewal is sent.
	renewalLeads [onion.ClassCount]uint64
	renewAt      time.Time
	// reopenAt is the end of the retry delay of an overloaded circuit: at index 1 if it was urgent, and else at 0.
	reopenAt [2]time.Time
}

// circuitState is the state of a circuit in the table. A circuit that is lost, has failed or is unused leaves the table.
type circuitState uint8

const (
	circuitOpening circuitState = iota
	circuitEstablished
)

type circuit struct {
	onion.Request
	id    uint16
	keys  onion.Keys
	state circuitState
	// isRenewal marks a circuit that middles forward in one batch with other nodes' renewals.
	isRenewal bool
	// progressAt is when the circuit was opened, or last delivered the samples of a late block.
	progressAt evidence
	// invalidMask has bit i set if height Heights.First+i had an invalid reply.
	invalidMask uint32
}

func (s *Sampler) findCircuit(circuitID uint16) *circuit {
	for _, c := range s.circuits {
		if c.id == circuitID {
			return c
		}
	}
	return nil
}

func (s *Sampler) findCovering(class onion.Class, height uint64) *circuit {
	for _, c := range s.circuits {
		if c.Class == class && c.Heights.Contains(height) {
			return c
		}
	}
	return nil
}

func (s *Sampler) isSubscribed() bool {
	nextHeight := s.findTip() + 1
	for class := range onion.Class(onion.ClassCount) {
		if c := s.findCovering(class, nextHeight); c == nil || c.state != circuitEstablished {
			return false
		}
	}
	return true
}

// isUrgent reports whether heights include the newest block or a later one.
func (s *Sampler) isUrgent(heights onion.HeightRange) bool { return heights.Last >= s.head }

func (s *Sampler) openCircuit(class onion.Class, heights onion.HeightRange, isRenewal bool) {
	s.lastCircuitID++
	for s.findCircuit(s.lastCircuitID) != nil {
		s.lastCircuitID++
	}
	c := &circuit{id: s.lastCircuitID, isRenewal: isRenewal, progressAt: s.evidence}
	c.Subscription = onion.NewSubscription(class, heights, s.Secret.DeriveSeed)
	c.Entry = s.entry.relayIndex
	exit := s.takeKey(c, &s.exitKeys, s.chooseExit(c))
	c.Exit = exit.RelayIndex
	middle := s.takeKey(c, &s.middleKeys, s.chooseMiddle(c))
	c.Middle = middle.RelayIndex
	c.Validity = onion.Validity{IssueHeight: s.estimateHead(), Incarnation: s.entry.incarnations[c.Middle]}
	open := &lightproto.Open{Route: lightproto.Route{CircuitID: c.id, MiddleIndex: c.Middle, Heights: heights}}
	open.Layer, c.keys = c.Seal(s.Network, middle, exit)
	s.circuits = append(s.circuits, c)
	s.sendMessage(s.entry.connection, open)
}

func (s *Sampler) closeCircuit(c *circuit) {
	s.circuits = removeElement(s.circuits, c)
	s.queueMessage(s.entry.connection, &lightproto.Close{CircuitID: c.id})
}

// removeLostCircuit also postpones the renewals, which would compete with all nodes' replacements.
func (s *Sampler) removeLostCircuit(c *circuit) {
	s.circuits = removeElement(s.circuits, c)
	s.hasLostCircuit = true
	s.renewAt = s.now.Add(repairDelay/4 + s.drawDuration(repairDelay))
}

func (s *Sampler) handleCircuitStatus(status *lightproto.CircuitStatus) {
	c := s.findCircuit(status.CircuitID)
	if c == nil {
		return
	}
	if status.State == lightproto.CircuitEstablished {
		c.state = circuitEstablished
		return
	}
	if status.State == lightproto.CircuitOverloaded {
		s.reopenAt[encodePenalties(s.isUrgent(c.Heights))] = s.addJitter(lightproto.OverloadRetryDelay)
	}
	s.removeLostCircuit(c)
	s.chargeEntry(1)
}

// findFailure returns a block whose samples from c are invalid or overdue, or nil.
func (s *Sampler) findFailure(c *circuit) *block {
	for _, b := range s.listPending(c.Heights) {
		if !s.needsSamples(b, c.Class) {
			continue
		}
		timeout := sampleTimeout
		if b.isOld {
			timeout = archiveTimeout
		}
		isInvalid := c.invalidMask>>(b.height-c.Heights.First)&1 == 1
		if isInvalid || s.evidence-max(c.progressAt, b.certifiedAt) >= timeout {
			return b
		}
	}
	return nil
}

// closeFailedCircuits closes the circuits that have failed on a block, if the budget allows replacing them.
// Otherwise they stay for the next blocks.
func (s *Sampler) closeFailedCircuits() {
	if len(s.pending) == 0 || !s.hasSpareBudget() {
		return
	}
	var failed []*circuit
	var failedBlocks []*block
	var failedShards uint32
	for _, c := range s.circuits {
		if b := s.findFailure(c); b != nil {
			failed = append(failed, c)
			failedBlocks = append(failedBlocks, b)
			failedShards |= c.Class.ShardMask()
		}
	}
	if len(failed) == 0 {
		return
	}
	for _, b := range failedBlocks {
		s.delayRetries(b)
	}
	if failedShards == allShards {
		s.failEntry("all circuits failed")
		return
	}
	for _, c := range failed {
		s.closeCircuit(c)
		s.removeLostCircuit(c)
	}
	s.suspectPaths(failed)
	s.closeUntestedRenewals()
	// A round of failures delays a verdict however few circuits it involves.
	s.chargeEntry(min(len(failed), onion.ClassCount) + onion.ClassCount)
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
		b.retryAt = s.addJitter(computeBackoff(answerTimeout, rebalanceInterval, 2*(roundCount-1)))
	}
}
