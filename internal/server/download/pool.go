package download

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/budget"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/square"
)

// Decoder memory is counted in the padded lengths of blocks. A decoder takes two to four times that.
const (
	// MaxIdleBytes of idle decoders are kept, the newest first, because one more cell may complete a withheld block.
	MaxIdleBytes = square.MaxBlockLength

	maxFinishedCount = 8
)

// decoderPool grants decoder memory. A download that lacks it waits, and takes
// another's only if that one is not about to be decoded. It is safe for concurrent use.
type decoderPool struct {
	// account has the size of the producer's window, so the servers of a quorum never wait.
	account *budget.Account

	mutex    sync.Mutex
	holders  []*Download
	waiters  []*Download
	finished []*Download // the last maxFinishedCount holders
	// changed is closed and replaced when a holder or a waiter leaves.
	changed     chan struct{}
	lastBlocked time.Time // when the last waiter left
	// releasedBytes totals the holders that have left.
	releasedBytes atomic.Int64
}

// denial tells a download to evict victim or, if that is nil, to wait for changed. Holders also become evictable with time.
type denial struct {
	victim  *Download
	changed <-chan struct{}
}

// reserveMemory makes d a holder, or else returns a denial. isAlone means that no other block is in progress.
func (p *decoderPool) reserveMemory(d *Download, now time.Time) (isAlone bool, _ *denial) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	totalBytes, isFirst, isAlone := d.geometry.QuadrantSize(), true, !slices.ContainsFunc(p.finished, (*Download).isBeingReported)
	var victim *Download
	for _, holder := range p.holders {
		totalBytes += holder.geometry.QuadrantSize()
		isFirst = isFirst && d.header.Height < holder.header.Height
		isAlone = isAlone && holder.getProgress().isIdle(now)
		if holder.isEvictableFor(d, now) && (victim == nil || holder.isEvictedBefore(victim, now)) {
			victim = holder
		}
	}
	// Links deliver blocks in order, so the rows that every holder lacks may be queued behind those of a lower height.
	limit := p.account.GetLimit()
	fits := totalBytes <= limit || victim == nil && (isFirst || d.hasBufferedBlock()) && totalBytes <= limit+square.MaxBlockLength
	switch {
	case slices.ContainsFunc(p.waiters, func(waiter *Download) bool { return waiter.isServedBefore(d) }):
		victim = nil
	case fits:
		p.holders = append(p.holders, d)
		p.account.SetUsedSize(totalBytes)
		return isAlone, nil
	}
	if victim == nil && !slices.Contains(p.waiters, d) {
		p.waiters = append(p.waiters, d)
	}
	return false, &denial{victim: victim, changed: p.changed}
}

func (p *decoderPool) removeWaiter(d *Download, now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if index := slices.Index(p.waiters, d); index >= 0 {
		p.waiters, p.lastBlocked = slices.Delete(p.waiters, index, index+1), now
		p.notifyLocked()
	}
}

func (p *decoderPool) releaseMemory(d *Download) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.holders = slices.DeleteFunc(p.holders, func(holder *Download) bool { return holder == d })
	p.account.Release(d.geometry.QuadrantSize())
	p.releasedBytes.Add(int64(d.geometry.QuadrantSize()))
	p.finished = append(p.finished[max(0, len(p.finished)+1-maxFinishedCount):], d)
	p.notifyLocked()
}

func (p *decoderPool) notifyLocked() {
	close(p.changed)
	p.changed = make(chan struct{})
}

func (p *decoderPool) countBytes() int { return p.account.GetUsedSize() }

func (p *decoderPool) hasHadHolder() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.holders)+len(p.finished) > 0
}

// getActivity describes the broadcasts since waiting began to wait for its own, at start.
func (p *decoderPool) getActivity(waiting *Download, start, now time.Time) activity {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	result := activity{lastBlocked: p.lastBlocked, hasReleasedWindow: p.releasedBytes.Load()-waiting.initialReleasedBytes >= int64(p.account.GetSize())}
	if len(p.waiters) > 0 {
		result.lastBlocked = now
	}
	for _, d := range slices.Concat(p.holders, p.finished) {
		if lastRow := d.getLastRowAhead(waiting); lastRow.After(start) {
			result.lastLowerRow = selectLaterTime(result.lastLowerRow, lastRow)
		}
	}
	return result
}

// getLastRowAhead returns the time of d's latest new row if forwarders send it before those of waiting, or else zero.
// They send the producer's blocks first, and then the recovered ones, each in the order of their heights.
func (d *Download) getLastRowAhead(waiting *Download) time.Time {
	p, isLower := d.getProgress(), d.header.Height <= waiting.header.Height
	switch isRecovered, isWaitingRecovered := d.isRepublished.Load(), waiting.isRepublished.Load(); {
	case isWaitingRecovered && isRecovered && isLower:
		return p.lastPush
	case isLower || isWaitingRecovered && !isRecovered:
		return p.lastBroadcast
	}
	return time.Time{}
}

// listExpired returns the idle holders beyond MaxIdleBytes. A mis-encoded block stays
// while it lacks a rejection certificate, because restarted servers need its rows to vote.
func (p *decoderPool) listExpired(now time.Time, hasRejectionCertificate func(header.Hash) bool) (expired []*Download) {
	p.mutex.Lock()
	holders := slices.Clone(p.holders)
	p.mutex.Unlock()
	slices.SortFunc(holders, compareLastData)
	idleBytes := 0
	for _, d := range slices.Backward(holders) {
		switch state := d.getProgress(); {
		case !state.isIdle(now):
		case state.isMisencoded() && !hasRejectionCertificate(d.hash):
		case !state.isMisencoded() && state.hasData() && idleBytes+d.geometry.QuadrantSize() <= MaxIdleBytes:
			idleBytes += d.geometry.QuadrantSize()
		default:
			expired = append(expired, d)
		}
	}
	return expired
}

func compareLastData(left, right *Download) int {
	return left.getProgress().lastData.Compare(right.getProgress().lastData)
}

func (d *Download) hasPriority() bool { return d.getCharge() == chargePriority }

// isServedBefore orders waiters: those with priority first, then those with all rows, then the producer's blocks, and then by height.
func (d *Download) isServedBefore(other *Download) bool {
	if hasPriority := d.hasPriority(); hasPriority != other.hasPriority() {
		return hasPriority
	}
	if hasBlock := d.hasBufferedBlock(); hasBlock != other.hasBufferedBlock() {
		return hasBlock
	}
	if isRecovered := d.isRepublished.Load(); isRecovered != other.isRepublished.Load() {
		return !isRecovered
	}
	return d.header.Height < other.header.Height
}

// isEvictableFor reports whether waiter may take d's decoder. Any peer can send the rows
// of an old block, and no block without priority may delay the rejection of one with it.
func (d *Download) isEvictableFor(waiter *Download, now time.Time) bool {
	p := d.getProgress()
	isOutranked := d.origin == originRepeated && waiter.origin != originRepeated || !d.hasPriority() && waiter.hasPriority()
	return p.isEvictable(now) || isOutranked && p.state < stateDecoding && !p.hasEnoughRows()
}

// isEvictedBefore orders victims: idle ones first, then those without priority, mis-encoded ones last, and otherwise the oldest.
func (d *Download) isEvictedBefore(other *Download, now time.Time) bool {
	if rank, otherRank := d.getEvictionRank(now), other.getEvictionRank(now); rank != otherRank {
		return rank < otherRank
	}
	return d.creationTime.Before(other.creationTime)
}

func (d *Download) getEvictionRank(now time.Time) int {
	switch p := d.getProgress(); {
	case p.isMisencoded():
		return 3
	case p.isIdle(now):
		return 0
	case !d.hasPriority():
		return 1
	}
	return 2
}

// isBeingReported reports whether the block is verified and Events.OnBlock has not returned.
func (d *Download) isBeingReported() bool {
	return d.getProgress().state == stateVerified && !timing.IsClosed(d.done)
}
