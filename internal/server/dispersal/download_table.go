package dispersal

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/square"
)

const (
	maxDownloadCount = 256
	// maxDecoderBytes holds the extended squares of two of the largest blocks.
	maxDecoderBytes = 2 * 4 * square.MaxBlockLength
	// A decoder is idle after decoderIdleTimeout without new data. Idle decoders are kept, because
	// one more cell may complete a withheld block, but only the newest that fit in maxIdleDecoderBytes.
	decoderIdleTimeout  = 2 * time.Minute
	maxIdleDecoderBytes = maxDecoderBytes / 2

	maxConcurrentDecodes = 2
	maxFinishedCount     = 8

	// Pull rounds that are unlikely to succeed share this rate, per second.
	backgroundRoundRate  = 1
	backgroundRoundBurst = 24
	// provisionalRate bounds the new provisional downloads per second.
	provisionalRate = 1
)

var errNoDecoder = errors.New("no decoder is available")

// downloadTable holds the blocks in progress and the budgets that they share.
type downloadTable struct {
	stall         *stallEstimator
	countDrop     func(reason string)
	servesSamples bool
	// reclaimBuffers precedes each new decoder; see blockCache.reclaimBuffers.
	reclaimBuffers    func(height uint64)
	backgroundRounds  *rate.Limiter
	provisionalTokens *rate.Limiter // see startProvisionalDownload
	// Decoding from loose cells may fail, so it has its own slot and cannot delay
	// a block that has K rows.
	decodeSlots, speculativeSlots *semaphore.Weighted
	savedRowBytes                 *semaphore.Weighted

	mutex     sync.RWMutex // taken after download.decoderMutex and before download.mutex
	downloads map[header.Hash]*download
	reserved  []*download // those with a decoder, oldest first
	finished  []*download // the last maxFinishedCount that had a decoder
}

func newDownloadTable(role roster.Role, reclaimBuffers func(height uint64), countDrop func(reason string)) *downloadTable {
	return &downloadTable{
		countDrop:         countDrop,
		reclaimBuffers:    reclaimBuffers,
		servesSamples:     role == roster.RoleRelay,
		stall:             newStallEstimator(),
		backgroundRounds:  rate.NewLimiter(backgroundRoundRate, backgroundRoundBurst),
		provisionalTokens: rate.NewLimiter(provisionalRate, headerBurst),
		decodeSlots:       semaphore.NewWeighted(maxConcurrentDecodes),
		speculativeSlots:  semaphore.NewWeighted(1),
		savedRowBytes:     semaphore.NewWeighted(maxSavedRowBytes),
		downloads:         make(map[header.Hash]*download),
	}
}

// getDownload returns nil if the block is not in progress.
func (t *downloadTable) getDownload(hash header.Hash) *download {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.downloads[hash]
}

func (t *downloadTable) countDownloads() int {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return len(t.downloads)
}

// addDownload returns the block's download, and whether it is new. It returns
// nil if isFinished, which it calls under the table's mutex so that a download
// that has just ended is not started again. A full table cancels the download
// that has been without data for longest.
func (t *downloadTable) addDownload(
	ctx context.Context, network *roster.Network, blockHeader header.Header, isFinished func() bool,
) (d *download, isNew bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if d = t.downloads[blockHeader.Hash()]; d != nil || isFinished() {
		return d, false
	}
	if len(t.downloads) == maxDownloadCount {
		victim := slices.MinFunc(slices.Collect(maps.Values(t.downloads)), compareLastData)
		victim.cancel()
		t.countDrop("download_evicted")
		delete(t.downloads, victim.hash)
	}
	d = newDownload(ctx, network, blockHeader)
	t.downloads[d.hash] = d
	return d, true
}

func compareLastData(left, right *download) int {
	return left.getProgress().lastData.Compare(right.getProgress().lastData)
}

func (t *downloadTable) removeDownload(d *download) {
	d.cancel()
	t.releaseDecoder(d)
	t.releaseSavedRows(d)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.downloads[d.hash] == d {
		delete(t.downloads, d.hash)
	}
}

func (t *downloadTable) cancelDownload(hash header.Hash) {
	if d := t.getDownload(hash); d != nil {
		d.cancel()
	}
}

// useDecoder calls use with d's decoder, which it creates if necessary.
func (t *downloadTable) useDecoder(d *download, use func(*square.Decoder) error) error {
	d.decoderMutex.RLock()
	if d.decoder == nil {
		d.decoderMutex.RUnlock()
		if err := t.createDecoder(d); err != nil {
			return err
		}
		d.decoderMutex.RLock()
	}
	defer d.decoderMutex.RUnlock()
	if d.decoder == nil {
		return errNoDecoder
	}
	return use(d.decoder)
}

func (t *downloadTable) createDecoder(d *download) error {
	for {
		victim, err := t.tryCreateDecoder(d)
		if victim == nil {
			return err
		}
		t.evictDecoder(victim)
	}
}

// tryCreateDecoder returns a download to evict if the budget is exhausted.
func (t *downloadTable) tryCreateDecoder(d *download) (victim *download, err error) {
	d.decoderMutex.Lock()
	defer d.decoderMutex.Unlock()
	if d.decoder != nil || d.ctx.Err() != nil {
		return nil, nil
	}
	t.reclaimBuffers(d.header.Height)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	totalBytes, hasActiveDecoder := d.getDecoderSize(), false
	for _, other := range t.reserved {
		totalBytes += other.getDecoderSize()
		hasActiveDecoder = hasActiveDecoder || !other.getProgress().isIdle(time.Now())
		if other.getProgress().isEvictableFor(d.getProgress()) && (victim == nil || other.isEvictedBefore(victim)) {
			victim = other
		}
	}
	if totalBytes > maxDecoderBytes {
		return victim, errNoDecoder
	}
	if d.decoder, err = square.NewDecoder(d.header.Commitment); err == nil {
		// In a backlog, the full rows of every waiting block would double its memory.
		if t.servesSamples && !hasActiveDecoder && !slices.ContainsFunc(t.finished, (*download).isBeingAnnounced) {
			d.decoder.KeepFullRows()
		}
		t.reserved = append(t.reserved, d)
	}
	return nil, err
}

func (t *downloadTable) hasHadDecoder() bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return len(t.reserved)+len(t.finished) > 0
}

// findLastBroadcast returns when a new row of a broadcast at or below maxHeight
// last arrived, and the number of such broadcasts that were active after start.
func (t *downloadTable) findLastBroadcast(maxHeight uint64, start time.Time) (last time.Time, broadcastCount int) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for _, d := range slices.Concat(t.reserved, t.finished) {
		if lastRow := d.getProgress().lastBroadcast; d.header.Height <= maxHeight && lastRow.After(start) {
			last = selectLaterTime(last, lastRow)
			broadcastCount++
		}
	}
	return last, broadcastCount
}

// releaseDecoder discards the cells that d has collected.
func (t *downloadTable) releaseDecoder(d *download) {
	d.decoderMutex.Lock()
	defer d.decoderMutex.Unlock()
	t.releaseDecoderLocked(d)
}

// releaseDecoderLocked requires d.decoderMutex.
func (t *downloadTable) releaseDecoderLocked(d *download) {
	if d.decoder == nil {
		return
	}
	d.decoder.Release()
	d.decoder = nil
	d.updateState(func() {
		d.heldRows, d.rowCount, d.systematicCount, d.cellCount, d.wasEvicted = RowSet{}, 0, 0, 0, true
	})
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.reserved = slices.DeleteFunc(t.reserved, func(other *download) bool { return other == d })
	t.finished = append(t.finished[max(0, len(t.finished)+1-maxFinishedCount):], d)
}

// expireDecoders releases the idle decoders beyond maxIdleDecoderBytes, those with the oldest data first.
// It keeps the rows of a mis-encoded block while it lacks evidence, because restarted servers need them to vote.
func (t *downloadTable) expireDecoders(now time.Time, hasRejectionCertificate func(header.Hash) bool) {
	t.mutex.RLock()
	reserved := slices.Clone(t.reserved)
	t.mutex.RUnlock()
	slices.SortFunc(reserved, compareLastData)
	idleBytes := 0
	for _, d := range slices.Backward(reserved) {
		switch state := d.getProgress(); {
		case now.Sub(state.lastData) <= decoderIdleTimeout:
		case state.isMisencoded && !hasRejectionCertificate(d.hash):
		case !state.isMisencoded && state.hasData() && idleBytes+d.getDecoderSize() <= maxIdleDecoderBytes:
			idleBytes += d.getDecoderSize()
		default:
			t.releaseDecoder(d)
		}
	}
}
