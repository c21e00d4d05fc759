package runner

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/devnet/adversary/attack"
	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/plan"
	"github.com/baltra/dasnet/internal/devnet/report"
	"github.com/baltra/dasnet/internal/devnet/scenario"
)

const (
	// observationPeriod is how long light nodes are watched on a block that has no expected final verdict.
	observationPeriod = scenario.Duration(5 * time.Second)
	// eventSettleTime lets the swarms execute and record the last event.
	eventSettleTime = scenario.Duration(time.Second)
)

// runTimeline returns when this host's nodes are no longer needed or ctx ends.
func (r *runner) runTimeline(ctx context.Context) {
	printer, rebuilds := newBlockPrinter(r), newRebuilder(r)
	stopMonitor := startTasks(ctx, r.recordFaults, r.injectFaults, r.watchRecoveries, r.runTransitions,
		func(ctx context.Context) { r.monitorHistory(ctx, printer, rebuilds) })
	stopSampling := startTasks(ctx, r.sampleCostsPeriodically, r.sampleUsage, r.sampleRelaysAroundFaults)
	stopSubmissions := startTasks(ctx, r.submitBlocks, r.submitBlobs)

	var measurements sync.WaitGroup
	measurements.Go(func() { r.captureProfiles(ctx) })
	measurements.Go(func() { r.runFollowers(ctx) })
	if r.isReaderHost() {
		measurements.Go(func() { r.runReads(ctx) })
	}
	r.waitForVerdicts(ctx)
	measurements.Wait()
	stopSubmissions()
	stopSampling()
	r.recordMachineUsage()
	r.sampleCosts(context.WithoutCancel(ctx), true)
	r.recordPackets()
	if r.isReaderHost() {
		r.finishRun(ctx, rebuilds)
	} else {
		r.waitForReaderHost(ctx)
	}
	stopMonitor()
	rebuilds.attempts.Wait()
	r.updateBlocks(ctx)
	printer.printBlocks(true)
}

// waitForVerdicts waits for the end of the timeline and then for the settle
// time, which a single host cuts short once no verdict is outstanding.
func (r *runner) waitForVerdicts(ctx context.Context) {
	if r.Plan.UntilSignal {
		<-ctx.Done()
		return
	}
	r.Start.WaitUntil(ctx, r.timeline.End)
	ctx, cancel := context.WithDeadline(ctx, r.Start.GetTime(r.timeline.End+r.timeline.Settle))
	defer cancel()
	plan.Poll(ctx, monitorInterval, func() bool { return !r.Plan.IsDistributed() && r.isSettled() })
}

func (r *runner) isSettled() bool {
	events := r.timeline.Events
	if len(events) > 0 && !r.Start.HasPassed(events[len(events)-1].At+eventSettleTime) {
		return false
	}
	if _, found := r.findBlock(len(r.timeline.Blocks) - 1); !found && len(r.timeline.Blocks) > 0 || !r.areBlobsFinished.Load() {
		return false
	}
	isOutstanding := func(block report.Block) bool {
		// P2 pools only recorded verdicts, so it also needs the "unknown" of slow nodes.
		lacksPooledVerdicts := block.Expected == history.ExpectSamplingOnly && block.Reporting < block.LightNodes
		return !block.Settled && block.Sequence >= 0 && (r.expectsFinalVerdict(block) || lacksPooledVerdicts || !r.isOlderThan(block, observationPeriod))
	}
	return !slices.ContainsFunc(r.listBlocks(), isOutstanding) && !r.tally.HasBacklog()
}

// expectsFinalVerdict reports whether block should become available or rejected, or has no expectation yet.
func (r *runner) expectsFinalVerdict(block report.Block) bool {
	return r.findAttack(block).Release != "" || slices.Contains([]history.Expectation{"", history.ExpectAvailable, history.ExpectRejected}, block.Expected)
}

// findAttack returns what the scenario's producer does to block, or the zero Attack.
func (r *runner) findAttack(block report.Block) (planned attack.Attack) {
	if scheduled, found := r.getScheduledBlock(block.Sequence); found && scheduled.Behavior != scenario.BehaviorHonest {
		planned, _ = attack.New(r.timeline, block.Sequence) // The plan was validated.
	}
	return planned
}

// isOlderThan reports whether age has passed since the scheduled time of a submitted block.
func (r *runner) isOlderThan(block report.Block, age scenario.Duration) bool {
	scheduled, found := r.getScheduledBlock(block.Sequence)
	return found && r.Start.HasPassed(scheduled.At+age)
}

// finishRun collects the evidence that needs a running network, and ends the run.
func (r *runner) finishRun(ctx context.Context, rebuilds *rebuilder) {
	rebuilds.waitForAttempts(ctx)
	if r.Plan.HasScenario() {
		r.rebuildLastHonestBlock(ctx)
	}
	if slices.Contains(r.timeline.Require, history.CheckNoBlockLost) {
		r.scanBlocks(ctx)
	}
	r.scanBlobs(ctx)
	r.recordEpochs(ctx)
	r.recorder.Record(history.End{Interrupted: ctx.Err() != nil})
	if ctx.Err() == nil {
		r.recordFailure(r.measureLinkability(ctx))
	}
}

// injectFaults executes the events on this host's servers. Swarms and emulated
// links follow the timeline by themselves.
func (r *runner) injectFaults(ctx context.Context) {
	forEach(r.servers, len(r.servers), func(server *node) { server.followEvents(ctx) })
}

// recordFaults records and prints the events of all hosts, on the producer's host.
func (r *runner) recordFaults(ctx context.Context) {
	if !r.isProducerHost() {
		return
	}
	isChurning := map[string]bool{}
	for _, event := range r.timeline.Events {
		if !r.Start.WaitUntil(ctx, event.At) {
			return
		}
		if event.At < r.launchOffset {
			continue
		}
		fault := describeFault(event)
		r.recorder.Record(fault)
		switch {
		case !event.Churn:
			r.console.Printf("event at %v: %s %s (%s)", event.At, event.Action, event.Group, fault.Detail)
		case !isChurning[event.Group]:
			isChurning[event.Group] = true
			r.console.Printf("event at %v: churn of %s begins", event.At, event.Group)
		}
	}
}
