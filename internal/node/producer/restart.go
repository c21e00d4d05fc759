package producer

import (
	"context"
	"os"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/retrieval"
)

const (
	synchronizeInterval = 100 * time.Millisecond
	heightPollInterval  = 500 * time.Millisecond
	// overdueAge leaves time for one poll before a block's first retry.
	overdueAge = retryDelayStep - 3*heightPollInterval/2
)

// restorePending registers the blocks found on disk and sets nextHeight to the
// first height that this disk has not used.
func (p *producer) restorePending(ids []blockID) {
	p.nextHeight = p.store.lastHeight.Load() + 1
	for _, id := range ids {
		block := &pendingBlock{id: id, reservation: minReservation}
		if info, err := os.Stat(p.store.getBlockPath(id)); err == nil {
			block.reservation, block.submittedAt = getReservationSize(int(info.Size())), info.ModTime()
		}
		p.pending.addBlock(block, 0)
		p.nextHeight = max(p.nextHeight, id.Height+1)
	}
}

// synchronizeHeight learns the highest header from the network and then opens
// the producer for submissions. It returns nil if ctx ends first.
func (p *producer) synchronizeHeight(ctx context.Context) error {
	// Restored blocks must be joinable before any new height is assigned.
	for _, block := range p.pending.listBlocks() {
		if ctx.Err() != nil {
			return nil
		}
		if extended := p.loadSquare(block); extended != nil {
			extended.Release()
		}
	}
	logLimit := rate.Sometimes{Interval: 10 * time.Second}
	latest, err := p.fetcher.FindLatest(ctx)
	for ; err != nil; latest, err = p.fetcher.FindLatest(ctx) {
		if !timing.Sleep(ctx, synchronizeInterval) {
			return nil
		}
		logLimit.Do(func() { p.runtime.Logger.Info("waiting for a quorum of storage nodes", "error", err) })
	}
	latest = p.waitForCompleteReplies(ctx, latest)
	lastHeight := computeLastHeight(p.nextHeight-1, latest)
	if lastHeight >= p.nextHeight {
		p.runtime.Logger.Warn("the data directory is behind the network", "local_height", p.nextHeight-1,
			"network_height", getNetworkHeight(latest), "skipped_heights", lastHeight-getNetworkHeight(latest))
	}
	if err := p.adoptHeights(lastHeight, latest); err != nil {
		return err
	}
	p.nextHeight = lastHeight + 1
	p.runtime.Logger.Info("accepting blocks", "next_height", p.nextHeight, "pending_blocks", p.pending.getStatus().blockCount)
	p.sequencer.Release(1)
	p.runtime.SetReady(true)
	return nil
}

// adoptHeights excludes the heights up to lastHeight and records the network's head.
func (p *producer) adoptHeights(lastHeight uint64, latest retrieval.Latest) error {
	p.sender.SetLatestCertificate(latest.Certified.Header, latest.Certified.Certificate)
	p.pending.raiseCertifiedHeight(max(latest.Certified.Header.Height, latest.ReportedHead))
	return p.store.raiseLastHeight(lastHeight)
}

// pollNetworkHeight finds headers that appear after synchronizeHeight: if every
// server lost its disk, light nodes bring them back later. It polls until the
// first certificate, and afterwards while a block is overdue.
func (p *producer) pollNetworkHeight(ctx context.Context) {
	isOverdue := func(block *pendingBlock) bool { return time.Since(block.submittedAt) > overdueAge }
	for timing.Sleep(ctx, heightPollInterval) {
		if p.pending.getStatus().certifiedCount > 0 && !slices.ContainsFunc(p.pending.listBlocks(), isOverdue) {
			continue
		}
		latest, err := p.fetcher.FindLatest(ctx)
		if err == nil {
			err = p.adoptHeights(getNetworkHeight(latest), latest)
		}
		if err != nil {
			p.runtime.Logger.Debug("cannot update the network's height", "error", err)
		}
	}
}

// waitForCompleteReplies avoids skipping heights only because the links to some
// storage nodes were still being established.
func (p *producer) waitForCompleteReplies(ctx context.Context, latest retrieval.Latest) retrieval.Latest {
	const completionTimeout = 3 * time.Second
	ctx, cancel := context.WithTimeout(ctx, completionTimeout)
	defer cancel()
	for getNetworkHeight(latest) >= p.nextHeight && !latest.IsComplete && timing.Sleep(ctx, synchronizeInterval) {
		if repeated, err := p.fetcher.FindLatest(ctx); err == nil && getNetworkHeight(repeated) >= getNetworkHeight(latest) {
			latest = repeated
		}
	}
	return latest
}

func getNetworkHeight(latest retrieval.Latest) uint64 {
	return max(latest.Signed.Height, latest.ReportedHead)
}

// computeLastHeight returns an upper bound on the heights signed so far.
//
// If the network knows a height that the disk does not, the disk is old or
// empty. A storage node that did not answer may then hold a header that no
// other node has seen. Such a header is at most pipelineDepth above a
// certified one, which every quorum knows, so that many heights are skipped.
func computeLastHeight(localHeight uint64, latest retrieval.Latest) uint64 {
	networkHeight := getNetworkHeight(latest)
	if networkHeight > localHeight && !latest.IsComplete {
		return networkHeight + pipelineDepth
	}
	return max(localHeight, networkHeight)
}
