package circuits

import (
	"cmp"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/sampler/step"
	"github.com/baltra/dasnet/internal/sampler/verdict"
)

const (
	// retryTimeout is how long an entry may take for a recent block that later ones have overtaken.
	retryTimeout = 10 * time.Second
	// suspectBlockReserve is the part of the budget that is not spent on blocks that seem withheld, so these starve no other.
	suspectBlockReserve = step.RetryBurst / 2
)

type plan struct {
	onion.HeightRange
	class     onion.Class
	isRenewal bool
}

// findTip returns the end of the run of rejected heights that follows the head, or the head. The next block is expected after it.
func (t *Table) findTip() uint64 {
	height := t.blocks.EstimateHead()
	for t.blocks.HasBlock(height+1, (*verdict.Block).IsRejected) {
		height++
	}
	return height
}

// needsSamples is false for a header without a joint certificate, so a withheld block causes no work.
func (t *Table) needsSamples(b *verdict.Block, class onion.Class) bool {
	return b.IsAwaitingSamples() && b.LacksClass(class) && t.HasPassed(b.RetryAt) && !t.blocks.IsPruned(b)
}

// findOwing returns a circuit that owes samples of the pending block b, or nil.
func (t *Table) findOwing(b *verdict.Block) *circuit {
	return t.findCircuit(func(c *circuit) bool { return c.coversHeight(b.Height) && t.needsSamples(b, c.Class) })
}

func (t *Table) isAwaited(c *circuit) bool {
	return slices.ContainsFunc(t.blocks.ListPending(c.Heights), func(b *verdict.Block) bool {
		return c.coversHeight(b.Height) && t.needsSamples(b, c.Class)
	})
}

// FindAwaitedBlock returns the lowest block whose samples are due from the entry, or nil.
func (t *Table) FindAwaitedBlock() *verdict.Block {
	for _, b := range t.blocks.Pending() {
		if t.HasPassed(b.DueAt) && t.findOwing(b) != nil {
			return b
		}
	}
	return nil
}

// HandleCertificate follows the joint certificate of b.
func (t *Table) HandleCertificate(b *verdict.Block) {
	if !b.WasOld() {
		t.CreditBlock()
	}
	t.abandonDiscardedReplies(b)
	t.setDueTime(b)
}

// setDueTime sets the head as DueHeight, because standbys may have delivered a lower
// block before a backlog began, which does not show that they would serve it now.
func (t *Table) setDueTime(b *verdict.Block) {
	var delay time.Duration
	switch {
	case t.blocks.IsOldHeight(b.Height):
		delay = step.OldBlockTimeout
	case isSuspect(b) || b.FaultScore > 0 && b.Height+2 <= t.blocks.Head():
		delay = retryTimeout
	case t.findCircuit(func(c *circuit) bool { return t.blocks.IsOldHeight(c.Heights.Last) }) != nil:
		delay = blockTransferTime // The replies of an old block may precede it on the link.
	}
	b.AskedAt, b.DueAt, b.DueHeight = t.Now, step.SelectLater(t.Now.Add(delay), t.failover.GraceEnd()), max(b.Height, t.blocks.Head())
}

// listExpectedHeights returns, in ascending order, the heights at which a block may be certified next.
// Concurrent blocks are certified in any order, so some lie below the head. Entries announce a header
// without its certificate only once that is overdue, and new circuits for its height would also carry the later blocks again.
func (t *Table) listExpectedHeights(dst []uint64, tip uint64) []uint64 {
	if t.backlog.IsOnDemand() {
		return dst
	}
	for height := max(t.blocks.Head(), step.Lookahead+1) - step.Lookahead; height < t.blocks.Head(); height++ {
		if t.backlog.IsFollowed(height) && t.blocks.SelectBlock(height) == nil {
			dst = append(dst, height)
		}
	}
	return append(dst, tip+1, tip+2)
}

// maintainCoverage keeps one circuit per class for each expected height and each missing sample, and no others.
func (t *Table) maintainCoverage() {
	tip := t.findTip()
	expected := t.listExpectedHeights(make([]uint64, 0, 2*step.Lookahead), tip)
	t.closeCircuits(func(c *circuit) bool {
		return c.Heights.Last <= tip && !slices.ContainsFunc(expected, c.Heights.Contains) && !t.isAwaited(c)
	})
	var plans []plan
	windowStart := t.backlog.FindWindowStart(func(b *verdict.Block) bool { return t.findOwing(b) != nil })
	for class := range onion.Class(onion.ClassCount) {
		heights, suspectHeights := t.listUncoveredHeights(class, expected, windowStart)
		plans = t.planCircuits(t.planCircuits(plans, class, heights, tip), class, suspectHeights, tip)
	}
	// The newest heights get the budget first. Beyond that, the order must not tell the entry a circuit's class.
	t.Random.Shuffle(len(plans), func(i, j int) { plans[i], plans[j] = plans[j], plans[i] })
	slices.SortStableFunc(plans, func(a, b plan) int { return cmp.Compare(min(b.Last, tip+1), min(a.Last, tip+1)) })
	for _, plan := range plans {
		t.executePlan(plan)
	}
}

// listUncoveredHeights lists the heights up to the last block that seems withheld separately, so that no later height shares their circuits.
func (t *Table) listUncoveredHeights(class onion.Class, expected []uint64, windowStart uint64) (heights, suspectHeights []uint64) {
	for _, b := range t.blocks.Pending() {
		switch {
		case !t.needsSamples(b, class) || t.findCovering(class, b.Height) != nil:
		case b.Height < windowStart && t.backlog.IsDeferrable(b):
		case isSuspect(b):
			suspectHeights = append(suspectHeights, b.Height)
		default:
			heights = append(heights, b.Height)
		}
	}
	for _, height := range expected {
		if t.findCovering(class, height) == nil {
			heights = append(heights, height)
		}
	}
	slices.Sort(heights)
	if len(suspectHeights) > 0 {
		lowerCount, _ := slices.BinarySearch(heights, slices.Max(suspectHeights))
		heights, suspectHeights = heights[lowerCount:], append(suspectHeights, heights[:lowerCount]...)
	}
	slices.Sort(suspectHeights)
	return heights, suspectHeights
}

// planCircuits covers heights, which are in ascending order, with as few circuits as waste few samples.
func (t *Table) planCircuits(plans []plan, class onion.Class, heights []uint64, tip uint64) []plan {
	for len(heights) > 0 {
		next := plan{HeightRange: onion.HeightRange{First: heights[0], Last: heights[0]}, class: class}
		lastPossible := next.First + onion.SpanLength - 1
		for _, height := range heights {
			if height <= min(next.Last+step.Lookahead, lastPossible, tip+1) {
				next.Last = height
			}
		}
		if next.First > tip+1 && next.First%onion.GroupLength == 0 {
			next = planRenewal(class, next.First)
		} else if next.Last > tip {
			next.Last = min(t.findUnscheduledEnd(class, next.Last), lastPossible)
		}
		plans = append(plans, next)
		nextIndex, _ := slices.BinarySearch(heights, next.Last+1)
		heights = heights[nextIndex:]
	}
	return plans
}

// findUnscheduledEnd returns the last height of a circuit that is not a renewal and must reach height.
// A colluding entry and exit can match a joining node's circuits by their timing, so those end as soon as
// a renewal can take over. Those of a failover do not, because all nodes would then renew together.
func (t *Table) findUnscheduledEnd(class onion.Class, height uint64) uint64 {
	spanEnd := findSpanEnd(class, height)
	if isJoining := t.connections.IsBootstrapping() && t.blocks.Head() > 0; isJoining {
		return min(spanEnd, (height+3*step.Lookahead)/onion.GroupLength*onion.GroupLength-1)
	}
	return spanEnd
}

// computeCost returns the arguments of SpendBudget for a circuit that covers the pending blocks.
func (t *Table) computeCost(plan plan, blocks []*verdict.Block) (cost, reserve int) {
	switch suspectCount := step.CountElements(blocks, isSuspect); {
	case plan.isRenewal && plan.First > t.findTip()+minRenewalLead:
	case plan.Last > t.blocks.Head():
		return 1, 0
	case suspectCount > 0 && suspectCount == len(blocks):
		return suspectCount, suspectBlockReserve
	}
	return 1, step.RetryReserve
}

// executePlan opens the planned circuit, unless a retry delay, the entry's quota or the budget forbids it.
func (t *Table) executePlan(plan plan) {
	if !t.IsValidHeight(plan.First) {
		return
	} else if !t.IsValidHeight(plan.Last) {
		plan.Last = t.EndHeight - 1
	}
	isUrgent := t.isUrgent(plan.HeightRange)
	if !t.HasPassed(t.reopenAt[step.EncodePenalties(isUrgent)]) || !isUrgent && len(t.circuits) >= lightproto.MaxCircuitCount/2 || !t.failover.ConfirmHints() {
		return
	}
	blocks, shardMask := t.blocks.ListPending(plan.HeightRange), plan.class.ShardMask()
	isCatchUp := slices.ContainsFunc(blocks, func(b *verdict.Block) bool { return b.WasOld() && b.RequestedShards&shardMask == 0 })
	if !isCatchUp && !t.SpendBudget(t.computeCost(plan, blocks)) {
		return
	}
	if !plan.isRenewal && !t.blocks.IsOldHeight(plan.Last) && !slices.ContainsFunc(blocks, isSuspect) {
		t.failover.ExtendGracePeriod()
	}
	for _, b := range blocks {
		b.RequestedShards |= shardMask
		t.setDueTime(b)
	}
	t.openCircuit(plan)
}
