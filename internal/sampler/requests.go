package sampler

import (
	"iter"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/square"
)

const (
	// subscriptionLookahead is how many heights past the head have circuits.
	// Beyond urgentLookahead a renewal waits until renewalDelay after the newest verdict, off that block's critical path.
	subscriptionLookahead, urgentLookahead = 4, 2
	renewalDelay, maxRenewalDelay          = time.Second, 4 * time.Second

	sampleTimeout, maxSampleTimeout = 1500 * time.Millisecond, 30 * time.Second
	timeoutPerMissingSample         = 100 * time.Millisecond
	// A block is old if exits no longer keep its square in memory, and then only some have its shards.
	oldHeightDistance, oldAge = 4, 45 * time.Second
	oldSampleTimeout          = 3 * time.Second

	// probeCount is the number of missing samples that each timeout, and each successful
	// retry, requests. A withheld block or a slow network thus costs few circuits.
	probeCount = 2
	// stalledRoundCount is the number of failed retries after which a block gets only probes.
	stalledRoundCount = 2
	// maxDeferredHeightCount is the number of heights above the last available one at which only a verdict replaces subscriptions.
	maxDeferredHeightCount = 3
	// retryRate and retryBurst bound the circuits for retries, per second and at once.
	retryRate, retryBurst = 2, 64
	// maxBacklogCircuitCount leaves a part of the connection's quota to the newest blocks.
	maxBacklogCircuitCount = lightproto.MaxCircuitCount - 3*square.ShardCount
)

type retryState struct {
	retryAt                         time.Time
	roundCount                      int // Timeouts since a retry last succeeded.
	hasTimedOut, wasRestartedByHint bool
	// isUnclaimed is set while no beacon of the entry's last signed audit claims to have verified the block.
	isUnclaimed bool
	// dueShards await a retry circuit. retriedShards have had one since the last timeout.
	dueShards, retriedShards uint32
	retryCounts              [square.ShardCount]int
	hasFailedRetry           bool
	answeredRetries          []*circuit
}

// sampleRequest is a circuit that the node needs.
type sampleRequest struct {
	shardIndex int
	heights    onion.HeightRange
	retryCount int
	isOld      bool
}

func iterateBits(mask uint32) iter.Seq[int] {
	return func(yield func(int) bool) {
		for mask != 0 && yield(bits.TrailingZeros32(mask)) {
			mask &= mask - 1
		}
	}
}

// scheduleRenewal keeps a pending renewal that is due sooner.
func (s *Sampler) scheduleRenewal(delay time.Duration) {
	if renewAt := s.addAligned(delay); !s.renewAt.After(s.now) || renewAt.Before(s.renewAt) {
		s.renewAt = renewAt
	}
}

func (s *Sampler) isOld(b *block) bool {
	return b.height+oldHeightDistance < s.head || (b.height < s.head && s.now.Sub(b.startedAt) > oldAge)
}

func (s *Sampler) extendRetryTimeout(b *block) {
	timeout := sampleTimeout
	if s.isOld(b) {
		timeout = oldSampleTimeout
	}
	// Before the first retry, many missing or slowly arriving samples suggest a slow network, which retries would only load.
	if !b.hasTimedOut && !s.isExplainedByHints(b) {
		timeout += b.getMissingSampleTimeout() + s.now.Sub(b.startedAt)
	}
	b.retryAt = s.now.Add(computeBackoff(timeout, maxSampleTimeout, max(0, b.roundCount-1)))
}

// shortenRetryTimeouts removes the allowance for a slow network from the first timeouts, once a new head has arrived quickly.
func (s *Sampler) shortenRetryTimeouts(available *block) {
	if available.height != s.head || s.now.Sub(available.startedAt) > sampleTimeout {
		return
	}
	for _, b := range s.pending {
		if limit := s.now.Add(oldSampleTimeout + b.getMissingSampleTimeout()); !b.hasTimedOut && b.retryAt.After(limit) {
			b.retryAt = limit
		}
	}
}

func (b *block) getMissingSampleTimeout() time.Duration {
	return time.Duration(bits.OnesCount32(^b.verifiedShards)) * timeoutPerMissingSample
}

func (s *Sampler) startRetryRound(b *block) {
	s.Logger.Debug("samples timed out", "height", b.height, "missing_count", bits.OnesCount32(^b.verifiedShards), "round", b.roundCount)
	if s.isExplainedByHints(b) {
		s.closeCircuitsThrough(s.primary.hints, ^b.verifiedShards)
	}
	b.hasFailedRetry = b.retriedShards&^b.verifiedShards != 0 || b.hasFailedRetry
	b.dueShards, b.retriedShards = 0, 0
	// The entry may lie, so such a block still gets probes at the longest timeout.
	if !s.isUnverified(b) || computeBackoff(sampleTimeout, maxSampleTimeout, b.roundCount) == maxSampleTimeout {
		b.scheduleProbes(probeCount)
	}
	b.roundCount, b.hasTimedOut = b.roundCount+1, true
	s.extendRetryTimeout(b)
}

// scheduleProbes marks as due up to count missing samples that were retried least, and not yet in this round.
func (b *block) scheduleProbes(count int) {
	missing := slices.SortedStableFunc(iterateBits(^(b.verifiedShards | b.dueShards | b.retriedShards)), func(x, y int) int { return b.retryCounts[x] - b.retryCounts[y] })
	for _, shardIndex := range missing[:min(count, len(missing))] {
		b.dueShards |= 1 << shardIndex
	}
}

// requestSamples opens a circuit for every sample that none covers or whose retry is due, newest first.
func (s *Sampler) requestSamples() {
	for _, b := range s.pending {
		if b.isCertified && s.hasTimedOut(b.retryAt) {
			s.startRetryRound(b)
		}
	}
	var requests []sampleRequest
	decidedHeight := s.findDecidedHeight()
	for shardIndex := range s.shards {
		if s.isDue(s.shards[shardIndex].reopenAt) {
			requests = s.appendShardRequests(requests, shardIndex, decidedHeight)
		}
	}
	slices.SortStableFunc(requests, func(a, b sampleRequest) int {
		return int(min(b.heights.Last, s.head)) - int(min(a.heights.Last, s.head))
	})
	if len(requests) > 0 {
		s.openCircuits(requests)
	}
}

// openCircuits opens the circuits of the requests that the quotas allow.
func (s *Sampler) openCircuits(requests []sampleRequest) {
	contacts, backlogHeight := s.listContacts(), s.findBacklogHeight()
	if s.retryQuota.SetLimitAt(s.now, retryRate); backlogHeight > 0 {
		s.retryQuota.SetLimitAt(s.now, backlogRetryRate)
	}
	var added []*circuit
	for _, request := range requests {
		isOverQuota := len(s.circuits) >= lightproto.MaxCircuitCount || (request.isOld && len(s.circuits) >= maxBacklogCircuitCount)
		if isOverQuota || request.heights.Last < backlogHeight || (request.retryCount > 0 && !s.admitRetry(request)) {
			continue
		}
		added = append(added, s.addCircuit(request, contacts))
	}
	s.sendCircuits(added)
}

// admitRetry charges the retry quota, of which old heights may use only half, and records the retry.
func (s *Sampler) admitRetry(request sampleRequest) bool {
	if (request.heights.Last < s.head && s.retryQuota.TokensAt(s.now) < retryBurst/2) || !s.retryQuota.AllowN(s.now, 1) {
		return false
	}
	shardBit := uint32(1) << request.shardIndex
	for _, b := range s.listPending(request.heights) {
		b.dueShards &^= shardBit
		b.retriedShards |= shardBit
		b.retryCounts[request.shardIndex] = max(b.retryCounts[request.shardIndex], request.retryCount)
	}
	return true
}

// appendShardRequests appends the requests of one shard in descending order of height.
func (s *Sampler) appendShardRequests(requests []sampleRequest, shardIndex int, decidedHeight uint64) []sampleRequest {
	lookahead := uint64(subscriptionLookahead)
	if !s.isDue(s.renewAt) {
		lookahead = urgentLookahead
	}
	requestedFrom := uint64(math.MaxUint64)
	for height := decidedHeight + lookahead; height > s.head; height-- {
		if !s.isCovered(shardIndex, height) {
			heights := s.findSubscriptionHeights(shardIndex, height)
			requests = append(requests, sampleRequest{shardIndex: shardIndex, heights: heights})
			height, requestedFrom = heights.First, heights.First
		}
	}
	for _, b := range slices.Backward(s.pending) {
		if !b.isCertified || b.height >= requestedFrom || b.verifiedShards>>shardIndex&1 == 1 {
			continue
		}
		request := sampleRequest{shardIndex: shardIndex, heights: onion.HeightRange{First: b.height, Last: b.height}, isOld: s.isOld(b)}
		switch {
		case b.roundCount < stalledRoundCount && !s.isCovered(shardIndex, b.height):
		case b.dueShards>>shardIndex&1 == 1:
			request.retryCount, request.heights = b.retryCounts[shardIndex]+1, s.findOverdueRun(shardIndex, b.height)
			requestedFrom = request.heights.First
		default:
			continue
		}
		requests = mergeRequest(requests, request)
	}
	return requests
}

// findSubscriptionHeights returns the rest of the span of a future height. It includes the heights that the head
// skipped on this connection, because a burst is certified in any order and would otherwise cost a circuit per height.
func (s *Sampler) findSubscriptionHeights(shardIndex int, height uint64) onion.HeightRange {
	key := findSpan(shardIndex, height)
	for height-1 > min(s.head, s.primary.hello.Head) && findSpan(shardIndex, height-1) == key &&
		!s.isCovered(shardIndex, height-1) && s.GetVerdict(height-1).Status == StatusUnknown {
		height--
	}
	return onion.HeightRange{First: height, Last: key.lastHeight()}
}

// findOverdueRun returns the consecutive heights of one span, around height, whose samples of
// a shard are overdue. A failed circuit loses all of them, so one retry requests all of them.
func (s *Sampler) findOverdueRun(shardIndex int, height uint64) onion.HeightRange {
	isOverdue := func(other uint64) bool {
		return other > 0 && findSpan(shardIndex, other) == findSpan(shardIndex, height) && slices.ContainsFunc(s.blocksByHeight[other], func(b *block) bool {
			return b.isAwaitingSamples() && b.verifiedShards>>shardIndex&1 == 0 && s.now.Sub(b.startedAt) >= sampleTimeout
		})
	}
	run := onion.HeightRange{First: height, Last: height}
	for isOverdue(run.First - 1) {
		run.First--
	}
	for isOverdue(run.Last + 1) {
		run.Last++
	}
	return run
}

// mergeRequest extends the last request downward if one circuit can serve both, and appends request otherwise.
func mergeRequest(requests []sampleRequest, request sampleRequest) []sampleRequest {
	if len(requests) == 0 {
		return append(requests, request)
	}
	last := &requests[len(requests)-1]
	if findSpan(last.shardIndex, last.heights.Last) != findSpan(request.shardIndex, request.heights.Last) ||
		request.heights.Last+1 < last.heights.First || last.isOld != request.isOld || (last.retryCount > 0) != (request.retryCount > 0) {
		return append(requests, request)
	}
	last.heights.First, last.retryCount = request.heights.First, max(last.retryCount, request.retryCount)
	return requests
}
