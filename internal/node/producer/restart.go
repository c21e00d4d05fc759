package producer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/server/dispersal"
	"github.com/baltra/dasnet/internal/transport"
)

const (
	synchronizeInterval = 100 * time.Millisecond
	heightPollInterval  = 500 * time.Millisecond
	// steadyHeightPollInterval applies while blocks are certified in time.
	steadyHeightPollInterval = 5 * time.Second
	// overdueAge leaves time for one poll before a block's first retry.
	overdueAge = retryDelayStep - 3*heightPollInterval/2
)

// restoreState registers the receipts and blocks on disk, and sets nextHeight to the first height
// that this disk has not used.
func (p *producer) restoreState() error {
	receipts, err := p.store.loadReceipts()
	if err != nil {
		return err
	}
	if err := dispersal.CheckRosterDigest(p.runtime, func() error { return p.verifyNewestReceipt(receipts) }); err != nil {
		return err
	}
	files, err := p.store.scanPendingDirectory()
	if err != nil {
		return err
	}
	lastHeight := p.store.lastHeight.getHeight()
	var lastSignedAt time.Time
	hasReceipt := map[blockID]bool{}
	for _, restored := range receipts {
		p.pending.addReceipt(restored)
		// Servers that all lost their disks accept the next height only after a certificate near it.
		p.sender.SetLatestCertificate(restored.header, restored.certificate)
		hasReceipt[getBlockID(restored.header)] = true
		lastHeight = max(lastHeight, restored.header.Height)
		lastSignedAt = restored.certifiedAt
	}
	for _, file := range files {
		if hasReceipt[file.blockID] {
			err = p.store.removeBlockFile(file)
		} else {
			lastSignedAt, err = p.restoreBlock(file)
		}
		if err != nil {
			return err
		}
		lastHeight = max(lastHeight, file.Height)
	}
	p.serveRecords(receipts)
	p.pacer.drainTokens(lastSignedAt)
	p.nextHeight = lastHeight + 1
	return nil
}

// verifyNewestReceipt substitutes for a missing or corrupt roster digest.
func (p *producer) verifyNewestReceipt(receipts []receipt) error {
	if len(receipts) == 0 {
		return nil
	}
	newest, network := receipts[len(receipts)-1], p.runtime.Network
	if err := cmp.Or(newest.header.Verify(network), newest.certificate.Verify(network, newest.header.Hash())); err != nil {
		return fmt.Errorf("%w: the receipt of height %d is invalid under the local file: %w", roster.ErrMismatch, newest.header.Height, err)
	}
	return nil
}

func (p *producer) restoreBlock(file blockFile) (submittedAt time.Time, err error) {
	info, err := os.Stat(p.store.getBlockPath(file))
	if err != nil {
		return time.Time{}, err
	}
	keys, err := p.store.loadKeyList(file.blockID)
	if err != nil {
		return time.Time{}, err
	}
	lease := p.pending.budget.NewLease()
	// The blocks on disk exceed the limit if the operator has lowered it.
	freeBytes := p.pending.maxBytes - p.pending.budget.CountLeasedBytes()
	err = lease.Resize(context.Background(), min(getReservationSize(int(info.Size())), freeBytes))
	p.pending.addBlock(&pendingBlock{file: file, lease: lease, submittedAt: info.ModTime(), receipt: receipt{keys: keys}, isRestored: true})
	return info.ModTime(), err
}

// synchronizeHeight learns the highest header from the network and then opens
// the producer for submissions. It returns false if ctx ends first.
func (p *producer) synchronizeHeight(ctx context.Context) bool {
	// A process that checkStartQuorumForDisk or checkReportedHeads holds back must not lock out one that has a newer disk.
	if node, isNode := p.runtime.Mesh.(*transport.Node); isNode {
		node.SetStarting(true)
		defer node.SetStarting(false)
		node.RequireStartQuorum(p.nextHeight == 1)
		defer node.RequireStartQuorum(false)
	}
	// Restored blocks must be joinable before any new height is assigned.
	for _, block := range p.pending.listBlocks() {
		if ctx.Err() != nil {
			return false
		}
		if extended := p.loadSquare(block); extended != nil {
			extended.Release()
		}
	}
	latest, isFound := p.waitForLatestOrOffers(ctx)
	if !isFound {
		return false
	}
	dispersal.SaveRosterDigest(p.runtime)
	p.resolveBlocks(ctx, slices.DeleteFunc(p.pending.listBlocks(), func(block *pendingBlock) bool { return p.pending.getSuspension(block) == nil }))
	localHeight := p.nextHeight - 1
	var oldDiskHeight uint64
	reservedHeight, err := p.recoverKeys(ctx, p.getFirstUnsettledHeight(), p.checkStartQuorumForDisk)
	if err != nil { // Only the end of ctx ends the wait for a quorum.
		return false
	}
	lastHeight := max(localHeight, p.getNetworkHeight(latest), reservedHeight)
	if lastHeight > localHeight {
		p.runtime.Logger.Warn("the data directory is behind the network",
			"local_height", localHeight, "network_height", lastHeight)
		oldDiskHeight = min(localHeight, p.getNetworkHead(latest))
	}
	// Each block is bound to its height by a file of its own, so a failed write does not stop the producer.
	if err := errors.Join(p.store.oldDiskHeight.raiseHeight(oldDiskHeight), p.adoptHeights(lastHeight, latest)); err != nil {
		p.runtime.Logger.Warn("cannot store the network's height", "error", err)
	}
	p.pending.setOldDiskHeight(p.store.oldDiskHeight.getHeight())
	p.nextHeight = lastHeight + 1
	p.runtime.Logger.Info("accepting blocks", "next_height", p.nextHeight, "pending_blocks", p.pending.getStatus().blockCount)
	p.isSynchronized.Store(true)
	p.sequencer.Release(1)
	p.runtime.SetReady(true)
	return true
}

// waitForLatest needs a start quorum at every start, because the producer cannot tell whether its
// disk is old. It returns false if ctx ends first.
func (p *producer) waitForLatest(ctx context.Context) (retrieval.Latest, bool) {
	defer p.runtime.SetUnreadyCause(nil)
	logLimit := rate.Sometimes{Interval: 10 * time.Second}
	for {
		latest, err := p.fetcher.FindLatestWithQuorum(ctx, p.checkStartQuorumForDisk)
		if err == nil {
			err = p.checkReportedHeads(latest)
		}
		if err == nil || !timing.Sleep(ctx, synchronizeInterval) {
			return latest, err == nil
		}
		p.runtime.SetUnreadyCause(err)
		logLimit.Do(func() { p.runtime.Logger.Info("waiting for a quorum of storage nodes and relays", "error", err) })
	}
}

// checkStartQuorumForDisk takes no server as current if the disk has no height, because one lying server can make the others so.
func (p *producer) checkStartQuorumForDisk(hasAnswered func(roster.NodeID) bool) error {
	if err := p.checkStartQuorum(hasAnswered); err != nil || p.nextHeight > 1 {
		return err
	}
	return p.runtime.Network.CheckStartQuorum(hasAnswered, roster.NodeSet{}.Has)
}

// checkStartQuorum takes the storage nodes that answered as current, because no other storage node answers GetLatest.
// Its error prefers to name the members that are not connected, since the running ones wait for those too.
func (p *producer) checkStartQuorum(hasAnswered func(roster.NodeID) bool) error {
	network := p.runtime.Network
	isCurrent := func(node roster.NodeID) bool { return node.Role == roster.RoleStorage && hasAnswered(node) }
	if err := network.CheckStartQuorum(hasAnswered, isCurrent); err != nil {
		return cmp.Or(network.CheckStartQuorum(p.runtime.Mesh.IsConnected, isCurrent), err)
	}
	return nil
}

// checkRestoredBlock fails if a certified block is pruned, or its height may have a receipt for another header. No
// witness quorum protected the height, so a process between the one that signed the block and this one may have reused it.
func (p *producer) checkRestoredBlock(ctx context.Context, block *pendingBlock) error {
	if !block.isRestored {
		return nil
	}
	return p.checkCertifiedBlock(ctx, block)
}

// checkCertifiedBlock is checkRestoredBlock for any certified block.
func (p *producer) checkCertifiedBlock(ctx context.Context, block *pendingBlock) error {
	other, err := p.fetcher.FindConflict(ctx, block.file.Height, block.file.Hash)
	cause := fmt.Errorf("header %s contests height %d", other.Hash(), other.Height)
	switch {
	case errors.Is(err, retrieval.ErrPruned):
		// The block itself outlives greater heights if it was certified after them.
		if _, cause = p.fetcher.FindByHash(ctx, block.file.Hash); !errors.Is(cause, retrieval.ErrNotFound) {
			return cause
		}
	case errors.Is(err, retrieval.ErrNotFound):
		return nil
	case err != nil:
		return fmt.Errorf("%w: %w", errUnconfirmed, cmp.Or(p.runtime.Network.CheckWitnessQuorum(p.runtime.Mesh.IsConnected), err))
	}
	if !p.pending.removeUndeliveredReceipt(block) {
		return nil
	}
	return fmt.Errorf("%w: %w", errAbandoned, cause)
}

// adoptHeights excludes the heights up to lastHeight and records the network's head.
func (p *producer) adoptHeights(lastHeight uint64, latest retrieval.Latest) error {
	p.sender.SetLatestCertificate(latest.Certified.Header, latest.Certified.Certificate)
	p.pending.raiseCertifiedHeight(p.getNetworkHead(latest))
	return p.store.lastHeight.raiseHeight(lastHeight)
}

// pollNetworkHeight finds headers that appear after synchronizeHeight: if every
// server lost its disk, light nodes bring them back later. It polls most often
// until the first certificate, and while a block is overdue.
func (p *producer) pollNetworkHeight(ctx context.Context) {
	isOverdue := func(block *pendingBlock) bool {
		return time.Since(block.submittedAt) > overdueAge && p.pending.getSuspension(block) == nil
	}
	lastPollTime := time.Now()
	for timing.Sleep(ctx, heightPollInterval) {
		isSteady := p.pending.getStatus().certifiedCount > 0 && !slices.ContainsFunc(p.pending.listBlocks(), isOverdue)
		if isSteady && time.Since(lastPollTime) < steadyHeightPollInterval {
			continue
		}
		lastPollTime = time.Now()
		latest, err := p.fetcher.FindLatest(ctx)
		if err == nil && isSteady {
			err = p.store.lastHeight.raiseHeight(p.getQuorumHeight(latest))
		} else if err == nil {
			// Raising the old disk's height to 0 only repeats a write that failed at the start.
			err = errors.Join(p.store.oldDiskHeight.raiseHeight(0), p.adoptHeights(p.getNetworkHeight(latest), latest))
		}
		if err != nil {
			p.runtime.Logger.Debug("cannot update the network's height", "error", err)
		}
	}
}
