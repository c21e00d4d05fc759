package download

import (
	"time"

	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/square"
)

const (
	// A failed decode is repeated after decodeBackoffFactor times its duration.
	decodeBackoffFactor = 8
	minDecodeBackoff    = 50 * time.Millisecond

	// A decoder is idle after IdleTimeout without new data.
	IdleTimeout = 2 * time.Minute
	// A stalled download keeps its decoder against a waiting one while new data
	// arrives within evictionDelay, for at most maxRepairDuration.
	evictionDelay     = 2 * time.Second
	maxRepairDuration = 8 * time.Second
)

// state is what a download waits for.
type state uint8

const (
	// stateReceiving waits for the rows of a broadcast.
	stateReceiving state = iota
	// stateBlocked has data that waits for decoder memory. No timeout runs.
	stateBlocked
	// stateStalled pulls rows from peers, in rounds.
	stateStalled
	// stateUnavailable is stateStalled after the rounds have found nothing.
	stateUnavailable
	// stateMisencoded has shown an incorrect encoding without a compact proof. Its rows are evidence for other servers.
	stateMisencoded
	// stateQueued has enough data, and waits for the tokens of the rate limit.
	stateQueued
	// stateDecoding has K rows and its tokens, so it drops further data.
	stateDecoding
	// stateVerified has released its decoder, and waits for Events.OnBlock to return.
	stateVerified
)

// delivery is the way in which a row reached this node.
type delivery uint8

const (
	deliveryAssigned  delivery = iota // by the producer, in its first broadcast
	deliveryForwarded                 // by a peer, in that broadcast
	deliveryRepair
	deliveryPull
)

// progress is the state machine of one download. It reads no clock and performs no I/O.
type progress struct {
	geometry square.Geometry
	// guaranteedRowCount is the result of broadcast.Plan.CountGuaranteedRows.
	guaranteedRowCount int

	state state
	// resumedState follows stateQueued and stateDecoding, unless the block is verified.
	resumedState state

	heldRows       dispersalproto.RowSet
	rowCount       int
	cellCount      int // loose cells, duplicates included
	version        int // changes with every addition to the decoder
	decodedVersion int // version at the last failed decode
	// hasInvalidData means that the decoder has refused input.
	hasInvalidData bool
	// wasEvicted restricts pulls to peers with the whole block. Otherwise nodes
	// would pull the rows of an undecodable block from each other forever.
	wasEvicted bool
	// isDisputed means that a relay has requested a rejection vote, so a peer with K rows counts as having the whole block.
	isDisputed bool

	start          time.Time // when the wait for the broadcast began
	lastData       time.Time // latest new row or cell, initially start
	lastPush       time.Time // latest new row that was not pulled
	lastBroadcast  time.Time // latest new row of the first broadcast
	guaranteedTime time.Time // when rowCount reached guaranteedRowCount
	decodeBackoff  time.Time // no decode starts earlier
	// firstAssigned and firstForwarded are the arrivals of the first rows of these deliveries.
	firstAssigned, firstForwarded time.Time

	rounds pullRounds
}

func newProgress(geometry square.Geometry, guaranteedRowCount int, now time.Time) progress {
	return progress{geometry: geometry, guaranteedRowCount: max(1, guaranteedRowCount), start: now, lastData: now}
}

func (p *progress) hasData() bool { return p.rowCount+p.cellCount > 0 }

func (p *progress) hasEnoughRows() bool { return p.rowCount >= p.geometry.K }

// getBaseState looks through stateQueued and stateDecoding.
func (p *progress) getBaseState() state {
	if p.state == stateQueued || p.state == stateDecoding {
		return p.resumedState
	}
	return p.state
}

func (p *progress) isMisencoded() bool { return p.getBaseState() == stateMisencoded }

func (p *progress) isPulling() bool {
	return p.state == stateStalled || p.state == stateUnavailable || p.state == stateMisencoded
}

func (p *progress) needsRow(rowIndex int) bool {
	return p.state < stateDecoding && !p.heldRows.Has(rowIndex) && (rowIndex < p.geometry.K || !p.hasEnoughRows())
}

// addRow notes that the decoder accepted a row, and reports whether that may bring the next action forward.
func (p *progress) addRow(rowIndex int, source delivery, now time.Time) (isActionable bool) {
	if p.heldRows.Has(rowIndex) {
		return false
	}
	p.heldRows.Add(rowIndex)
	p.rowCount++
	p.recordData(now)
	if source != deliveryPull {
		p.lastPush = now
	}
	if source == deliveryAssigned || source == deliveryForwarded {
		p.lastBroadcast = now
	}
	if source == deliveryAssigned && p.firstAssigned.IsZero() {
		p.firstAssigned = now
	} else if source == deliveryForwarded && p.firstForwarded.IsZero() {
		p.firstForwarded = now
	}
	if p.rowCount == p.guaranteedRowCount {
		p.guaranteedTime = now
	}
	return p.rowCount == p.guaranteedRowCount || p.hasEnoughRows() || p.cellCount > 0 || p.isPulling()
}

func (p *progress) addCells(count int, now time.Time) {
	if count > 0 {
		p.cellCount += count
		p.recordData(now)
	}
}

func (p *progress) recordData(now time.Time) {
	p.version, p.lastData, p.rounds.idleCount = p.version+1, now, 0
}

// getDecodeTime returns false unless the decoder has new input that may determine the block. K rows are decoded
// at once, whichever they are, because erasures add less than a tenth to the work. See journal/pipeline-by-credit.md.
func (p *progress) getDecodeTime() (_ time.Time, canDecode bool) {
	k := p.geometry.K
	hasEnoughCells := p.cellCount > 0 && p.rowCount*p.geometry.Width()+p.cellCount >= k*k
	return p.decodeBackoff, p.version != p.decodedVersion && (p.hasEnoughRows() || hasEnoughCells)
}

// isEvictable reports whether a waiting download may take this one's decoder, whatever their priorities.
func (p *progress) isEvictable(now time.Time) bool {
	switch _, canDecode := p.getDecodeTime(); {
	case p.state == stateQueued:
		return true
	case p.state >= stateDecoding || canDecode && p.hasEnoughRows():
		return false
	case p.hasInvalidData && !p.hasData():
		return true // Any peer can create a decoder with invalid data.
	case p.isPulling() && !p.rounds.first.IsZero():
		return now.Sub(selectLaterTime(p.lastData, p.rounds.first)) >= evictionDelay || now.Sub(p.rounds.first) >= maxRepairDuration
	}
	return false
}

func (p *progress) isIdle(now time.Time) bool { return now.Sub(p.lastData) > IdleTimeout }

// The remaining methods are the transitions.

// restartIfUnavailable precedes the first data of a block that no peer had, as after a recovery, and next is the state in which it
// arrives. The timeouts start again, or any waiting block could take the decoder while the rows stream in.
func (p *progress) restartIfUnavailable(next state, now time.Time) {
	if p.state != stateUnavailable || p.hasData() || p.wasEvicted {
		return
	}
	if p.state, p.start, p.lastData = next, now, now; next == stateReceiving {
		p.rounds = pullRounds{}
	} else {
		p.rounds.first = now
	}
}

// beginMemoryWait stops the timeouts, because this node is what delays the rows.
func (p *progress) beginMemoryWait() {
	if p.state == stateReceiving || p.state == stateStalled {
		p.state = stateBlocked
	}
}

// endMemoryWait waits for the broadcast again, whose rows have stayed in the forwarders' queues. An evicted download has lost them.
func (p *progress) endMemoryWait(now time.Time) {
	switch {
	case p.state != stateBlocked:
	case p.wasEvicted:
		p.state = stateStalled
	default:
		p.state, p.start, p.lastData, p.rounds = stateReceiving, now, now, pullRounds{}
	}
}

func (p *progress) markStalled() {
	if p.state == stateReceiving {
		p.state = stateStalled
	}
}

func (p *progress) markUnavailable() {
	if p.state == stateStalled {
		p.state = stateUnavailable
	}
}

func (p *progress) markMisencoded() {
	if p.state == stateQueued || p.state == stateDecoding {
		p.resumedState = stateMisencoded
	} else {
		p.state = stateMisencoded
	}
}

func (p *progress) enqueue() { p.state, p.resumedState = stateQueued, p.getBaseState() }

func (p *progress) beginDecoding() { p.state, p.resumedState = stateDecoding, p.getBaseState() }

func (p *progress) resume() { p.state = p.getBaseState() }

// failDecoding follows a decode that began at start and did not yield the block.
func (p *progress) failDecoding(start, now time.Time) {
	p.resume()
	p.decodeBackoff = now.Add(max(minDecodeBackoff, decodeBackoffFactor*now.Sub(start)))
}

// discardData follows the release of the decoder.
func (p *progress) discardData() {
	p.heldRows, p.rowCount, p.cellCount, p.hasInvalidData, p.wasEvicted = dispersalproto.RowSet{}, 0, 0, false, true
}

func selectLaterTime(left, right time.Time) time.Time {
	if left.After(right) {
		return left
	}
	return right
}
