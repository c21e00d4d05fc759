package retrieval

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/custody"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/transport"
)

const (
	// Shard sets are bitmaps in which bit s stands for shard s.
	allShards        uint32 = math.MaxUint32
	systematicShards uint32 = 1<<square.RequiredShardCount - 1

	maxTransfersPerNode = 4
	// initialProbesPerShard custodians of each preferred shard are probed first, and three times as many in each further round.
	initialProbesPerShard = 2
	scheduleInterval      = 20 * time.Millisecond
	// adequateTransferRate is the bytes per second at which a transfer is never repeated. Concurrent reads share
	// the reader's link, so each is slower than the round trips suggest, and a duplicate would slow them all further.
	adequateTransferRate = 2 << 20
)

// shardJob asks for one verified reply from each of requiredCount distinct
// shards of the set usableShards.
type shardJob struct {
	hash          header.Hash
	usableShards  uint32
	requiredCount int
	buildRequest  func(shardIndex int) (r request, maxReplySize int)
	// acceptReply verifies and stores a reply. It is called concurrently, also
	// for the same shard.
	acceptReply func(shardIndex int, reply []byte) error
}

// holder is a server that answered a probe.
type holder struct {
	node          roster.NodeID
	untriedShards uint32 // held, and not yet requested from it
	startedCount  int
	activeCount   int
	isSuspect     bool // failed or was overdue
}

// transfer is one request for shard data.
type transfer struct {
	holder        *holder
	shardIndex    int
	start         time.Time
	receivedBytes atomic.Int64
	isOverdue     bool
	err           error // written before the transfer is sent to scheduler.finished
}

// getLateness returns the age of t beyond the time that its bytes so far take at adequateTransferRate.
func (t *transfer) getLateness() time.Duration {
	return time.Since(t.start) - time.Duration(t.receivedBytes.Load())*time.Second/adequateTransferRate
}

// scheduler runs one shardJob. It first probes servers for the shards that they
// hold, so large requests go only to servers that are responsive and claim the
// data, and a block that nobody holds costs one request per server. One
// goroutine owns its state.
type scheduler struct {
	fetcher  *Fetcher
	job      shardJob
	group    sync.WaitGroup
	probes   chan response
	finished chan *transfer

	unprobed          []roster.NodeID
	pendingProbeCount int
	probesPerShard    int
	probeRoundCount   int
	probeRoundStart   time.Time

	holders        []*holder
	active         []*transfer
	durations      []time.Duration // of successful transfers, ascending
	verifiedShards uint32
	failures       failureSummary
}

// runShardJob returns after every call to job.acceptReply has returned.
func (f *Fetcher) runShardJob(ctx context.Context, job shardJob) error {
	s := &scheduler{
		fetcher:        f,
		job:            job,
		unprobed:       f.orderNodes(),
		probesPerShard: initialProbesPerShard,
		probes:         make(chan response, len(f.nodes)),
		finished:       make(chan *transfer, len(f.nodes)*maxTransfersPerNode),
	}
	defer s.group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ticker := time.NewTicker(scheduleInterval)
	defer ticker.Stop()

	for s.countVerified() < job.requiredCount {
		if err := ctx.Err(); err != nil {
			return err
		}
		s.startRequests(ctx)
		if len(s.active) == 0 && s.pendingProbeCount == 0 {
			return fmt.Errorf("%w: obtained %d of %d required shards%s", ErrUnavailable, s.countVerified(), job.requiredCount, s.failures)
		}
		select {
		case <-ctx.Done():
		case <-ticker.C:
		case result := <-s.probes:
			s.finishProbe(result)
		case result := <-s.finished:
			s.finishTransfer(result)
			reportProgress(ctx, s.countVerified(), job.requiredCount)
		}
	}
	for _, overtaken := range s.active {
		if overtaken.isOverdue {
			f.health.demoteNode(overtaken.holder.node)
		}
	}
	return nil
}

func (s *scheduler) countVerified() int { return bits.OnesCount32(s.verifiedShards) }

// getPreferredShards returns the usable shards that need no erasure decoding,
// if there are any.
func (s *scheduler) getPreferredShards() uint32 {
	if preferred := s.job.usableShards & systematicShards; preferred != 0 {
		return preferred
	}
	return s.job.usableShards
}

// takeProbeRound removes the next servers to probe from s.unprobed: a cover of shards by s.probesPerShard of their custodians.
// After the first round, other servers replace the custodians that are lacking, because any may have the block in memory.
func (s *scheduler) takeProbeRound(shards uint32) []roster.NodeID {
	var coverCounts [square.ShardCount]int
	isUncovered := func(shardIndex int) bool {
		return shards>>shardIndex&1 == 1 && coverCounts[shardIndex] < s.probesPerShard
	}
	var cover, others []roster.NodeID
	for _, node := range s.unprobed {
		var custodyShards []int
		if node.Role == roster.RoleStorage && !s.fetcher.health.isSuspect(node) {
			custodyShards = custody.GetStorageShards(len(s.fetcher.network.Storage), node.Index)
		}
		if !slices.ContainsFunc(custodyShards, isUncovered) {
			others = append(others, node)
			continue
		}
		cover = append(cover, node)
		for _, shardIndex := range custodyShards {
			coverCounts[shardIndex]++
		}
	}
	minCount := s.probesPerShard
	if s.probesPerShard > initialProbesPerShard {
		minCount *= bits.OnesCount32(shards)
	}
	addedCount := min(max(minCount-len(cover), 0), len(others))
	s.unprobed, s.probesPerShard = others[addedCount:], 3*s.probesPerShard
	return append(cover, others[:addedCount]...)
}

// startRequests starts as many transfers as are missing, and probes more
// servers if the known holders do not suffice.
func (s *scheduler) startRequests(ctx context.Context) {
	hedgeDelay := s.fetcher.health.getHedgeDelay()
	expectsProbes := s.pendingProbeCount > 0 && time.Since(s.probeRoundStart) < s.getProbeDelay(hedgeDelay)
	expectedShards, overdueShards := s.classifyTransfers(hedgeDelay)
	for bits.OnesCount32(expectedShards) < s.job.requiredCount {
		chosen, shardIndex := s.chooseTransfer(s.job.usableShards&^expectedShards, overdueShards, expectsProbes)
		if (chosen == nil || chosen.isSuspect) && !expectsProbes && len(s.unprobed) > 0 {
			s.startProbeRound(ctx, cmp.Or(s.getPreferredShards()&^expectedShards, s.job.usableShards&^expectedShards))
			return
		}
		if chosen == nil {
			return
		}
		s.startTransfer(ctx, chosen, shardIndex)
		expectedShards |= 1 << shardIndex
	}
}

// getProbeDelay returns how long the next round waits for the pending probes. For a reader it quadruples with each
// round, because each probe of a new server is a handshake, which makes an overloaded reader or server later still.
func (s *scheduler) getProbeDelay(hedgeDelay time.Duration) time.Duration {
	if s.fetcher.isServer {
		return hedgeDelay
	}
	return min(hedgeDelay<<(2*max(s.probeRoundCount-1, 0)), maxHedgeDelay)
}

// classifyTransfers returns the shards that are verified or on schedule, and
// those with an overdue transfer. A transfer is overdue when it is much slower
// than the median. Until one has finished, the reader's own link may be the
// cause, so only one more counts as overdue each time the elapsed time doubles.
func (s *scheduler) classifyTransfers(hedgeDelay time.Duration) (expectedShards, overdueShards uint32) {
	expectedShards = s.verifiedShards
	for i, active := range s.active {
		age := active.getLateness()
		isOverdue := age > 4*hedgeDelay && i < bits.Len64(uint64(time.Since(s.active[0].start)/(4*hedgeDelay)))
		if len(s.durations) > 0 {
			isOverdue = age > max(2*hedgeDelay, hedgeFactor*s.durations[len(s.durations)/2])
		}
		if active.isOverdue = isOverdue; isOverdue {
			active.holder.isSuspect = true
			overdueShards |= 1 << active.shardIndex
		} else {
			expectedShards |= 1 << active.shardIndex
		}
	}
	return expectedShards, overdueShards
}

// chooseTransfer returns the best holder of one of the candidate shards, or nil.
// While more probe replies are expected, it takes only a choice that they
// could not improve.
func (s *scheduler) chooseTransfer(candidates, overdueShards uint32, expectsProbes bool) (best *holder, shardIndex int) {
	// Costs are in units of transfers already given to the holder.
	const parityCost, duplicateCost, relayCost, suspectCost = 4, 8, 16, 64
	bestCost := math.MaxInt
	if expectsProbes {
		bestCost = 1
	}
	for _, candidate := range s.holders {
		if candidate.activeCount >= maxTransfersPerNode {
			continue
		}
		holderCost := candidate.startedCount
		if candidate.node.Role == roster.RoleRelay {
			holderCost += relayCost
		}
		if candidate.isSuspect {
			holderCost += suspectCost
		}
		for shards := candidate.untriedShards & candidates; shards != 0; shards &= shards - 1 {
			index := bits.TrailingZeros32(shards)
			cost := holderCost + parityCost*int(^s.getPreferredShards()>>index&1) + duplicateCost*int(overdueShards>>index&1)
			if cost < bestCost {
				best, shardIndex, bestCost = candidate, index, cost
			}
		}
	}
	return best, shardIndex
}

func (s *scheduler) startProbeRound(ctx context.Context, missingShards uint32) {
	round := s.takeProbeRound(missingShards)
	for _, node := range round {
		s.group.Go(func() {
			s.probes <- s.fetcher.sendRequest(ctx, node, request{kind: KindGetHeldShards, hash: s.job.hash}, 4)
		})
	}
	s.pendingProbeCount += len(round)
	s.probeRoundCount++
	s.probeRoundStart = time.Now()
}

func (s *scheduler) finishProbe(result response) {
	s.pendingProbeCount--
	reader := wire.NewReader(result.reply)
	reader.Fail(result.err)
	heldShards := reader.ReadUint32()
	if err := reader.Finish(); err != nil {
		s.failures.addError(err)
		return
	}
	s.holders = append(s.holders, &holder{node: result.node, untriedShards: heldShards, isSuspect: s.fetcher.health.isSuspect(result.node)})
}

func (s *scheduler) startTransfer(ctx context.Context, from *holder, shardIndex int) {
	started := &transfer{holder: from, shardIndex: shardIndex, start: time.Now()}
	from.untriedShards &^= 1 << shardIndex
	from.startedCount++
	from.activeCount++
	s.active = append(s.active, started)
	s.group.Go(func() {
		r, maxReplySize := s.job.buildRequest(shardIndex)
		reportToRead := transport.GetReplyProgress(ctx)
		result := s.fetcher.sendRequest(transport.WithReplyProgress(ctx, func(byteCount int) {
			started.receivedBytes.Add(int64(byteCount))
			reportToRead(byteCount)
		}), from.node, r, maxReplySize)
		if started.err = result.err; started.err == nil {
			if started.err = s.job.acceptReply(shardIndex, result.reply); started.err != nil {
				s.fetcher.health.recordFailure(from.node)
			}
		}
		s.finished <- started
	})
}

func (s *scheduler) finishTransfer(finished *transfer) {
	s.active = slices.DeleteFunc(s.active, func(active *transfer) bool { return active == finished })
	finished.holder.activeCount--
	duration := time.Since(finished.start)
	if finished.err != nil {
		// One corrupt file does not rule out the server's other shards, but a
		// server that fails slowly must not prolong the read once per shard.
		finished.holder.isSuspect = true
		if duration > baseTimeout {
			finished.holder.untriedShards = 0
		}
		s.failures.addError(finished.err)
		return
	}
	s.verifiedShards |= 1 << finished.shardIndex
	s.durations = append(s.durations, duration)
	slices.Sort(s.durations)
}
