package follower

import (
	"fmt"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/sampler"
	"github.com/baltra/dasnet/internal/sampler/connections"
)

const (
	// A node has joined the next epoch when a quarter of the notice, and at least minJoinMargin heights, remain.
	minJoinMargin = 8
	// Heights stand still after idleTimeout without a block. The next epoch may then start at any time, so nodes join it within idleJoinSpread.
	idleTimeout, idleJoinSpread = 15 * time.Second, 20 * time.Second
	// settleDelay exceeds the time in which servers close an epoch and each connection then reports its head.
	settleDelay = lightproto.KeepaliveInterval + 15*time.Second
	// abandonTimeout is how long the node dials the relays of an ended epoch in vain, while it reaches those of a later one.
	abandonTimeout = 5 * time.Minute
	// recoveryConnectionCount is the number of connections of a retired epoch. One suffices for uploads, and the others replace it.
	recoveryConnectionCount = 3
	// backlogCheckInterval limits how often an ended epoch's backlog is counted.
	backlogCheckInterval = time.Second
)

// phase says what the node does in an epoch. It only ever rises.
type phase uint8

const (
	// In phaseDormant the epoch precedes the node's start, and is sampled only on request.
	phaseDormant phase = iota
	// In phaseWaiting the node knows the epoch, and has not yet connected to its relays.
	phaseWaiting
	// In phaseFollowing the node samples every block of the epoch, unless its user has selected the on-demand mode.
	phaseFollowing
	// In phaseRetired the node owes no more verdicts. It samples on request, and stays connected while it may have cells to upload.
	phaseRetired
)

type epochState struct {
	network *roster.Network
	store   epochStore
	phase   phase
	// sampler is nil while a dormant or retired epoch has neither blocks nor requests.
	sampler *sampler.Sampler
	// endHeight is the first height of the next epoch, or 0. isContinued is set if the node followed this epoch when it learned that.
	endHeight   uint64
	isContinued bool

	// successorJoin is nil until the node has scheduled its move to the next epoch.
	successorJoin *joinSchedule
	// settledAt is when an ended epoch is retired if it stays complete, and abandonAt when it is if its relays stay unreachable.
	settledAt, abandonAt, backlogCheckAt time.Time
	// isUnreachable is set once abandonAt has passed.
	isUnreachable bool
}

// joinSchedule spreads the nodes' dials and first circuits over the notice of an epoch. It ends with the first of three events.
type joinSchedule struct {
	joinAt     time.Time
	joinHeight uint64
	// idleJoinAt is idleDelay after the head of the previous epoch became seenHead.
	idleJoinAt time.Time
	idleDelay  time.Duration
	seenHead   uint64
}

func (e *epochState) isFollowed() bool { return e.phase == phaseWaiting || e.phase == phaseFollowing }

func (e *epochState) getSummary() sampler.Summary {
	if e.sampler == nil {
		return sampler.Summary{}
	}
	return e.sampler.GetSummary()
}

func (f *Follower) getLatest() *epochState { return f.epochs[len(f.epochs)-1] }

// findEpochAt returns the epoch of height.
func (f *Follower) findEpochAt(height uint64) *epochState {
	return f.epochs[min(int(f.chain.GetNetworkAt(height).Epoch-f.chain.Root().Epoch), len(f.epochs)-1)]
}

// appendEpoch adds the dormant state of the next network of the chain.
func (f *Follower) appendEpoch() *epochState {
	added := &epochState{network: f.chain.Networks()[len(f.epochs)], store: newEpochStore(f.config.Store, len(f.epochs))}
	if len(f.epochs) > 0 {
		f.getLatest().setEndHeight(added.network.FirstHeight)
	}
	f.epochs = append(f.epochs, added)
	return added
}

func (e *epochState) setEndHeight(endHeight uint64) {
	if e.sampler != nil {
		e.isContinued = e.isContinued || e.endHeight == 0 && e.sampler.IsFollowing()
		e.sampler.EndEpoch(endHeight)
	}
	e.endHeight = endHeight
}

// createSampler gives e an on-demand sampler, if it has none.
func (f *Follower) createSampler(e *epochState) error {
	if e.sampler != nil {
		return nil
	}
	config := f.config.Config
	config.Network, config.Store, config.Retention = e.network, e.store, min(config.Retention, e.network.Retention)
	config.HandleNextEpoch = func(relayIndex int, summary []byte) error { return f.handleSummary(e, relayIndex, summary) }
	if e.network != f.chain.Root() {
		config.Logger = config.Logger.With("epoch", e.network.Epoch)
	}
	created, err := sampler.New(config)
	if err != nil {
		return fmt.Errorf("epoch %d: %w", e.network.Epoch, err)
	}
	if e.sampler = created; e.endHeight > 0 {
		created.EndEpoch(e.endHeight)
	}
	created.SetOnDemand(f.isOnDemand || !e.isFollowed())
	return nil
}

// loadEpochs follows the epochs from the oldest one with stored state on, or else only the latest.
func (f *Follower) loadEpochs() error {
	keys, err := f.config.Store.List()
	if err != nil {
		return fmt.Errorf("list stored keys: %w", err)
	}
	for {
		added := f.appendEpoch()
		if added.network == f.chain.Latest() || added.store.hasState(keys) {
			added.phase = phaseFollowing
			if err := f.createSampler(added); err != nil {
				return err
			}
			return f.followNewEpochs()
		}
	}
}

// followNewEpochs follows the epochs that the chain has gained. If it fails, a later call continues.
func (f *Follower) followNewEpochs() error {
	for len(f.epochs) < len(f.chain.Networks()) {
		previous, added := f.getLatest(), f.appendEpoch()
		added.phase = phaseWaiting
		if err := f.createSampler(added); err != nil {
			f.epochs = f.epochs[:len(f.epochs)-1]
			return err
		}
		if added.sampler.InheritStartTime(previous.sampler); previous.isContinued {
			added.sampler.FollowWholeEpoch()
		}
		f.scheduleJoin(previous)
		f.replayRequests()
	}
	return nil
}

// scheduleJoin follows the end of previous. It counts the notice at the network's highest block rate, so that no burst outruns it.
func (f *Follower) scheduleJoin(previous *epochState) {
	summary := previous.getSummary()
	if previous.successorJoin == nil {
		noticeLength := previous.endHeight - min(summary.Head, previous.endHeight)
		spreadLength := noticeLength - min(max(noticeLength/4, minJoinMargin), noticeLength)
		spread := time.Duration(min(spreadLength, maxSpreadLength)) * previous.network.MinBlockInterval
		idleDelay := idleTimeout + f.drawDuration(idleJoinSpread)
		previous.successorJoin = &joinSchedule{
			joinAt: f.now.Add(f.drawDuration(spread)), joinHeight: summary.Head + spreadLength,
			idleJoinAt: f.now.Add(idleDelay), idleDelay: idleDelay, seenHead: summary.Head,
		}
	}
	if !previous.isContinued || !summary.IsConnected {
		previous.successorJoin.joinAt = f.now // The node is joining the network anyway, and its head may be stale.
	}
}

// maxSpreadLength bounds the notice of a node whose head is far behind.
const maxSpreadLength = 1024

// isJoinDue reports whether the node moves from previous to the next epoch. It follows scheduleJoin.
func (f *Follower) isJoinDue(previous *epochState) bool {
	summary, schedule := previous.getSummary(), previous.successorJoin
	if summary.Head != schedule.seenHead {
		schedule.seenHead, schedule.idleJoinAt = summary.Head, f.now.Add(schedule.idleDelay)
	}
	f.scheduleTick(schedule.joinAt)
	f.scheduleTick(schedule.idleJoinAt)
	return f.hasPassed(schedule.joinAt) || f.hasPassed(schedule.idleJoinAt) || summary.Head >= schedule.joinHeight || !summary.HasConnection
}

// laterEpochs summarizes the epochs after the one that is being updated.
type laterEpochs struct {
	hasBegun, isConnected bool
	// hasGap is set if the node has given up heights of a later epoch, and with them all lower ones.
	hasGap bool
}

// updateEpochs advances the phase of each epoch.
func (f *Follower) updateEpochs() {
	if len(f.epochs) == 1 {
		return
	}
	var later laterEpochs
	for index, e := range slices.Backward(f.epochs) {
		switch {
		case e.phase == phaseWaiting && f.isJoinDue(f.epochs[index-1]):
			e.phase = phaseFollowing
		case e.phase == phaseDormant && f.mayPrecedeStart(f.epochs[index+1]):
			f.followDormantEpoch(e, f.epochs[index+1])
		}
		if e.sampler == nil {
			continue
		}
		summary := e.sampler.GetSummary()
		f.updateReachability(e, summary, later)
		if e.isFollowed() && (later.hasGap || later.hasBegun && (f.isOnDemand || e.isUnreachable || f.hasSettled(e, summary))) {
			f.config.Logger.Debug("epoch retired", "epoch", e.network.Epoch)
			e.phase = phaseRetired
			e.sampler.SetOnDemand(true)
		}
		f.updateIdleConnections(e, summary)
		later.hasBegun, later.isConnected = later.hasBegun || summary.Head > 0, later.isConnected || summary.IsConnected
		later.hasGap = later.hasGap || summary.FirstHeight > e.network.FirstHeight
	}
}

// mayPrecedeStart reports whether the node has started in next although that has no block, so that earlier heights may still be unused.
func (f *Follower) mayPrecedeStart(next *epochState) bool {
	if next.phase != phaseFollowing || f.isOnDemand {
		return false
	}
	summary := next.sampler.GetSummary()
	return summary.IsConnected && summary.Head == 0 && !next.sampler.IsPruned(next.network.FirstHeight)
}

func (f *Follower) followDormantEpoch(e, next *epochState) {
	e.phase = phaseFollowing
	if err := f.createSampler(e); err != nil {
		e.phase = phaseDormant
		f.links.loadError = err
		return
	}
	e.sampler.SetOnDemand(false)
	e.sampler.InheritStartTime(next.sampler)
}

func (f *Follower) updateReachability(e *epochState, summary sampler.Summary, later laterEpochs) {
	if summary.IsConnected || !later.isConnected || !later.hasBegun || e.sampler.IsIdle() && !e.isUnreachable || e.abandonAt.IsZero() {
		e.abandonAt = f.now.Add(abandonTimeout)
	}
	e.isUnreachable = !summary.IsConnected && (e.isUnreachable || f.hasPassed(e.abandonAt))
}

// hasSettled reports whether the ended epoch e has had no backlog for so long that an honest relay would have revealed another block.
func (f *Follower) hasSettled(e *epochState, summary sampler.Summary) bool {
	if !f.hasPassed(e.backlogCheckAt) {
		return false
	}
	e.backlogCheckAt = f.now.Add(backlogCheckInterval)
	isComplete := e.sampler.GetProgress().Backlog == 0 && (summary.Head+1 == e.endHeight || summary.IsConnected && summary.HasAllConnections)
	if !isComplete || e.settledAt.IsZero() {
		e.settledAt = f.now.Add(settleDelay + f.drawDuration(settleDelay/2)) // All nodes must not close their connections together.
	}
	return f.hasPassed(e.settledAt)
}

// updateIdleConnections removes the sampler of an epoch that has no more use.
func (f *Follower) updateIdleConnections(e *epochState, summary sampler.Summary) {
	count := 0
	switch {
	case e == f.getLatest() && f.hasOlderRequest():
		count = connections.MaxCount // Only its relays may be left to report that the requested block is pruned.
	case !e.isFollowed() && summary.HasBlocks && !f.isOnDemand && !e.isUnreachable:
		count = recoveryConnectionCount
	}
	e.sampler.SetIdleConnectionCount(count)
	if !e.isFollowed() && !summary.HasBlocks && e.sampler.IsIdle() && !f.hasOlderRequest() {
		f.addOutput(e, e.sampler.Suspend())
		f.output.Writes, e.sampler = e.store.appendStateDeletions(f.output.Writes), nil
	}
}
