package relay

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
)

// maxWindowSize bounds the bytes of the replies that an exit has in flight, unless they are those of one block
// or admitWaiting lets a block pass others.
const maxWindowSize = 16 << 20

// maxWaitingCount bounds the blocks that wait for the window, each of which holds its square in memory.
const maxWaitingCount = recentHeightCount

// A block leaves the window after certifiedSlotTimeout, or after uncertifiedSlotTimeout without a certificate.
const certifiedSlotTimeout, uncertifiedSlotTimeout = 4 * time.Second, time.Second

// window makes the blocks of a burst pass the three hops one after another, the lowest first, in
// the same buffers. It delays only pushes: verification, votes and fraud proofs never wait for it.
type window struct {
	wakeUp signal
	// getProgress reports whether a block is certified, and whether half of the middles have delivered it.
	getProgress func(blockKey) (isCertified, isDelivered bool)

	mutex             sync.Mutex
	admitted, waiting []*slot
	isStopped         bool
}

type slot struct {
	blockKey
	size        int
	isCertified bool
	admittedAt  roundTime
	admission   chan struct{}
}

// waitForSlot returns once the exit may push size bytes of replies for a block.
func (w *window) waitForSlot(key blockKey, size int) {
	requested := &slot{blockKey: key, size: size, admission: make(chan struct{})}
	w.mutex.Lock()
	w.waiting = append(w.waiting, requested)
	w.admitWaiting()
	w.mutex.Unlock()
	w.wakeUp.notify()
	<-requested.admission
}

// admitWaiting lets a certified block pass uncertified ones, so a producer that equivocates holds up nothing.
// No block waits for a higher one, because relays that verified them in different orders would wait for each other.
func (w *window) admitWaiting() {
	for len(w.waiting) > 0 {
		next := slices.MinFunc(w.waiting, compareSlots)
		size := 0
		for _, other := range w.admitted {
			if other.height <= next.height && (other.isCertified || !next.isCertified) {
				size += other.size
			}
		}
		if size > 0 && size+next.size > maxWindowSize && len(w.waiting) <= maxWaitingCount && !w.isStopped {
			return
		}
		w.waiting = slices.DeleteFunc(w.waiting, func(other *slot) bool { return other == next })
		w.admitted = append(w.admitted, next)
		close(next.admission)
	}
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

func (w *window) checkDeadlines(now roundTime) (hasDeadline bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.admitted = slices.DeleteFunc(w.admitted, func(s *slot) bool {
		isCertified, isDelivered := w.getProgress(s.blockKey)
		s.isCertified, s.admittedAt = isCertified, cmp.Or(s.admittedAt, now)
		age := now - s.admittedAt
		return isDelivered || age > certifiedSlotTimeout || (!isCertified && age > uncertifiedSlotTimeout)
	})
	for _, s := range w.waiting {
		s.isCertified, _ = w.getProgress(s.blockKey)
	}
	w.admitWaiting()
	return len(w.admitted) > 0
}

func (w *window) queueFrames(*step) {}

// run admits every block once ctx has ended.
func (w *window) run(ctx context.Context) error {
	<-ctx.Done()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isStopped = true
	w.admitWaiting()
	return nil
}
