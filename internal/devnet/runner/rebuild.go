package runner

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/dasnet/client"
	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/plan"
	"github.com/baltra/dasnet/internal/devnet/report"
	"github.com/baltra/dasnet/internal/devnet/scenario"
)

// slowRetryInterval limits the load that a block causes after its first rebuild has failed.
const slowRetryInterval = 5 * time.Second

// destruction is a destroy-copies event and the time at which the emptied servers restart.
type destruction struct {
	scenario.Event
	restartAt scenario.Duration
}

func listDestructions(timeline *scenario.Timeline) (destructions []destruction) {
	for index, event := range timeline.Events {
		if event.Action != scenario.ActionDestroyCopies {
			continue
		}
		later := timeline.Events[index:]
		restart := slices.IndexFunc(later, func(other scenario.Event) bool {
			return other.Action == scenario.ActionRestart && other.Group == event.Group
		})
		destructions = append(destructions, destruction{event, later[restart].At})
	}
	return destructions
}

// listRollbackTimes returns the restarts by which every storage node has had an old or an empty disk
// since the previous such time. Destructions are excluded, because they record their own rebuilds.
func listRollbackTimes(timeline *scenario.Timeline, destructions []destruction) (times []scenario.Duration) {
	rolledBack := map[int]bool{}
	for _, event := range timeline.Events {
		isDestruction := slices.ContainsFunc(destructions, func(other destruction) bool { return other.restartAt == event.At })
		if event.Action != scenario.ActionRestart || event.Disk == scenario.DiskSame || isDestruction {
			continue
		}
		for _, storageIndex := range event.Nodes[scenario.RoleStorage] {
			rolledBack[storageIndex] = true
		}
		if len(rolledBack) == timeline.Network.StorageCount {
			times = append(times, event.At)
			clear(rolledBack)
		}
	}
	return times
}

// rebuildKey identifies one rebuild: that after a destruction or a rollback, or with time 0 that after the first verdict.
type rebuildKey struct {
	header    history.Hash
	restartAt scenario.Duration
}

// rebuilder collects the evidence of P1: it rebuilds, from honest servers, each block that
// light nodes report available and that a scenario touched or that precedes a rollback.
type rebuilder struct {
	*runner
	destructions  []destruction
	rollbackTimes []scenario.Duration
	// isStarted belongs to the goroutine that calls startDueAttempts.
	isStarted map[rebuildKey]bool
	attempts  sync.WaitGroup
	// pendingCount counts the rebuilds that have recorded no result yet.
	pendingCount atomic.Int64
	// passCount counts the completed calls of startDueAttempts.
	passCount atomic.Int64
}

func newRebuilder(r *runner) *rebuilder {
	destructions := listDestructions(r.timeline)
	return &rebuilder{
		runner: r, destructions: destructions, rollbackTimes: listRollbackTimes(r.timeline, destructions), isStarted: map[rebuildKey]bool{},
	}
}

// isOwed reports whether honest servers may have to produce a submitted block.
// A host does not see the verdicts of other hosts, so it assumes that any
// certified block which may be available is.
func (r *runner) isOwed(block report.Block) bool {
	if block.Sequence < 0 || block.Expected == history.ExpectSamplingOnly {
		return false
	}
	mayBeAvailable := block.Released || block.Expected == history.ExpectAvailable || block.Expected == history.ExpectRebuildable && r.Plan.IsDistributed()
	return block.EverAvailable > 0 || mayBeAvailable && block.Certified.IsFinite()
}

func (b *rebuilder) startDueAttempts(ctx context.Context) {
	defer b.passCount.Add(1)
	for _, block := range b.listBlocks() {
		if !b.isOwed(block) {
			continue
		}
		scheduled, _ := b.getScheduledBlock(block.Sequence)
		// Light nodes may prune an older block during its recovery.
		isRetainedAt := func(lossTime scenario.Duration) bool {
			return lossTime >= scheduled.At && lossTime-scheduled.At <= b.timeline.Network.Retention/2
		}
		for _, restartAt := range b.rollbackTimes {
			if key := (rebuildKey{block.HeaderHash, restartAt}); isRetainedAt(restartAt) && b.Start.HasPassed(restartAt) && !b.isStarted[key] {
				b.startAttempts(ctx, key)
			}
		}
		if block.Behavior == history.BehaviorHonest {
			continue
		}
		isDestroyed := false
		for _, event := range b.destructions {
			if !isRetainedAt(event.At) {
				continue
			}
			isDestroyed = true
			if key := (rebuildKey{block.HeaderHash, event.restartAt}); b.Start.HasPassed(event.restartAt) && !b.isStarted[key] {
				b.recorder.Record(history.Destruction{Time: history.FromTime(b.Start.GetTime(event.restartAt)), Header: key.header, Unrecoverable: event.Unrecoverable})
				b.startAttempts(ctx, key)
			}
		}
		if key := (rebuildKey{header: block.HeaderHash}); !isDestroyed && !b.isStarted[key] {
			b.startAttempts(ctx, key)
		}
	}
}

// startAttempts rebuilds a block. It goes on after a failure, because the block may become available later.
func (b *rebuilder) startAttempts(ctx context.Context, key rebuildKey) {
	b.isStarted[key] = true
	b.pendingCount.Add(1)
	b.attempts.Go(func() {
		isRebuilt := b.rebuildBlock(ctx, key.header, fetchRetryInterval)
		b.pendingCount.Add(-1)
		for !isRebuilt && ctx.Err() == nil {
			isRebuilt = b.rebuildBlock(ctx, key.header, slowRetryInterval)
		}
	})
}

// waitForAttempts waits until every rebuild that is due now has a result.
func (b *rebuilder) waitForAttempts(ctx context.Context) {
	// The pass that is running may have started with an older list of blocks.
	requiredPassCount := b.passCount.Load() + 2
	plan.Poll(ctx, monitorInterval/5, func() bool { return b.passCount.Load() >= requiredPassCount && b.pendingCount.Load() == 0 })
}

// rebuildLastHonestBlock checks P1 with the faults that last to the end of the run.
func (r *runner) rebuildLastHonestBlock(ctx context.Context) {
	if len(r.honestServers.Storage)+len(r.honestServers.Relays) == 0 {
		return // P1 does not apply when every server colludes.
	}
	for _, block := range slices.Backward(r.listBlocks()) {
		if block.Behavior == history.BehaviorHonest && r.isOwed(block) && !r.isOlderThan(block, r.timeline.Network.Retention/2) {
			r.rebuildBlock(ctx, block.HeaderHash, fetchRetryInterval)
			return
		}
	}
}

// rebuildBlock records one rebuild from honest servers, unless ctx ends first.
func (r *runner) rebuildBlock(ctx context.Context, hash history.Hash, retryInterval time.Duration) (isRebuilt bool) {
	rebuild := history.Rebuild{Started: history.Now(), Header: hash, Sources: r.honestServers}
	data, err := retryFetch(ctx, retryInterval, func(ctx context.Context) ([]byte, error) {
		signed, err := r.honestReader.FindSignedHeader(ctx, client.Hash(hash))
		if err != nil {
			return nil, err
		}
		return r.honestReader.ReadBlock(ctx, signed)
	})
	rebuild.Time = history.Now()
	if rebuild.Digest, rebuild.Error = describeResult(data, err); ctx.Err() == nil {
		r.recorder.Record(rebuild)
	}
	return err == nil
}
