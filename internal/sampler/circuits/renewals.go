package circuits

import (
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/sampler/step"
	"github.com/baltra/dasnet/internal/sampler/verdict"
)

const (
	// minRenewalLead is the lead, in heights, at which middles forward renewals. One that misses that batch costs the exit far more.
	minRenewalLead = 6
	// batchLength heights separate two batches of renewals. At 4 s that is just within the interval of a keepalive.
	batchLength = 3 * step.Lookahead
	// A batch holds the renewals within batchLead, so that each precedes its first height by at least 8.
	batchLead = batchLength + 2*step.Lookahead - 1
	// maxSpareKeyCount usually leaves a key for each class after a third of the relays fail.
	maxSpareKeyCount = 2 * onion.ClassCount
	// spareKeysPerWrite spreads the keys that replace those of a failover over minutes.
	spareKeysPerWrite = 4
	// SpareKeyDelay after a join keeps short sessions from making keys that they will not use.
	SpareKeyDelay = 2 * time.Minute
)

// renewalSchedule times the work that no verdict awaits. Renewals, spare keys and the entry's keepalive share one write.
type renewalSchedule struct {
	// A batch is due once the tip reaches batchHeight. That is congruent to the random batchPhase, so that all nodes' batches are spread evenly.
	batchHeight, batchPhase uint64
	renewAt                 time.Time // Zero unless a write is due.
	// Until postponedUntil, only the renewals within minRenewalLead are sent. No spare key is sent before prepareAt.
	postponedUntil, prepareAt time.Time
}

// findSpanEnd returns the last height of the span of class that contains height. Spans are the same for all
// nodes. If they depended on when a node joined, exits could answer all circuits of one cohort and no others.
func findSpanEnd(class onion.Class, height uint64) uint64 {
	return height + onion.SpanLength - 1 - (height-uint64(class)*onion.GroupLength)%onion.SpanLength
}

func planRenewal(class onion.Class, firstHeight uint64) plan {
	return plan{onion.HeightRange{First: firstHeight, Last: findSpanEnd(class, firstHeight)}, class, true}
}

// planRenewals continues each class whose last circuit ends within maxLead heights.
func (t *Table) planRenewals(maxLead uint64) (plans []plan) {
	tip := t.findTip()
	for _, c := range t.circuits {
		if next := c.Heights.Last + 1; tip < c.Heights.Last && next <= tip+maxLead && t.findCovering(c.Class, next) == nil {
			plans = append(plans, planRenewal(c.Class, next))
		}
	}
	slices.SortFunc(plans, func(a, b plan) int { return int(a.class) - int(b.class) })
	return slices.Compact(plans)
}

func (t *Table) renewCircuits() {
	// While replies fail, a renewal would use untested relays.
	isSeekingPaths := slices.ContainsFunc(t.blocks.Pending(), func(b *verdict.Block) bool { return b.FaultScore > 0 && t.findOwing(b) != nil })
	if t.backlog.IsOnDemand() || isSeekingPaths {
		return
	}
	tip, maxLead := t.findTip(), uint64(minRenewalLead)
	isBatchDue := tip >= t.batchHeight || tip+batchLength < t.batchHeight // The tip falls if the network uses heights again.
	if t.renewAt.IsZero() && (isBatchDue || len(t.planRenewals(maxLead)) > 0) {
		t.renewAt = t.AddJitter(step.BackgroundDelay)
	}
	if t.renewAt.IsZero() || !t.HasPassed(t.renewAt) {
		return
	}
	if t.renewAt = (time.Time{}); isBatchDue {
		t.batchHeight = tip + batchLength - (tip+t.batchPhase)%batchLength
	}
	if isBatchDue && t.HasPassed(t.postponedUntil) {
		maxLead = batchLead
	}
	plans := t.planRenewals(maxLead)
	t.Random.Shuffle(len(plans), func(i, j int) { plans[i], plans[j] = plans[j], plans[i] })
	for _, plan := range plans {
		t.executePlan(plan)
	}
	if entry := t.connections.Entry(); entry.IsWriting() {
		t.addSpareKeys(spareKeysPerWrite)
		t.connections.PollOnce(entry)
	}
}

// AddAllSpareKeys is for a node that has joined a network without any block, whose relays are idle.
func (t *Table) AddAllSpareKeys() {
	if t.connections.HasEntry() && !t.backlog.IsOnDemand() {
		t.addSpareKeys(maxSpareKeyCount)
	}
}

// DiscardSpareKeys follows the end of the last connection. The entry has seen the keys, and would recognize the node by them at its next address.
func (t *Table) DiscardSpareKeys() { t.middleKeys, t.exitKeys = nil, nil }

// PostponeRenewals sends no early renewal for some seconds, and no spare key for at least spareKeyDelay.
func (t *Table) PostponeRenewals(spareKeyDelay time.Duration) {
	t.postponedUntil = t.Now.Add(step.RepairDelay/4 + t.DrawDuration(step.RepairDelay))
	t.prepareAt = step.SelectLater(t.prepareAt, t.AddJitter(spareKeyDelay))
}

// ExpireSpareKey makes room for a new key, because relays forget the oldest ones.
func (t *Table) ExpireSpareKey() { t.exitKeys = t.exitKeys[min(1, len(t.exitKeys)):] }

// spareKeys are for random relays, which have been sent an onion.Preparation.
// Both ends compute them while idle, so that a failover waits for neither.
type spareKeys []onion.Encapsulation

func (k spareKeys) countKeys(relayIndex int) int {
	return step.CountElements(k, func(key onion.Encapsulation) bool { return key.RelayIndex == relayIndex })
}

// takeKey returns a key for one layer of c. A renewal is not urgent, and leaves the spare keys.
func (t *Table) takeKey(c *circuit, keys *spareKeys, relayIndex int) onion.Encapsulation {
	for index, key := range *keys {
		if key.RelayIndex == relayIndex && !c.isRenewal {
			*keys = slices.Delete(*keys, index, index+1)
			return key
		}
	}
	return onion.Encapsulate(t.Network, relayIndex)
}

// addSpareKeys adds up to count keys for middles and as many for exits, if the node is idle.
func (t *Table) addSpareKeys(count int) {
	countMissing := func() int { return maxSpareKeyCount - min(len(t.middleKeys), len(t.exitKeys)) }
	if countMissing() == 0 || !t.HasPassed(t.prepareAt) || slices.ContainsFunc(t.circuits, t.isAwaited) {
		return
	}
	isUnusable := func(key onion.Encapsulation) bool { return t.failover.IsDown(key.RelayIndex) }
	t.middleKeys, t.exitKeys = slices.DeleteFunc(t.middleKeys, isUnusable), slices.DeleteFunc(t.exitKeys, isUnusable)
	entry := t.connections.Entry()
	for range min(count, countMissing()) {
		exit := t.addSpareKey(&t.exitKeys, entry.RelayIndex)
		middle := t.addSpareKey(&t.middleKeys, exit.RelayIndex)
		t.connections.SendMessage(entry, &lightproto.Prepare{MiddleIndex: middle.RelayIndex, Preparation: onion.SealPreparation(middle, exit)})
	}
}

// addSpareKey spreads keys evenly over the relays that are not contacts. It replaces the oldest of a full set.
func (t *Table) addSpareKey(keys *spareKeys, excludedIndex int) onion.Encapsulation {
	key := onion.Encapsulate(t.Network, t.chooseLowestPenalty(func(relayIndex int) int {
		isExcluded := relayIndex == t.connections.Entry().RelayIndex || relayIndex == excludedIndex
		return step.EncodePenalties(isExcluded, t.failover.IsDown(relayIndex), t.connections.IsContact(relayIndex))*(maxSpareKeyCount+1) + keys.countKeys(relayIndex)
	}))
	*keys = step.AppendBounded(*keys, key, maxSpareKeyCount)
	return key
}
