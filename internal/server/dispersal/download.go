package dispersal

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/square"
)

// download collects one block's cells. Link readers and pull workers add data;
// one goroutine (see schedule.go) decides when to decode and when to pull.
type download struct {
	header   header.Header
	hash     header.Hash
	geometry square.Geometry
	start    time.Time
	// guaranteedRowCount is the result of getGuaranteedRowCount for a whole broadcast.
	guaranteedRowCount int

	ctx         context.Context
	cancel      context.CancelFunc
	wake        chan struct{}
	unavailable chan struct{} // closed when pulling first fails
	done        chan struct{} // closed when the goroutine ends
	isAccepted  bool          // OnBlock has returned; read after done

	// admissionMutex serializes Replica.admitDownload, so that a block is charged once.
	admissionMutex sync.Mutex
	// isAdmitted means that the download takes data. wasRefused means that a rate limit has delayed it.
	isAdmitted, wasRefused atomic.Bool

	// decoderMutex is held for reading to add or read rows, and for writing to
	// decode or release. It is taken before mutex.
	decoderMutex sync.RWMutex
	decoder      *square.Decoder // nil before the first data and after release
	// savedRows holds K encoded half-rows from the eviction of a queued block's decoder until the block is decoded.
	savedRows atomic.Pointer[[]byte]

	mutex sync.Mutex
	progress
	heldRows      RowSet
	forwardedRows RowSet
	forwardCount  int
	claimExpiries map[int]time.Time // by row index: a pull worker is fetching the row
	newHolders    []roster.NodeID   // announced the block and were not probed since
	knownHolders  []roster.NodeID
	roots         *square.RootList // nil unless pushed
}

// progress is the part of a download that its goroutine schedules by.
type progress struct {
	rowCount        int
	systematicCount int // rows with an index below K
	cellCount       int // loose cells, duplicates included
	version         int // changes with every addition to the decoder
	emptyProbeCount int // probes that found nothing, or that the rate limit suppressed
	attemptCount    int // announcements that reset the backoff

	lastData       time.Time // latest new row or cell, initially the start
	lastPush       time.Time // latest new row that was not pulled
	lastBroadcast  time.Time // latest new row of the producer's first broadcast
	guaranteedTime time.Time // when rowCount reached guaranteedRowCount
	decodableTime  time.Time // when rowCount reached K
	repairDeadline time.Time // when the producer should have repaired the first stall

	// isSealed means that K rows are being decoded, so further data is dropped.
	isSealed bool
	// isStalled means that pulling has begun.
	isStalled bool
	// hasInvalidRow means that a row was refused, so the systematic rows may never be complete.
	hasInvalidRow bool
	// isRepeated means that this node verified the block before.
	isRepeated bool
	// wasEvicted restricts pulls to peers with the whole block. Otherwise nodes
	// would pull the rows of an undecodable block from each other forever.
	wasEvicted bool
	// hasStoredShards means that a probed peer has shards on disk.
	hasStoredShards bool
	// lacksPriority means that the block is neither paced nor exempt from the rate limits.
	lacksPriority bool
	// isQueued means that decoding waits for the rate limit.
	isQueued bool
	// isDisputed means that a relay has requested a rejection vote, so a peer with K rows counts as having the whole block.
	isDisputed bool
	// isProvisional means that the download began without a record in the ledger.
	isProvisional bool
	// isMisencoded means that decoding has shown an incorrect encoding without a compact proof.
	isMisencoded bool
	// isRestored means that the first K rows are from a row file. They were decoded before, and take no tokens.
	isRestored bool
}

func (p progress) hasData() bool { return p.rowCount+p.cellCount > 0 }

// canPull reports whether to request rows from a peer. Pulls would duplicate rows in transit
// while pushed rows arrive, and from an incomplete peer until repairDeadline. Faulty forwarders
// can send rows slowly, so arrivals count only for maxRepairWait beyond that deadline.
func (d *download) canPull(isPeerComplete bool, stallTimeout time.Duration) bool {
	p := d.getProgress()
	// A slow broadcast has longer gaps between rows.
	maxGap := max(stallTimeout, p.lastPush.Sub(d.start)) / shortTimeoutDivisor
	// Forwarders serve relays first, so a node without data may only be the last in their queues.
	expectsRows := time.Since(p.lastPush) < maxGap || !p.hasData() && !isPeerComplete
	if expectsRows && time.Since(p.repairDeadline) < maxRepairWait {
		return false
	}
	return isPeerComplete || !p.wasEvicted && !time.Now().Before(p.repairDeadline)
}

// isEvictableFor reports whether the download with the progress of other may take this one's memory. Any
// peer can create a decoder, with invalid data or with the rows of an old block.
func (p progress) isEvictableFor(other progress) bool {
	return !p.isSealed && (p.isStalled || p.isRepeated || p.isQueued || !p.hasData() || p.lacksPriority && !other.lacksPriority)
}

// isIdle is false for a mis-encoded block, whose rows are evidence.
func (p progress) isIdle(now time.Time) bool {
	return !p.isMisencoded && now.Sub(p.lastData) > decoderIdleTimeout
}

// isEvictedBefore orders downloads for eviction: idle ones first, then those without priority, and then the oldest.
func (d *download) isEvictedBefore(other *download) bool {
	if isIdle := d.getProgress().isIdle(time.Now()); isIdle != other.getProgress().isIdle(time.Now()) {
		return isIdle
	}
	if lacksPriority := d.getProgress().lacksPriority; lacksPriority != other.getProgress().lacksPriority {
		return lacksPriority
	}
	return d.start.Before(other.start)
}

func newDownload(ctx context.Context, network *roster.Network, blockHeader header.Header) *download {
	d := &download{
		header: blockHeader, hash: blockHeader.Hash(), geometry: blockHeader.Commitment.Geometry(), start: time.Now(),
		wake: make(chan struct{}, 1), unavailable: make(chan struct{}), done: make(chan struct{}),
		claimExpiries: make(map[int]time.Time),
	}
	d.lastData = d.start
	d.guaranteedRowCount = getGuaranteedRowCount(network, d.geometry, len(network.Storage))
	d.ctx, d.cancel = context.WithCancel(ctx)
	return d
}

func (d *download) getProgress() progress {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.progress
}

// isBeingAnnounced reports whether the block was decoded and OnBlock has not returned. It requires a released decoder.
func (d *download) isBeingAnnounced() bool { return d.getProgress().isSealed && !isClosed(d.done) }

// updateState calls update under the mutex and wakes the download's goroutine.
func (d *download) updateState(update func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	update()
	timing.SendSignal(d.wake)
}

func (d *download) resetBackoff() { d.updateState(func() { d.attemptCount++ }) }

// addHolder records that peer claims to have the block. A peer counts once, so
// false claims cannot defeat the backoff.
func (d *download) addHolder(peer roster.NodeID) {
	d.updateState(func() {
		if !slices.Contains(d.knownHolders, peer) {
			d.knownHolders, d.newHolders = append(d.knownHolders, peer), append(d.newHolders, peer)
		}
	})
}

func (d *download) hasHolders() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return len(d.knownHolders) > 0
}

func (d *download) takeNewHolders() []roster.NodeID {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	holders := d.newHolders
	d.newHolders = nil
	return holders
}

func (d *download) getHeldRows() RowSet {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.heldRows
}

func (d *download) needsRow(rowIndex int) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return !d.isSealed && !d.heldRows.Has(rowIndex) && (rowIndex < d.geometry.K || d.rowCount < d.geometry.K)
}

// delivery is the way in which a row reached this node.
type delivery uint8

const (
	deliveryBroadcast delivery = iota
	deliveryRepair
	deliveryPull
)

// recordRow notes that the decoder accepted a row.
func (d *download) recordRow(rowIndex int, source delivery) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.heldRows.Has(rowIndex) {
		return
	}
	d.heldRows.Add(rowIndex)
	d.rowCount++
	d.version++
	d.lastData = time.Now()
	if rowIndex < d.geometry.K {
		d.systematicCount++
	}
	if source != deliveryPull {
		d.lastPush = d.lastData
	}
	if source == deliveryBroadcast {
		d.lastBroadcast = d.lastData
	}
	if d.rowCount == max(1, d.guaranteedRowCount) {
		d.guaranteedTime = d.lastData
	}
	if d.rowCount == d.geometry.K {
		d.decodableTime = d.lastData
	}
	// Other rows only extend the stall deadline.
	isAtThreshold := d.rowCount == max(1, d.guaranteedRowCount) || d.rowCount == d.geometry.K
	if isAtThreshold || d.systematicCount == d.geometry.K || d.isStalled {
		timing.SendSignal(d.wake)
	}
}

// recordCells notes that the decoder accepted count loose cells.
func (d *download) recordCells(count int) {
	if count > 0 {
		d.updateState(func() { d.cellCount, d.version, d.lastData = d.cellCount+count, d.version+1, time.Now() })
	}
}

// reserveForwarding reports whether this node should forward a verified row.
// limit bounds the traffic that a peer can cause by assigning rows.
func (d *download) reserveForwarding(rowIndex, limit int, countDrop func(reason string)) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.forwardedRows.Has(rowIndex) {
		return false
	}
	if d.forwardCount >= limit {
		countDrop("forwarding_limit")
		return false
	}
	d.forwardedRows.Add(rowIndex)
	d.forwardCount++
	return true
}

// claimRows reserves, until expiry, up to limit of the offered rows that are
// still needed for decoding and that no other pull worker is fetching. If it
// reserves none, retryTime is when another worker's claim expires, or zero.
func (d *download) claimRows(offered *RowSet, limit int, expiry time.Time) (rowIndices []int, retryTime time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	for rowIndex, claimExpiry := range d.claimExpiries {
		if d.heldRows.Has(rowIndex) || !claimExpiry.After(now) {
			delete(d.claimExpiries, rowIndex)
		} else if retryTime.IsZero() || claimExpiry.Before(retryTime) {
			retryTime = claimExpiry
		}
	}
	limit = min(limit, d.geometry.K-d.rowCount-len(d.claimExpiries))
	for rowIndex := 0; rowIndex < d.geometry.Width() && len(rowIndices) < limit; rowIndex++ {
		if _, isClaimed := d.claimExpiries[rowIndex]; !isClaimed && offered.Has(rowIndex) && !d.heldRows.Has(rowIndex) {
			d.claimExpiries[rowIndex] = expiry
			rowIndices = append(rowIndices, rowIndex)
		}
	}
	return rowIndices, retryTime
}

// releaseClaims removes the claims that claimRows made with this expiry.
func (d *download) releaseClaims(rowIndices []int, expiry time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, rowIndex := range rowIndices {
		if d.claimExpiries[rowIndex].Equal(expiry) {
			delete(d.claimExpiries, rowIndex)
		}
	}
}

// getDecoderSize returns the memory that a full decoder uses, in bytes.
func (d *download) getDecoderSize() int { return computeDecoderSize(d.geometry) }

func computeDecoderSize(geometry square.Geometry) int {
	return geometry.Width() * geometry.Width() * geometry.CellSize
}
