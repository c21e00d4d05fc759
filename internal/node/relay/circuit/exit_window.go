package circuit

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/node/relay/liveness"
	"github.com/baltra/dasnet/internal/node/relay/rounds"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/square"
)

const (
	// maxWaitingCount bounds the blocks that wait for the window.
	maxWaitingCount = 2 * onion.SpanLength
	// A block leaves the window after certifiedSlotTimeout, stretched up to maxSlotTimeout, or after uncertifiedSlotTimeout without a certificate.
	certifiedSlotTimeout, maxSlotTimeout, uncertifiedSlotTimeout = 4 * time.Second, 12 * time.Second, time.Second
	// Newer blocks wait for a failover for failoverTimePerWindow per Limits.WindowSize of lost replies, and at most maxFailoverTime.
	failoverTimePerWindow, maxFailoverTime = 8 * time.Second, 3 * time.Second
)

// window makes a backlog pass the three hops in rounds, the lowest heights first. The blocks of a round share every
// write, so a backlog is cheaper per block. It delays only pushes: verification, votes and fraud proofs never wait for it.
type window struct {
	limits Limits
	// getProgress reports whether a block is certified, and whether half of the exits' pushes of it have arrived at this relay. That needs
	// neither a hold nor a certificate, so only an exit that is ahead of the others waits, and no wait is circular.
	getProgress    func(blockKey) (isCertified, hasArrived bool)
	stretchTimeout func(timeout, limit time.Duration) time.Duration
	areLinksFull   func() bool
	getFailover    func() liveness.Failover
	// requestCheck causes a call of CheckDeadlines.
	requestCheck func()
	pushRound    func([]*slot)
	// setUnsampledBytes makes the producer wait before the cache evicts a block that has yet to be pushed.
	setUnsampledBytes func(size int)
	hasChanged        chan struct{}

	mutex             sync.Mutex
	inFlight, waiting []*slot
	isStopped         bool
}

type slot struct {
	blockKey
	// size counts the bytes of the block's replies, and squareSize those of its cells.
	size, squareSize, paddedLength int
	// cells is valid until isPushed is closed. It is nil if the round must extend the block again.
	cells       *square.Square
	isPushed    chan struct{}
	isCertified bool
	admittedAt  rounds.Time
}

// pushBlock returns once it no longer needs the cells of added: after the push, or at once if the waiting blocks
// hold too many squares. Pushing early instead would overflow the send queues, whose lost replies are requested again.
func (w *window) pushBlock(added *slot) {
	added.isPushed = make(chan struct{})
	w.mutex.Lock()
	heldSize := 0
	for _, s := range w.waiting {
		if s.cells != nil {
			heldSize += s.squareSize
		}
	}
	isHeld := !w.isStopped && (heldSize == 0 || heldSize+added.squareSize <= w.limits.SquareSize)
	if !isHeld {
		added.cells = nil
	}
	w.waiting = append(w.waiting, added)
	w.mutex.Unlock()
	timing.SendSignal(w.hasChanged)
	if isHeld {
		<-added.isPushed
	}
}

func (w *window) run(ctx context.Context) {
	for timing.WaitForSignal(ctx, w.hasChanged) {
		round := w.takeRound()
		if w.setUnsampledBytes(w.sumUnsampledBytes()); len(round) > 0 {
			w.pushRound(round)
			releaseSlots(round)
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	releaseSlots(w.waiting)
	w.isStopped, w.waiting = true, nil
}

func releaseSlots(slots []*slot) {
	for _, s := range slots {
		s.cells = nil
		close(s.isPushed)
	}
}

// takeRound lets a certified block pass uncertified ones, so a producer that equivocates holds up nothing.
// No block waits for a higher one, because relays that verified them in different orders would wait for each other.
func (w *window) takeRound() (round []*slot) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, s := range w.waiting {
		s.isCertified, _ = w.getProgress(s.blockKey)
	}
	slices.SortStableFunc(w.waiting, compareSlots)
	if len(w.waiting) > 0 && len(w.waiting) <= maxWaitingCount && w.areLinksFull() {
		w.requestCheck()
		return nil
	}
	roundSize, squareSize := 0, 0
	for index, next := range w.waiting {
		if w.awaitsFailover(next) {
			w.requestCheck()
			break
		}
		earlierSize, limit := w.sumPrecedingSizes(next), w.limits.RoundSize
		if earlierSize > 0 {
			limit = w.limits.WindowSize
		}
		if size := earlierSize + roundSize; size > 0 && size+next.size > limit && len(w.waiting)-index <= maxWaitingCount {
			break
		}
		if squareSize += next.squareSize; len(round) > 0 && squareSize > w.limits.SquareSize {
			timing.SendSignal(w.hasChanged)
			break
		}
		round, roundSize = append(round, next), roundSize+next.size
	}
	w.inFlight, w.waiting = append(w.inFlight, round...), slices.Delete(w.waiting, 0, len(round))
	return round
}

// awaitsFailover leaves the links to the lost blocks, whose new circuits cross them six times in series.
// Ranks cannot do that, because a saturated link also queues in its sockets and routers.
func (w *window) awaitsFailover(next *slot) bool {
	failover := w.getFailover()
	duration := time.Duration(failover.LostBlocks * float64(next.size) / float64(w.limits.WindowSize) * float64(failoverTimePerWindow))
	return next.height > failover.LastHeight && time.Since(failover.StartedAt) < min(duration, maxFailoverTime)
}

// sumUnsampledBytes omits the blocks whose pushBlock has not returned, because their downloads still count.
func (w *window) sumUnsampledBytes() (size int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, s := range w.waiting {
		if s.isCertified && s.cells == nil {
			size += s.paddedLength
		}
	}
	return size
}

func (w *window) sumPrecedingSizes(next *slot) (size int) {
	for _, other := range w.inFlight {
		if other.height <= next.height && (other.isCertified || !next.isCertified) {
			size += other.size
		}
	}
	return size
}

// isWaiting reports whether the block with hash will be pushed later, also on the circuits that exist by then.
func (w *window) isWaiting(hash header.Hash) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.ContainsFunc(w.waiting, func(s *slot) bool { return s.hash == hash })
}

func compareSlots(a, b *slot) int {
	switch {
	case a.isCertified == b.isCertified:
		return cmp.Compare(a.height, b.height)
	case a.isCertified:
		return -1
	}
	return 1
}

// CheckDeadlines implements rounds.Participant.
func (w *window) CheckDeadlines(now rounds.Time) (hasDeadline bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.inFlight = slices.DeleteFunc(w.inFlight, func(s *slot) bool {
		isCertified, hasArrived := w.getProgress(s.blockKey)
		s.isCertified, s.admittedAt = isCertified, cmp.Or(s.admittedAt, now)
		age := now - s.admittedAt
		return hasArrived || age > w.stretchTimeout(certifiedSlotTimeout, maxSlotTimeout) || (!isCertified && age > uncertifiedSlotTimeout)
	})
	if len(w.waiting) > 0 {
		timing.SendSignal(w.hasChanged)
	}
	return len(w.inFlight)+len(w.waiting) > 0
}

// QueueFrames implements rounds.Participant.
func (w *window) QueueFrames(*rounds.Step) {}
