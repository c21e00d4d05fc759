package backlog

import (
	"cmp"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/sampler/connections"
	"github.com/baltra/dasnet/internal/sampler/step"
)

// startState decides at which height a new node, or one that skips its backlog, starts.
type startState struct {
	// shouldSkip is set until the node has an entry, and thus knows the current head.
	shouldSkip bool
	// isSkipImplicit is set if only the on-demand mode, which ends with the process, has set shouldSkip.
	isSkipImplicit bool
	storedSkip     []byte
	// followedSince is the time of the first step after the start or Skip, or zero before it.
	followedSince time.Time
	// The first height rests on the entry's report, so the node compares it with the reports of its standbys while it
	// equals checkedHeight. minHeight bounds the work that a false report causes.
	checkedHeight, minHeight uint64
	queriedRelays            []int
}

// Skip gives up on the heights that the node has missed. They stay unknown.
func (t *Tracker) Skip() {
	t.shouldSkip, t.isSkipImplicit, t.followedSince = true, false, time.Time{}
	t.dropHeights()
	if t.connections.IsConnected() {
		t.RestartQueries()
		t.entry.hasUnconfirmedSkip = true
	} else if t.connections.HasEntry() {
		t.failover.Leave("its head is too stale for a skip of the backlog")
	}
}

// Suspend precedes a suspension at now. The next entry repeats an unconfirmed skip, which must spare the blocks from now on.
func (t *Tracker) Suspend(now time.Time) {
	if t.entry.hasUnconfirmedSkip {
		t.followedSince = cmp.Or(t.followedSince, now)
	}
}

// isSkipUnanswered presumes that an entry works until it ignores a request.
func (t *Tracker) isSkipUnanswered() bool {
	return t.entry.hasUnconfirmedSkip && t.connections.IsSilentFor(t.connections.Entry(), step.AnswerTimeout)
}

// isSkipPending reports whether a restart must repeat a skip.
func (t *Tracker) isSkipPending() bool {
	return (t.shouldSkip || t.isSkipUnanswered()) && !t.isSkipImplicit
}

// dropHeights ends the work on every height that the user has not requested.
func (t *Tracker) dropHeights() {
	t.queued = nil
	clear(t.openHeights)
	for _, b := range slices.Backward(t.blocks.Pending()) {
		if !t.IsRequested(b.Height, b.Hash) {
			t.blocks.SuspendBlock(b)
		}
	}
}

// startFollowing starts at the lowest height that was certified while the node waited for an entry, which reports reportedCount
// such heights below the head. Only beyond the reach of that report does a slow start assume the most that the rate limit allows.
func (t *Tracker) startFollowing(reportedCount uint64) {
	delay := max(t.Now.Sub(cmp.Or(t.followedSince, t.Now)), 0)
	possibleCount := uint64(delay/t.Network.MinBlockInterval) + min(uint64(t.Network.BurstBlockCount), header.HeightWindow)
	if delay >= lightproto.MaxCertificateAge || reportedCount+1 >= header.HeightWindow {
		reportedCount = max(reportedCount, possibleCount)
	}
	findHeight := func(count uint64) uint64 {
		return max(max(t.blocks.Head(), count+1)-count, t.firstHeight, t.Network.FirstHeight)
	}
	t.checkedHeight, t.minHeight, t.queriedRelays = findHeight(reportedCount), findHeight(possibleCount), nil
	t.raiseFirstHeight(t.checkedHeight)
}

// isStartCheckActive is false once a skip or pruning has moved the first height, or relays no longer report the ages.
func (t *Tracker) isStartCheckActive() bool {
	return t.checkedHeight == t.firstHeight && t.firstHeight > t.minHeight && t.IsFollowed(t.firstHeight) &&
		!t.HasPassed(t.followedSince.Add(lightproto.MaxCertificateAge))
}

// queryStandbyAges asks each standby once, in the write that names the entry or in its next keepalive.
func (t *Tracker) queryStandbyAges() {
	for _, c := range t.connections.List() {
		if t.isStartCheckActive() && t.connections.IsStandby(c) && !slices.Contains(t.queriedRelays, c.RelayIndex) {
			t.queriedRelays = append(t.queriedRelays, c.RelayIndex)
			t.connections.QueueMessage(c, &lightproto.GetAges{})
		}
	}
}

// HandleAges finds the heights that were certified after the node's start. It believes at most header.HeightWindow from an entry.
func (t *Tracker) HandleAges(c *connections.Connection, ages []lightproto.CertificateAge) {
	head, lowest, delay := t.blocks.Head(), t.blocks.Head(), t.Now.Sub(cmp.Or(t.followedSince, t.Now))
	for _, age := range ages {
		if c.Head = max(c.Head, min(age.Height, head)); delay > 0 && age.Age <= delay {
			lowest = min(lowest, age.Height)
		}
	}
	if c == t.connections.Entry() && !t.connections.HasEntry() {
		t.entry.missedCount = min(head-lowest, header.HeightWindow)
		return
	}
	prunedHeight, _ := t.blocks.PrunedHeights()
	if previous, lowest := t.firstHeight, max(lowest, t.minHeight, prunedHeight+1); lowest < previous && t.isStartCheckActive() {
		t.firstHeight, t.checkedHeight, t.availableThrough = lowest, lowest, 0
		t.queueHeights(lowest, previous-1)
		t.openQueuedHeights(true)
		t.updateAvailableThrough()
		t.saveProgress()
	}
}

// rollbackSuspicion records that the entry announced a new certified block below firstHeight. Servers that were
// restored from a backup use those heights again, unless a light node still has a higher block to offer.
type rollbackSuspicion struct {
	// passedHeight is the height below firstHeight at announcedAt.
	height, passedHeight uint64
	announcedAt          time.Time
}

// maxLostHashCount exceeds the calls that a relay holds.
const maxLostHashCount = 192

// RecordLostBlocks follows a recovery call. The blocks of the call keep their heights when they are certified again.
// Only the entry's calls count, because a standby could otherwise conceal a rollback.
func (t *Tracker) RecordLostBlocks(c *connections.Connection, blocks onion.CalledBlocks) {
	for _, b := range blocks {
		if lost := t.entry.lostHashes; c == t.connections.Entry() && b.Height < t.firstHeight && !t.hasFollowedAvailableBlock() && !slices.Contains(lost, b.HeaderHash) {
			t.entry.lostHashes = append(lost[max(0, len(lost)+1-maxLostHashCount):], b.HeaderHash)
		}
	}
}

// SuggestsRollback reports whether a certified header from c calls for SuspectRollback. It must precede the update of c.Head.
func (t *Tracker) SuggestsRollback(c *connections.Connection, certified header.Header) bool {
	isFromEntry := c == t.connections.Entry() && t.connections.HasEntry()
	return isFromEntry && !t.isOnDemand && t.entry.rollback.height == 0 && c.Head < certified.Height && certified.Height < t.firstHeight &&
		!t.hasFollowedAvailableBlock() && !slices.Contains(t.entry.lostHashes, certified.Hash())
}

func (t *Tracker) hasFollowedAvailableBlock() bool {
	for b := range t.blocks.All() {
		if b.IsAvailable() && b.Height >= t.firstHeight {
			return true
		}
	}
	return false
}

// SuspectRollback follows the verification of the certificate at height.
func (t *Tracker) SuspectRollback(height uint64) {
	t.entry.rollback = rollbackSuspicion{height: height, passedHeight: t.firstHeight - 1, announcedAt: t.Now}
	t.connections.PollAll()
}

func (t *Tracker) recordGreeting(c *connections.Connection) {
	delete(t.lackedHeights, c.RelayIndex)
	if passedHeight := max(t.firstHeight, 1) - 1; c.Head < passedHeight {
		t.lackedHeights[c.RelayIndex] = onion.HeightRange{First: max(c.Head, min(c.PrunedHeight, passedHeight)) + 1, Last: passedHeight}
	}
}

// confirmRollback follows the network from the first reused height on, once most of the node's relays
// have reported a head below a height that the node has passed, or lacked the suspected height at their greeting.
func (t *Tracker) confirmRollback() {
	suspicion, halfCount := t.entry.rollback, t.connections.TargetCount/2
	if suspicion.height == 0 {
		return
	}
	var firstHeights []uint64
	for _, c := range t.connections.List() {
		if lacked := t.lackedHeights[c.RelayIndex]; c.IsOpen() && lacked.Contains(suspicion.height) {
			firstHeights = append(firstHeights, lacked.First)
		} else if !c.StatusAt.Before(suspicion.announcedAt) && c.Head < suspicion.passedHeight {
			firstHeights = append(firstHeights, suspicion.height)
		}
	}
	if len(firstHeights) <= halfCount || t.hasFollowedAvailableBlock() {
		return
	}
	slices.Sort(firstHeights)
	t.Logger.Warn("the network uses heights again", "height", suspicion.height, "first_height", t.firstHeight)
	t.failover.Leave("the circuits are for heights above the head")
	t.dropHeights()
	t.blocks.LowerHead(suspicion.height)
	t.firstHeight, t.availableThrough = max(firstHeights[halfCount], t.Network.FirstHeight), 0
	clear(t.lackedHeights)
	clear(t.unusedHeights)
	t.saveProgress()
}
