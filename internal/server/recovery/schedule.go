package recovery

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/ranking"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

const (
	minScheduleInterval = 20 * time.Millisecond
	maxScheduleInterval = time.Second
	maxFetchCount       = 2

	// Rounds that start within waveJoinDuration of each other reach light nodes in one call.
	waveJoinDuration = time.Second
	// A new job waits up to maxLinkDelay for links to a quorum. With few links, every starting node would rank itself as a collector.
	maxLinkDelay = 2 * time.Second
)

// Run schedules recoveries until ctx is cancelled, and then returns nil.
func (r *Recoverer) Run(ctx context.Context) error {
	var attempts sync.WaitGroup
	defer attempts.Wait()
	var fetches errgroup.Group
	fetches.SetLimit(maxFetchCount)
	scanner := &offerScanner{ledger: r.replica.Ledger()}
	for {
		r.queueOffers(scanner)
		var tick <-chan time.Time
		r.lock.Lock()
		if len(r.jobs) > 0 {
			now := time.Now()
			r.advanceJobs(ctx, &attempts)
			r.startFetches(ctx, &fetches)
			tick = time.After(computeScheduleDelay(r.jobs, now))
		}
		r.lock.Unlock()
		select {
		case <-ctx.Done():
			return fetches.Wait()
		case <-r.wakeup:
		case <-tick:
		}
	}
}

// wakeScheduler makes Run examine the jobs now.
func (r *Recoverer) wakeScheduler() {
	timing.SendSignal(r.wakeup)
}

// computeScheduleDelay returns the time from now to the next round, takeover or fetch.
func computeScheduleDelay(jobs map[header.Hash]*job, now time.Time) time.Duration {
	delay := maxScheduleInterval
	for _, entry := range jobs {
		for _, deadline := range []time.Time{entry.dueTime, entry.fetchTime} {
			if deadline.After(now) {
				delay = min(delay, deadline.Sub(now))
			}
		}
		if entry.state == StateStandby {
			delay = min(delay, takeoverInterval-entry.getRoundAge(now)%takeoverInterval)
		}
	}
	return max(delay, minScheduleInterval)
}

// selectJobs splits the due jobs into those that get a slot and the rest. A
// running attempt keeps its slot. Then come jobs with fewer failures, so that
// withheld blocks rotate, and one header of every height before a second of any.
func selectJobs(jobs map[header.Hash]*job, now time.Time) (selected, waiting []*job) {
	var due []*job
	for _, entry := range jobs {
		if !entry.dueTime.After(now) {
			due = append(due, entry)
		}
	}
	slices.SortFunc(due, compareImportance)
	penalties, headerCounts := make(map[*job]int), make(map[uint64]int)
	for _, entry := range due {
		if entry.state != StateCollecting {
			penalties[entry] = 1 + entry.failureCount + headerCounts[entry.header.Height]
		}
		headerCounts[entry.header.Height]++
	}
	slices.SortStableFunc(due, func(left, right *job) int { return cmp.Compare(penalties[left], penalties[right]) })

	freeSlots, isWaveRunning := getSlotLimits(due), findRunningWaves(due, now)
	for _, entry := range due {
		if !entry.isInRound() && isWaveRunning[entry.class] {
			waiting = append(waiting, entry)
		} else if freeSlots[entry.class] -= entry.slotCount; freeSlots[entry.class] >= 0 {
			selected = append(selected, entry)
		} else {
			waiting = append(waiting, entry)
		}
	}
	return selected, waiting
}

// getSlotLimits bounds, by header class, the blocks in recovery at once. Nodes with
// the same jobs select the same ones, so the bound holds for the whole network.
func getSlotLimits(due []*job) (limits [recoveredClassCount]int) {
	var totalLengths [recoveredClassCount]int
	for _, entry := range due {
		limits[entry.class] += entry.slotCount
		totalLengths[entry.class] += entry.header.Commitment.BlockLength
	}
	for class, slotCount := range limits {
		if slotCount > maxFinalSlotCount || totalLengths[class] > maxFinalLength {
			limits[class] = maxSlotCount
		}
	}
	return limits
}

// findRunningWaves reports, by class, whether rounds that are older than waveJoinDuration occupy over half of the slots.
// Further jobs then wait, so that they start together and share their uploads, and not one for each slot that is freed.
func findRunningWaves(due []*job, now time.Time) (isRunning [recoveredClassCount]bool) {
	var usedCounts [recoveredClassCount]int
	for _, entry := range due {
		if entry.isInRound() && now.Sub(entry.roundStartTime) > waveJoinDuration {
			usedCounts[entry.class] += entry.slotCount
			isRunning[entry.class] = 2*usedCounts[entry.class] > maxSlotCount
		}
	}
	return isRunning
}

// advanceJobs requires r.lock, as do the functions below.
func (r *Recoverer) advanceJobs(ctx context.Context, attempts *sync.WaitGroup) {
	now := time.Now()
	selected, waiting := selectJobs(r.jobs, now)
	if len(r.listReachable(r.runtime.Network.ListNodes(roster.RoleStorage))) < r.runtime.Network.Quorum() {
		selected = slices.DeleteFunc(selected, func(entry *job) bool { return !entry.isInRound() && now.Sub(entry.startTime) < maxLinkDelay })
	}
	for _, entry := range waiting {
		if entry.state == StateStandby {
			entry.state = StateQueued
		}
	}
	for _, entry := range selected {
		if !entry.isInRound() {
			r.startRound(entry, now)
		}
	}
	for _, entry := range selected {
		if now.Sub(entry.roundStartTime) <= 2*waveJoinDuration {
			entry.takeoverDelay = 2*r.getQueueDelay(entry) + getDispersalDuration(collectedRatio*entry.header.Commitment.BlockLength)
		}
		switch {
		case entry.state != StateStandby:
		case entry.getRoundAge(now) >= roundDuration:
			entry.scheduleRetry(StateQueued)
		case slices.Contains(entry.listCollectors(now), r.runtime.Self):
			r.startAttempt(ctx, entry, attempts)
		}
	}
}

// startRound ranks the round's collectors, or removes a job whose block has expired.
func (r *Recoverer) startRound(entry *job, now time.Time) {
	if !NeedsBlock(r.replica, entry.hash) {
		r.removeJob(entry)
		return
	}
	r.exemptOfferedBlock(entry)
	entry.rankedNodes = r.listReachable(ranking.RankStorageNodes(len(r.runtime.Network.Storage), entry.hash, uint32(entry.failureCount)))
	entry.state, entry.roundStartTime, entry.failedNodes = StateStandby, now, nil
}

// listReachable filters nodes in place, and keeps this node.
func (r *Recoverer) listReachable(nodes []roster.NodeID) []roster.NodeID {
	return slices.DeleteFunc(nodes, func(node roster.NodeID) bool { return node != r.runtime.Self && !r.runtime.Mesh.IsConnected(node) })
}

// getQueueDelay returns the time that the dispersal of the lower blocks of entry's wave, and of earlier waves, takes.
func (r *Recoverer) getQueueDelay(entry *job) time.Duration {
	totalLength := 0
	for _, other := range r.jobs {
		if other.isInRound() && other.class <= entry.class && other.header.Height < entry.header.Height &&
			other.roundStartTime.Sub(entry.roundStartTime) <= waveJoinDuration {
			totalLength += other.header.Commitment.BlockLength
		}
	}
	return getDispersalDuration(totalLength)
}

func (r *Recoverer) startAttempt(ctx context.Context, entry *job, attempts *sync.WaitGroup) {
	attempt := newCollector(r.runtime, entry.header, func() {
		r.lock.Lock()
		defer r.lock.Unlock()
		entry.requestFetch(time.Now())
		r.wakeScheduler()
	})
	attempt.readDelay = entry.getReadDelay(r.runtime.Self)
	r.recentCollectors = appendBounded(r.recentCollectors, attempt, maxBitmapCount)
	ctx, cancel := context.WithCancel(ctx)
	entry.state, entry.cancelAttempt = StateCollecting, cancel
	attempts.Go(func() {
		defer cancel()
		r.runAttempt(ctx, entry, attempt)
		r.wakeScheduler()
	})
}

// startFetches pulls the blocks that peers claimed to have. On success the
// replica's events finish the job.
func (r *Recoverer) startFetches(ctx context.Context, fetches *errgroup.Group) {
	for _, entry := range r.jobs {
		if entry.fetchTime.IsZero() || time.Now().Before(entry.fetchTime) {
			continue
		}
		isStarted := fetches.TryGo(func() error {
			defer r.wakeScheduler()
			ctx, cancel := context.WithTimeout(ctx, requestTimeout)
			defer cancel()
			r.replica.ResetFetchBackoff(entry.hash)
			if err := r.replica.FetchBlock(ctx, entry.header); err != nil {
				r.runtime.Logger.Debug("block claimed by a peer is not obtainable", "height", entry.header.Height, "error", err)
			}
			return nil
		})
		if isStarted {
			entry.fetchTime = time.Time{}
		}
	}
}
