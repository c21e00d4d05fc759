package circuits

import (
	"errors"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/sampler/failover"
	"github.com/baltra/dasnet/internal/sampler/step"
	"github.com/baltra/dasnet/internal/sampler/verdict"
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

var faultReasons = map[replyFault]string{middleFault: "the middle's layer is invalid", exitFault: "the exit's layer is invalid", sampleFault: "a sample is invalid"}

// isSuspect reports whether the pending block b seems withheld.
func isSuspect(b *verdict.Block) bool { return b.FaultScore > suspectBlockScore }

// HandleReplies decrypts replies in place. Relays replace a missing reply with a dummy, so an invalid one is all that the node needs to retry.
func (t *Table) HandleReplies(replies *lightproto.Replies) {
	b := t.blocks.Find(replies.HeaderHash)
	if b == nil || b.Sampling == nil && !b.IsDecidedOrSampling() {
		for circuitID := range replies.All() {
			if c := t.findByID(circuitID); c != nil {
				c.discardedHeight = t.blocks.Head()
			}
		}
		return
	}
	if b.Sampling == nil || replies.ReplySize != onion.GetExitReplySize(b.Geometry())+onion.MiddleReplyOverhead {
		return
	}
	opened, circuits, faults := make([]verdict.Reply, 0, onion.ClassCount), make([]*circuit, 0, onion.ClassCount), make([]replyFault, 0, onion.ClassCount)
	for circuitID, ciphertext := range replies.All() {
		c := t.findByID(circuitID)
		if c == nil || !c.Heights.Contains(b.Height) || !b.LacksClass(c.Class) {
			continue
		}
		samples, err := c.keys.OpenReply(&b.Hash, ciphertext)
		fault := sampleFault
		if errors.Is(err, onion.ErrMiddleLayer) {
			samples, fault = nil, middleFault
		} else if err != nil {
			samples, fault = nil, exitFault
		}
		opened, circuits, faults = append(opened, verdict.Reply{Request: &c.Request, Samples: samples}), append(circuits, c), append(faults, fault)
	}
	t.blocks.AddReplies(b, opened, func() {
		for index, c := range circuits {
			if opened[index].IsValid {
				c.isEstablished, c.abandonedMask = true, c.abandonedMask&^c.getHeightBit(b.Height)
				t.recordWorkingPath(c, b.Height)
				t.recordReplyDelay(c, b)
			}
		}
		for index, c := range circuits {
			if b.IsAwaitingSamples() && b.LacksClass(c.Class) && c.coversHeight(b.Height) && slices.Contains(t.circuits, c) {
				t.handleFault(c, b, faults[index])
			}
		}
	})
}

// handleFault makes maintainCoverage request the samples of b that c has failed to deliver on a new path.
// A circuit whose exit answered stays for the next blocks, because the block may be withheld.
func (t *Table) handleFault(c *circuit, b *verdict.Block, fault replyFault) {
	t.Logger.Debug("circuit lost", "reason", faultReasons[fault])
	t.blocks.RecordLostCircuit()
	t.suspectPath(c, fault)
	b.FaultScore += int(fault)
	if fault == middleFault && len(b.EntryFaults) < step.RetryBurst {
		b.EntryFaults = append(b.EntryFaults, c.Entry)
	}
	if roundCount := b.FaultScore/suspectBlockScore - 2; roundCount > 0 {
		b.RetryAt = t.AddJitter(step.ComputeBackoff(step.AnswerTimeout, step.RebalanceInterval, 3*(roundCount-1)))
	}
	if fault == sampleFault || !t.HasSpareBudget() {
		c.abandonedMask |= c.getHeightBit(b.Height)
		return
	}
	t.closeCircuits(func(other *circuit) bool { return other == c })
	if fault == middleFault && t.isUrgent(c.Heights) {
		t.failover.ChargeEntry(failover.InvalidReplyCost)
	} else if fault == middleFault {
		t.failover.ChargeEntry(failover.LostCircuitCost) // A catch-up has many circuits through each middle.
	}
}

// abandonDiscardedReplies makes new circuits request b if its replies may have preceded its header.
// That happens if a circuit spans a height that was certified before the subscription.
func (t *Table) abandonDiscardedReplies(b *verdict.Block) {
	for _, c := range t.circuits {
		if c.coversHeight(b.Height) && b.Height <= c.discardedHeight && b.LacksClass(c.Class) {
			c.abandonedMask |= c.getHeightBit(b.Height)
			t.blocks.RecordLostCircuit()
		}
	}
}

// AbandonClass makes a new circuit request the samples of class of b.
func (t *Table) AbandonClass(b *verdict.Block, class onion.Class) {
	for c := t.findCovering(class, b.Height); c != nil; c = t.findCovering(class, b.Height) {
		c.abandonedMask |= c.getHeightBit(b.Height)
	}
}

// HandleAvailable closes the circuits that failed at a height that others have shown to be available. Once the entry has delivered
// a recent block, faults that other entries may have caused no longer count against any block, which would otherwise seem withheld.
func (t *Table) HandleAvailable(height uint64) {
	t.closeCircuits(func(c *circuit) bool { return c.Heights.Contains(height) && !c.coversHeight(height) })
	if t.blocks.IsOldHeight(height) || !t.connections.HasEntry() {
		return
	}
	for _, b := range t.blocks.Pending() {
		faultCount := len(b.EntryFaults)
		b.EntryFaults = slices.DeleteFunc(b.EntryFaults, func(entryIndex int) bool { return entryIndex != t.connections.Entry().RelayIndex })
		if faultCount > len(b.EntryFaults) {
			b.FaultScore, b.RetryAt = b.FaultScore-(faultCount-len(b.EntryFaults))*int(middleFault), time.Time{}
		}
	}
}
