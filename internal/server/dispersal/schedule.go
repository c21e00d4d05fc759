package dispersal

import (
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/transport"
)

const (
	// systematicWaitPerMiB is how long a node with K rows waits for the next
	// systematic row. With all of them it skips erasure decoding.
	systematicWaitPerMiB = 2 * time.Millisecond
	// A slow broadcast has longer gaps between rows, so the wait is at least the
	// time that K rows took, divided by systematicWaitDivisor.
	systematicWaitDivisor = 4
	// maxTimeoutExtensions bounds how often arriving rows extend a timeout, so a
	// peer cannot delay a block by sending rows slowly.
	maxTimeoutExtensions = 4
	// maxBacklogDelay bounds how long the rows of other blocks postpone a block's first pull.
	maxBacklogDelay = 8 * time.Second
	// repairHopCount counts the stall report, the assignment and the forwarding.
	// The stall timeout is at least the duration of one hop.
	repairHopCount = 3
	// maxRepairWait bounds how long pulls defer to the producer's repair.
	maxRepairWait = time.Second

	// A failed decode is repeated after decodeBackoffFactor times its duration.
	decodeBackoffFactor = 8
	minDecodeBackoff    = 50 * time.Millisecond

	// A block is unavailable after this many pull rounds, and this long, without data.
	unavailableRoundCount = 3
	unavailableDelay      = 1500 * time.Millisecond
	// lostBlockTimeout replaces the stall timeout between those rounds; see isProbablyLost.
	lostBlockTimeout = 100 * time.Millisecond

	// The interval between pull rounds doubles up to a ceiling, which is an
	// eighth of the time without data, within these limits.
	minPullCeiling = 2 * time.Second
	maxPullCeiling = 5 * time.Minute
)

// scheduler is the state of one download's goroutine.
type scheduler struct {
	replica  *Replica
	download *download

	decodedVersion   int       // progress.version at the last failed decode
	decodeBackoff    time.Time // no decode starts earlier
	hasFallbackProof bool      // its publication is scheduled
	isChecked        bool      // see checkQueuedBlock

	lastReport     time.Time // zero before the first stall report
	lastRound      time.Time // zero before the first pull round
	idleRoundCount int       // pull rounds since the last data or attempt
	roundProgress  progress  // at lastRound
	pullBackoff    time.Time // no pull round starts earlier
}

// startDownload returns the download of record's block, or nil if the block is
// cached or rejected.
func (r *Replica) startDownload(record ledger.Record) *download {
	return r.startDownloadWith(record.Header, func(d *download) { d.isRepeated = record.Verified })
}

// startDownloadWith calls initialize under the mutex of a new download.
func (r *Replica) startDownloadWith(blockHeader header.Header, initialize func(*download)) *download {
	d, isNew := r.downloads.addDownload(r.ctx, r.runtime.Network, blockHeader, func() bool {
		hash := blockHeader.Hash()
		return r.cache.getBlock(hash) != nil || r.isRejected(hash)
	})
	if isNew {
		d.updateState(func() { initialize(d) })
		r.startTask((&scheduler{replica: r, download: d}).runDownload)
	}
	return d
}

func (s *scheduler) runDownload() {
	d := s.download
	defer close(d.done)
	defer s.replica.downloads.removeDownload(d)
	for d.ctx.Err() == nil {
		if d.wasRefused.Load() && !s.replica.admitDownload(d) || !s.replica.restoreSavedRows(d) {
			s.checkQueuedBlock()
			timing.WaitForTick(d.ctx, rateLimitRetryInterval)
			continue
		}
		state, now := d.getProgress(), time.Now()
		if state.isStalled {
			s.replica.startPulls(d, d.takeNewHolders())
		}
		decodeTime, canDecode := s.getDecodeTime(state)
		pullTime := s.getPullTime(state)
		switch {
		case canDecode && !decodeTime.After(now) && !s.replica.admitDecoding(d):
			s.checkQueuedBlock()
			timing.WaitForTick(d.ctx, rateLimitRetryInterval)
		case canDecode && !decodeTime.After(now):
			s.decodeBlock(state)
		case canDecode && (state.rowCount >= d.geometry.K || decodeTime.Before(pullTime)):
			waitForSignal(d.ctx, d.wake, decodeTime.Sub(now))
		case !pullTime.After(now):
			s.runPullRound(state)
		default:
			s.waitForStall(pullTime)
		}
	}
}

// waitForStall postpones the pull round if the timer fired late: the process was
// not running, so its sockets may hold unread rows.
func (s *scheduler) waitForStall(pullTime time.Time) {
	waitForSignal(s.download.ctx, s.download.wake, time.Until(pullTime))
	if lateness := time.Since(pullTime); lateness > 0 && !pullTime.Equal(s.pullBackoff) {
		s.pullBackoff = time.Now().Add(min(lateness, s.getStallTimeout()))
	}
}

func (s *scheduler) getStallTimeout() time.Duration {
	return s.replica.downloads.stall.getTimeout(s.download.geometry.BlockLength)
}

// getIdleDeadline returns timeout after lastData, but at most
// maxTimeoutExtensions timeouts after start.
func getIdleDeadline(start, lastData time.Time, timeout time.Duration) time.Time {
	return start.Add(min(lastData.Sub(start)+timeout, maxTimeoutExtensions*timeout))
}

func selectLaterTime(left, right time.Time) time.Time {
	if left.After(right) {
		return left
	}
	return right
}

func (s *scheduler) getDecodeTime(state progress) (decodeTime time.Time, canDecode bool) {
	geometry := s.download.geometry
	if state.version == s.decodedVersion || state.rowCount*geometry.Width()+state.cellCount < geometry.K*geometry.K ||
		state.rowCount < geometry.K && state.cellCount == 0 || state.isRestored && state.version == geometry.K {
		return time.Time{}, false
	}
	if state.rowCount >= geometry.K && state.systematicCount < geometry.K && !state.isStalled && !state.hasInvalidRow {
		timeout := max(scaleByMiB(systematicWaitPerMiB, geometry.BlockLength), state.decodableTime.Sub(s.download.start)/systematicWaitDivisor)
		// Gaps are common while forwarders are short of CPU time, so none counts before a usual broadcast would have ended.
		usualEnd := s.download.start.Add(s.replica.downloads.stall.getDuration())
		decodeTime = getIdleDeadline(state.decodableTime, selectLaterTime(state.lastData, usualEnd), timeout)
	}
	return selectLaterTime(decodeTime, s.decodeBackoff), true
}

func (s *scheduler) getPullTime(state progress) time.Time {
	timeout := s.getStallTimeout()
	var pullTime time.Time
	switch {
	case !s.lastRound.IsZero():
		if state.version != s.roundProgress.version || state.attemptCount != s.roundProgress.attemptCount {
			s.idleRoundCount = 0
		}
		if s.isProbablyLost(state) {
			timeout = min(timeout, lostBlockTimeout)
		}
		ceiling := min(max(s.lastRound.Sub(state.lastData)/8, minPullCeiling), maxPullCeiling)
		pullTime = s.lastRound.Add(min(timeout<<min(max(s.idleRoundCount-1, 0), 16), ceiling))
		pullTime = selectLaterTime(pullTime, state.lastBroadcast.Add(timeout))
		if s.idleRoundCount == unavailableRoundCount && s.isProbablyLost(state) {
			pullTime = selectLaterTime(pullTime, state.lastData.Add(unavailableDelay))
		}
	case state.isStalled: // Anti-entropy found a broadcast that this node missed.
	default:
		pullTime = s.getStallTime(state, timeout)
	}
	return selectLaterTime(pullTime, s.pullBackoff)
}

// isProbablyLost reports whether no broadcast is expected and no probed peer
// holds anything, until the block is reported as unavailable.
func (s *scheduler) isProbablyLost(state progress) bool {
	d := s.download
	if d.isAdmitted.Load() || state.emptyProbeCount < probesPerRole || isClosed(d.unavailable) {
		return false
	}
	record, _ := s.replica.ledger.Get(d.hash)
	return record.Certificate != nil || record.ShardRoots == nil
}

// getStallTime returns when the broadcast counts as stalled. That depends on the
// time without any new row, not on the block's age, so a backlog causes no repair.
func (s *scheduler) getStallTime(state progress, timeout time.Duration) time.Time {
	d, downloads := s.download, s.replica.downloads
	if state.guaranteedTime.IsZero() {
		// The rows need one more hop than the header, and follow those of lower heights.
		lastRow, _ := downloads.findLastBroadcast(d.header.Height, d.start)
		lastData := selectLaterTime(lastRow, state.lastData)
		return d.start.Add(min(lastData.Sub(d.start)+2*timeout, maxBacklogDelay))
	}
	// Faulty forwarders may hold the remaining rows, so each concurrent broadcast extends the wait by a bounded time.
	lastRow, broadcastCount := downloads.findLastBroadcast(header.MaxHeight, d.start)
	maxWait := maxTimeoutExtensions * timeout * time.Duration(max(1, broadcastCount))
	maxWait = max(maxWait, state.guaranteedTime.Sub(d.start))
	wait := selectLaterTime(lastRow, state.lastData).Sub(state.guaranteedTime) + timeout
	return selectLaterTime(state.guaranteedTime.Add(min(wait, maxWait)), d.start.Add(timeout))
}

// runPullRound reports the stall to the producer and probes a sample of peers.
// It does not wait for them, so each round hedges the earlier ones.
func (s *scheduler) runPullRound(state progress) {
	r, d := s.replica, s.download
	record, found := r.ledger.Get(d.hash)
	if !found && !r.canContinueWithoutRecord(state) || record.Rejected {
		d.cancel()
		return
	}
	if s.lastRound.IsZero() {
		repairDeadline := time.Now().Add(min(repairHopCount*s.getStallTimeout(), maxRepairWait))
		d.updateState(func() { d.isStalled, d.repairDeadline = true, repairDeadline })
	}
	isBackground := s.idleRoundCount >= unavailableRoundCount || !state.hasData() && record.Certificate == nil && !d.hasHolders()
	if r.runtime.Self.Role == roster.RoleStorage && record.Certificate == nil {
		s.reportStall(state)
	}
	isUnavailable := s.idleRoundCount >= unavailableRoundCount && time.Since(state.lastData) >= unavailableDelay
	probeCount := probesPerRole
	if isUnavailable { // Anti-entropy also finds a peer that obtains the block.
		probeCount = 1
	}
	s.lastRound, s.roundProgress = time.Now(), state
	s.idleRoundCount++
	if isBackground && !r.downloads.backgroundRounds.Allow() {
		r.runtime.CountDrop("pull_rate_limit")
		d.updateState(func() { d.emptyProbeCount += probeCount })
	} else if state.rowCount < d.geometry.K {
		r.metrics.pullRounds.Inc()
		r.startPulls(d, r.peers.sampleEachRole(probeCount))
	}
	if isUnavailable && found {
		s.handleUnavailable(record, state)
	} else if isUnavailable && state.isMisencoded {
		r.sendMisencodedRow(d)
	}
}

// reportStall asks the producer for repair, unless the broadcast is still
// delivering or the rows of the previous report may be in transit.
func (s *scheduler) reportStall(state progress) {
	timeout := s.getStallTimeout()
	isDelivering := !s.lastRound.IsZero() && time.Since(state.lastBroadcast) < timeout
	if isDelivering || time.Since(s.lastReport) < repairHopCount*timeout || s.idleRoundCount > unavailableRoundCount {
		return
	}
	s.lastReport = time.Now()
	s.replica.runtime.Mesh.Send(producerID, KindStallReport, transport.PriorityHigh, EncodeRowSelection(s.download.hash, new(s.download.getHeldRows())))
}

// handleUnavailable tries the shards on the peers' disks before it reports that
// the block is unavailable.
func (s *scheduler) handleUnavailable(record ledger.Record, state progress) {
	r, d := s.replica, s.download
	if !isClosed(d.unavailable) {
		close(d.unavailable)
	}
	if !state.hasStoredShards {
		r.reportUnavailable(record)
		return
	}
	d.updateState(func() { d.hasStoredShards = false })
	call := r.startBlockFetch(d.header)
	r.startTask(func() {
		if r.waitForFetch(d.ctx, call) != nil && d.ctx.Err() == nil {
			r.reportUnavailable(record)
		}
	})
}

// decodeBlock ends the download unless the cells do not suffice.
func (s *scheduler) decodeBlock(state progress) {
	r, d := s.replica, s.download
	hasEnoughRows, slots := state.rowCount >= d.geometry.K, r.downloads.speculativeSlots
	if hasEnoughRows {
		slots = r.downloads.decodeSlots
	}
	if slots.Acquire(d.ctx, 1) != nil {
		return
	}
	start := time.Now()
	block, err := s.runDecoder(hasEnoughRows)
	slots.Release(1)
	s.reportFraud(err)
	if err != nil {
		s.decodeBackoff = time.Now().Add(max(minDecodeBackoff, decodeBackoffFactor*time.Since(start)))
		return
	}
	r.runtime.ObserveStage("disperse", start.Sub(d.start))
	r.runtime.ObserveStage("verify", time.Since(start))
	if !state.lastBroadcast.IsZero() {
		r.downloads.stall.recordBroadcast(state.lastBroadcast.Sub(d.start))
	}
	d.isAccepted = r.announceBlock(block) == nil
}

// runDecoder caches the block before it unlocks the decoder, so a peer that
// pulls rows always finds one of the two.
func (s *scheduler) runDecoder(hasEnoughRows bool) (*cachedBlock, error) {
	r, d := s.replica, s.download
	var roots *square.RootList
	d.updateState(func() { d.isSealed, roots, s.decodedVersion = hasEnoughRows, d.roots, d.version })
	d.decoderMutex.Lock()
	defer d.decoderMutex.Unlock()
	extended, err := decodeSquare(d.decoder, roots)
	if d.getProgress().rowCount >= d.geometry.K {
		r.downloads.releaseSavedRows(d)
	}
	if err != nil {
		d.updateState(func() { d.isSealed = false })
		return nil, err
	}
	if r.lacksRecord(d) {
		extended.Release()
		d.cancel()
		return nil, errHeaderNotStored
	}
	block := newCachedBlock(d.header, extended, false)
	r.cache.addBlock(block)
	d.cancel()
	r.downloads.releaseDecoderLocked(d)
	return block, nil
}

func decodeSquare(decoder *square.Decoder, roots *square.RootList) (*square.Square, error) {
	if decoder == nil {
		return nil, errNoDecoder
	}
	if roots != nil {
		if err := decoder.SetRootList(roots); err != nil {
			return nil, err
		}
	}
	return decoder.Decode()
}
