// Package circuits keeps one circuit per class for each height that a light node expects or samples.
// It draws their paths, renews them, opens their replies, and retries on other paths.
package circuits

import (
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/sampler/backlog"
	"github.com/baltra/dasnet/internal/sampler/connections"
	"github.com/baltra/dasnet/internal/sampler/failover"
	"github.com/baltra/dasnet/internal/sampler/step"
	"github.com/baltra/dasnet/internal/sampler/verdict"
)

// Table holds the circuits through the entry. A circuit that is lost, has failed or is unused leaves it.
type Table struct {
	*step.Environment
	connections *connections.Table
	blocks      *verdict.Table
	failover    *failover.Manager
	backlog     *backlog.Tracker

	circuits      []*circuit // In the order of opening.
	lastCircuitID uint16
	// reopenAt is the end of the retry delay of an overloaded circuit: at index 1 if it was urgent, and else at 0.
	reopenAt [2]time.Time
	renewalSchedule
	pathState
	congestion congestionState
}

type circuit struct {
	onion.Request
	id       uint16
	keys     onion.Keys
	openedAt time.Time
	// isRenewal marks a circuit that middles forward in one batch with other nodes' renewals.
	isRenewal, isEstablished bool
	// Bit i of abandonedMask is set if another circuit takes over at height Heights.First+i.
	abandonedMask uint32
	// discardedHeight is the head at which the circuit last had a reply for a header that the node lacked, or 0. No relay repeats a reply.
	discardedHeight uint64
	// hadDownExit is set if the node had no better exit when it drew the path.
	hadDownExit bool
	// hadZeroWeight is set if the node had no better middle or exit. isDraining is set once either has lost its weight.
	hadZeroWeight, isDraining bool
}

func (c *circuit) getHeightBit(height uint64) uint32 { return 1 << (height - c.Heights.First) }

func (c *circuit) coversHeight(height uint64) bool {
	return c.Heights.Contains(height) && c.abandonedMask&c.getHeightBit(height) == 0
}

// New returns an empty Table.
func New(environment *step.Environment, table *connections.Table, blocks *verdict.Table, manager *failover.Manager, tracker *backlog.Tracker) *Table {
	t := &Table{Environment: environment, connections: table, blocks: blocks, failover: manager, backlog: tracker}
	t.batchPhase = t.Random.Uint64N(batchLength)
	return t
}

// Advance opens and closes circuits. It requires an entry.
func (t *Table) Advance() {
	t.closeLostCircuits()
	t.drainCircuits()
	t.maintainCoverage()
	t.renewCircuits()
}

// ScheduleTicks registers the table's deadlines.
func (t *Table) ScheduleTicks() {
	t.ScheduleTick(t.reopenAt[0], t.reopenAt[1], t.renewAt, t.congestion.probeAt)
	if t.connections.HasEntry() && len(t.circuits) < onion.ClassCount { // The budget may refill.
		t.ScheduleTick(t.Now.Add(step.RetryInterval))
	}
}

// findCircuit returns the first circuit for which isMatch is true, or nil.
func (t *Table) findCircuit(isMatch func(*circuit) bool) *circuit {
	if index := slices.IndexFunc(t.circuits, isMatch); index >= 0 {
		return t.circuits[index]
	}
	return nil
}

func (t *Table) findByID(circuitID uint16) *circuit {
	return t.findCircuit(func(c *circuit) bool { return c.id == circuitID })
}

func (t *Table) findCovering(class onion.Class, height uint64) *circuit {
	return t.findCircuit(func(c *circuit) bool { return c.Class == class && c.coversHeight(height) })
}

// IsSubscribed reports whether middles have confirmed all circuits for the next block.
func (t *Table) IsSubscribed() bool {
	nextHeight := t.findTip() + 1
	for class := range onion.Class(onion.ClassCount) {
		if c := t.findCovering(class, nextHeight); c == nil || !c.isEstablished {
			return false
		}
	}
	return true
}

// IsUnscheduledExit reports whether relayIndex is the exit of a circuit that is not a renewal.
func (t *Table) IsUnscheduledExit(relayIndex int) bool {
	return t.findCircuit(func(c *circuit) bool { return !c.isRenewal && c.Exit == relayIndex }) != nil
}

// isUrgent reports whether heights include the newest block or a later one.
func (t *Table) isUrgent(heights onion.HeightRange) bool { return heights.Last >= t.blocks.Head() }

func (t *Table) openCircuit(plan plan) {
	for t.lastCircuitID++; t.findByID(t.lastCircuitID) != nil; {
		t.lastCircuitID++
	}
	entry := t.connections.Entry()
	c := &circuit{id: t.lastCircuitID, openedAt: t.Now, isRenewal: plan.isRenewal}
	c.Subscription = t.Secret.NewSubscription(plan.class, plan.HeightRange)
	c.Path = t.DrawPath(c.Subscription, plan.isRenewal)
	c.hadDownExit, c.hadZeroWeight = t.failover.IsDown(c.Exit), t.hasZeroWeight(c)
	c.Validity = onion.Validity{IssueHeight: t.blocks.EstimateHead(), Incarnation: t.failover.Incarnations()[c.Middle]}
	open := &lightproto.Open{Route: lightproto.Route{CircuitID: c.id, MiddleIndex: c.Middle, Heights: c.Heights}}
	open.Layer, c.keys = c.Seal(t.Network, t.takeKey(c, &t.middleKeys, c.Middle), t.takeKey(c, &t.exitKeys, c.Exit))
	t.circuits = append(t.circuits, c)
	t.connections.SendMessage(entry, open)
}

// closeCircuits closes the circuits for which isMatch is true, with the next write to the entry.
func (t *Table) closeCircuits(isMatch func(*circuit) bool) {
	t.circuits = slices.DeleteFunc(t.circuits, func(c *circuit) bool {
		shouldClose := isMatch(c)
		if shouldClose {
			t.connections.QueueMessage(t.connections.Entry(), &lightproto.Close{CircuitID: c.id})
		}
		return shouldClose
	})
}

// CloseUnawaited closes every circuit that owes no samples.
func (t *Table) CloseUnawaited() { t.closeCircuits(func(c *circuit) bool { return !t.isAwaited(c) }) }

// recordLoss also postpones renewals and spare keys, which would compete with all nodes' replacements.
func (t *Table) recordLoss() {
	t.blocks.RecordLostCircuit()
	t.PostponeRenewals(SpareKeyDelay / 2)
}

// HandleLeave follows the end of a subscription. The node forgets what an entry that has failed made other relays look like.
func (t *Table) HandleLeave(hasFailed bool) {
	if len(t.circuits) > 0 {
		t.recordLoss()
	}
	if hasFailed {
		t.suspects, t.workingRelays = nil, nil
	}
	t.circuits, t.congestion = nil, congestionState{}
}

// HandleStatus processes a CircuitStatus from the entry.
func (t *Table) HandleStatus(status *lightproto.CircuitStatus) {
	c, reason := t.findByID(status.CircuitID), "a relay has ended it"
	switch {
	case c == nil:
		return
	case status.State == lightproto.CircuitEstablished:
		c.isEstablished = true
		return
	case status.State == lightproto.CircuitOverloaded:
		t.reopenAt[step.EncodePenalties(t.isUrgent(c.Heights))] = t.AddJitter(lightproto.OverloadRetryDelay)
		reason = "a relay is overloaded"
	case !c.isEstablished && !t.failover.IsDown(c.Middle) && !t.failover.IsDown(c.Exit):
		t.suspectPath(c, exitFault) // The middle disagrees with the entry's hints, and would refuse the same path again.
	}
	t.Logger.Debug("circuit lost", "reason", reason)
	t.circuits = step.RemoveElement(t.circuits, c)
	t.recordLoss()
	t.failover.ChargeEntry(failover.LostCircuitCost)
}
