package runner

import (
	"context"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/devnet/report"
	"github.com/baltra/dasnet/internal/devnet/scenario"
)

const (
	monitorInterval = 250 * time.Millisecond
	// printTimeout is the age at which a block is printed although verdicts are outstanding.
	printTimeout = scenario.Duration(10 * time.Second)
)

// monitorHistory follows this host's history and reacts to it until ctx ends.
func (r *runner) monitorHistory(ctx context.Context, printer *blockPrinter, rebuilds *rebuilder) {
	attemptCounts := map[externalState]int{}
	for timing.Sleep(ctx, monitorInterval) {
		r.updateBlocks(ctx)
		for r.isProducerHost() && r.describeExternalBlocks(ctx, attemptCounts) {
			r.updateBlocks(ctx)
		}
		printer.printBlocks(false)
		if r.isReaderHost() {
			rebuilds.startDueAttempts(ctx)
		}
		if r.isNodesFileStale.Load() {
			r.recordFailure(r.writeNodesFile())
		}
	}
}

func (r *runner) updateTally() {
	r.followerMutex.Lock()
	defer r.followerMutex.Unlock()
	events, _ := r.follower.Poll() // The final check reports an unreadable file.
	r.tally.Add(events...)
}

// updateBlocks refreshes listBlocks. A reader host without the producer copies the list of the producer's host.
func (r *runner) updateBlocks(ctx context.Context) {
	r.updateTally()
	if r.isProducerHost() || !r.isReaderHost() {
		r.blocks.Store(new(r.tally.ListBlocks(0)))
	} else if blocks, err := fetchStatus[[]report.Block](ctx, r.Plan, r.Plan.ProducerHost, routeBlocks); err == nil {
		r.blocks.Store(&blocks)
	}
}

// listBlocks returns the known headers in scheduled order. The caller must not modify them.
func (r *runner) listBlocks() []report.Block { return *r.blocks.Load() }

// findBlock returns the first header of the block at blockIndex in the timeline.
func (r *runner) findBlock(blockIndex int) (report.Block, bool) {
	blocks := r.listBlocks()
	index := slices.IndexFunc(blocks, func(block report.Block) bool { return block.Sequence == blockIndex })
	if index < 0 {
		return report.Block{}, false
	}
	return blocks[index], true
}

// blockPrinter prints a line per block, and a second one if an overdue block settles later.
type blockPrinter struct {
	runner *runner
	// wasSettled has an entry for each printed block.
	wasSettled map[report.BlockKey]bool
}

func newBlockPrinter(r *runner) *blockPrinter { return &blockPrinter{r, map[report.BlockKey]bool{}} }

func (p *blockPrinter) printBlocks(isRunFinished bool) {
	blocks := p.runner.listBlocks()
	if !p.runner.isProducerHost() {
		blocks = p.runner.tally.ListBlocks(0)
	}
	for _, block := range blocks {
		wasSettled, wasPrinted := p.wasSettled[block.GetKey()]
		if block.Settled && !wasSettled || !wasPrinted && (isRunFinished || p.isOverdue(block)) {
			p.wasSettled[block.GetKey()] = block.Settled
			p.runner.console.Print(block)
		}
	}
}

func (p *blockPrinter) isOverdue(block report.Block) bool {
	if p.runner.expectsFinalVerdict(block) {
		return p.runner.isOlderThan(block, printTimeout)
	}
	return p.runner.isOlderThan(block, observationPeriod)
}
