package circuit

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/node/relay/history"
	"github.com/baltra/dasnet/internal/node/relay/rounds"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/square"
)

// maxWaitingCount bounds the blocks that wait for the window, each of which holds its square in memory.
const maxWaitingCount = history.RecentHeightCount

// A block leaves the window after certifiedSlotTimeout, or after uncertifiedSlotTimeout without a certificate.
const certifiedSlotTimeout, uncertifiedSlotTimeout = 4 * time.Second, time.Second

// window makes a backlog pass the three hops in rounds, the lowest heights first. The blocks of a round share every
// write, so a backlog is cheaper per block. It delays only pushes: verification, votes and fraud proofs never wait for it.
type window struct {
	limits Limits
	// getProgress reports whether a block is certified, and whether half of the middles have delivered it.
	getProgress func(blockKey) (isCertified, isDelivered bool)
	pushRound   func([]*slot)
	hasChanged  chan struct{}

	mutex             sync.Mutex
	inFlight, waiting []*slot
	isStopped         bool
}

type slot struct {
	blockKey
	// cells is valid until isPushed is closed.
	cells       *square.Square
	isPushed    chan struct{}
	size        int
	isCertified bool
	admittedAt  rounds.Time
}

func newWindow(limits Limits, getProgress func(blockKey) (bool, bool), pushRound func([]*slot)) *window {
	return &window{limits: limits, getProgress: getProgress, pushRound: pushRound, hasChanged: make(chan struct{}, 1)}
}

// pushBlock returns once a round has pushed the block, whose replies have size bytes, or the window has stopped.
func (w *window) pushBlock(key blockKey, cells *square.Square, size int) {
	requested := &slot{blockKey: key, cells: cells, isPushed: make(chan struct{}), size: size}
	w.mutex.Lock()
	if w.isStopped {
		w.mutex.Unlock()
		return
	}
	w.waiting = append(w.waiting, requested)
	w.mutex.Unlock()
	timing.SendSignal(w.hasChanged)
	<-requested.isPushed
}

func (w *window) run(ctx context.Context) {
	for timing.WaitForSignal(ctx, w.hasChanged) {
		if round := w.takeRound(); len(round) > 0 {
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
	roundSize := 0
	for index, next := range w.waiting {
		earlierSize, limit := w.sumPrecedingSizes(next), w.limits.RoundSize
		if earlierSize > 0 {
			limit = w.limits.WindowSize
		}
		if size := earlierSize + roundSize; size > 0 && size+next.size > limit && len(w.waiting)-index <= maxWaitingCount {
			break
		}
		round, roundSize = append(round, next), roundSize+next.size
	}
	w.inFlight, w.waiting = append(w.inFlight, round...), slices.Delete(w.waiting, 0, len(round))
	return round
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
		isCertified, isDelivered := w.getProgress(s.blockKey)
		s.isCertified, s.admittedAt = isCertified, cmp.Or(s.admittedAt, now)
		age := now - s.admittedAt
		return isDelivered || age > certifiedSlotTimeout || (!isCertified && age > uncertifiedSlotTimeout)
	})
	if len(w.waiting) > 0 {
		timing.SendSignal(w.hasChanged)
	}
	return len(w.inFlight)+len(w.waiting) > 0
}

// QueueFrames implements rounds.Participant.
func (w *window) QueueFrames(*rounds.Step) {}
