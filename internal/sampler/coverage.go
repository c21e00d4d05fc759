package sampler

import (
	"cmp"
	"slices"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
)

// estimateHead trusts the entry's pruned height until a block confirms the node's own head,
// because a network that was idle for its whole retention has no certificate left to show.
func (s *Sampler) estimateHead() uint64 {
	if s.hasEntry() && s.liveHeight == 0 {
		return max(s.head, s.entry.prunedHeight)
	}
	return s.head
}

// findTip returns the end of the run of rejected heights that follows the head, or the head. The next block is expected after it.
func (s *Sampler) findTip() uint64 {
	height := s.estimateHead()
	for slices.ContainsFunc(s.blocksByHeight[height+1], (*block).isRejected) {
		height++
	}
	return height
}

// needsSamples is false for a header without a joint certificate, so a withheld block causes no work.
func (s *Sampler) needsSamples(b *block, class onion.Class) bool {
	return b.isCertified && class.ShardMask()&^b.verifiedShards != 0 && s.hasPassed(b.retryAt) && !s.isPruned(b)
}

// listExpectedHeights returns, in ascending order, the heights at which a block may be certified next.
// Concurrent blocks are certified in any order, so some lie below the head.
func (s *Sampler) listExpectedHeights(dst []uint64, tip uint64) []uint64 {
	if s.isOnDemand {
		return dst
	}
	for height := max(s.head, lookahead+1) - lookahead; height < s.head; height++ {
		if s.lacksDecidedHeader(height) {
			dst = append(dst, height)
		}
	}
	return append(dst, tip+1, tip+2)
}

// maintainCoverage keeps one circuit per class for each expected height and each missing sample, and no others.
func (s *Sampler) maintainCoverage() {
	tip := s.findTip()
	expected := s.listExpectedHeights(make([]uint64, 0, 2*lookahead), tip)
	for _, c := range slices.Backward(s.circuits) {
		if c.Heights.Last <= tip && !slices.ContainsFunc(expected, c.Heights.Contains) && !s.isAwaited(c) {
			s.closeCircuit(c)
		}
	}
	var plans []circuitPlan
	windowStart := s.findWindowStart()
	for class := range onion.Class(onion.ClassCount) {
		heights, suspectHeights := s.listUncoveredHeights(class, expected, windowStart)
		plans = s.planCircuits(s.planCircuits(plans, class, heights, tip), class, suspectHeights, tip)
	}
	// The newest heights get the budget first. Beyond that, the order must not tell the entry a circuit's class.
	s.Random.Shuffle(len(plans), func(i, j int) { plans[i], plans[j] = plans[j], plans[i] })
	slices.SortStableFunc(plans, func(a, b circuitPlan) int { return cmp.Compare(min(b.Last, tip+1), min(a.Last, tip+1)) })
	for _, plan := range plans {
		s.executePlan(plan)
	}
}

func (s *Sampler) isAwaited(c *circuit) bool {
	return slices.ContainsFunc(s.listPending(c.Heights), func(b *block) bool { return s.awaitsSamples(c, b) })
}

func (s *Sampler) isAwaitingSamples() bool { return slices.ContainsFunc(s.circuits, s.isAwaited) }

// listUncoveredHeights lists the heights up to the last block that seems withheld separately, so that no later height shares their circuits.
func (s *Sampler) listUncoveredHeights(class onion.Class, expected []uint64, windowStart uint64) (heights, suspectHeights []uint64) {
	for _, b := range s.pending {
		switch {
		case !s.needsSamples(b, class) || s.findCovering(class, b.height) != nil:
		case b.height < windowStart && s.isDeferrable(b):
		case b.isSuspect():
			suspectHeights = append(suspectHeights, b.height)
		default:
			heights = append(heights, b.height)
		}
	}
	for _, height := range expected {
		if s.findCovering(class, height) == nil {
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

type circuitPlan struct {
	onion.HeightRange
	class     onion.Class
	isRenewal bool
}

// findSpanEnd returns the last height of the span of class that contains height. Spans are the same for all
// nodes. If they depended on when a node joined, exits could answer all circuits of one cohort and no others.
func findSpanEnd(class onion.Class, height uint64) uint64 {
	return height + onion.SpanLength - 1 - (height-uint64(class)*onion.GroupLength)%onion.SpanLength
}

func planRenewal(class onion.Class, firstHeight uint64) circuitPlan {
	return circuitPlan{onion.HeightRange{First: firstHeight, Last: findSpanEnd(class, firstHeight)}, class, true}
}

// planCircuits covers heights, which are in ascending order, with as few circuits as waste few samples.
func (s *Sampler) planCircuits(plans []circuitPlan, class onion.Class, heights []uint64, tip uint64) []circuitPlan {
	for len(heights) > 0 {
		plan := circuitPlan{HeightRange: onion.HeightRange{First: heights[0], Last: heights[0]}, class: class}
		lastPossible := plan.First + onion.SpanLength - 1
		for _, height := range heights {
			if height <= min(plan.Last+lookahead, lastPossible, tip+1) {
				plan.Last = height
			}
		}
		if plan.First > tip+1 && plan.First%onion.GroupLength == 0 {
			plan = planRenewal(class, plan.First)
		} else if plan.Last > tip {
			plan.Last = min(s.findUnscheduledEnd(class, plan.Last), lastPossible)
		}
		plans = append(plans, plan)
		nextIndex, _ := slices.BinarySearch(heights, plan.Last+1)
		heights = heights[nextIndex:]
	}
	return plans
}

// findUnscheduledEnd returns the last height of a circuit that is not a renewal and must reach height.
// A colluding entry and exit can match a joining node's circuits by their timing, so those end as soon as
// a renewal can take over. Those of a failover do not, because all nodes would then renew together.
func (s *Sampler) findUnscheduledEnd(class onion.Class, height uint64) uint64 {
	spanEnd := findSpanEnd(class, height)
	if isJoining := s.isBootstrapping && s.head > 0; isJoining {
		return min(spanEnd, (height+3*lookahead)/onion.GroupLength*onion.GroupLength-1)
	}
	return spanEnd
}

// planRenewals continues each class some heights before its circuit ends. The random leads spread the work.
// Lateness postpones a renewal only so far, because one that misses its batch costs the exit far more.
func (s *Sampler) planRenewals() (plans []circuitPlan) {
	isSeekingPaths := s.hasSuspects() && s.isAwaitingSamples() // A renewal would use untested relays.
	if s.isOnDemand || !s.hasEntry() || isSeekingPaths {
		return nil
	}
	tip, maxLead := s.findTip(), uint64(onion.SpanLength)
	if !s.hasPassed(s.renewAt) || s.isAwaitingSamples() {
		maxLead = minRenewalLead
	}
	for _, c := range s.circuits {
		nextHeight := c.Heights.Last + 1
		if c.Heights.Last > tip && nextHeight <= tip+min(s.renewalLeads[c.Class], maxLead) && s.findCovering(c.Class, nextHeight) == nil {
			plans = append(plans, planRenewal(c.Class, nextHeight))
		}
	}
	return plans
}

// computeCost returns the arguments of spendBudget for a circuit that covers the pending blocks.
func (s *Sampler) computeCost(plan circuitPlan, blocks []*block) (cost, reserve int) {
	suspectCount := countElements(blocks, (*block).isSuspect)
	switch {
	case plan.Last <= s.head && suspectCount > 0 && suspectCount == len(blocks):
		return suspectCount, suspectBlockReserve
	case plan.Last > s.head:
		return 1, 0
	}
	return 1, retryReserve
}

// executePlan opens the planned circuit, unless a retry delay, the entry's quota or the budget forbids it.
func (s *Sampler) executePlan(plan circuitPlan) {
	isUrgent := s.isUrgent(plan.HeightRange)
	if !s.hasPassed(s.reopenAt[encodePenalties(isUrgent)]) || (!isUrgent && len(s.circuits) >= lightproto.MaxCircuitCount/2) {
		return
	}
	blocks, shardMask := s.listPending(plan.HeightRange), plan.class.ShardMask()
	isCatchUp := slices.ContainsFunc(blocks, func(b *block) bool { return b.isOld && b.requestedShards&shardMask == 0 })
	if !isCatchUp && !s.spendRenewalCredit(plan) && !s.spendBudget(s.computeCost(plan, blocks)) {
		return
	}
	if s.reachesNewSpan(plan) {
		s.lastSpanEnds[plan.class] = findSpanEnd(plan.class, plan.Last)
	}
	for _, b := range blocks {
		b.requestedShards |= shardMask
		s.restartTimeout(b)
	}
	if !plan.isRenewal && !s.isOldHeight(plan.Last) && !slices.ContainsFunc(blocks, (*block).isSuspect) {
		s.postponeOverdue()
	}
	if isUrgent {
		s.renewalLeads[plan.class] = 2*lookahead + s.Random.Uint64N(2*lookahead)
	}
	s.openCircuit(plan.class, plan.HeightRange, plan.isRenewal)
}
