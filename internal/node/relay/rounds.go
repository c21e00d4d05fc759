package relay

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/dasnet/internal/base/bufferpool"
	"github.com/baltra/dasnet/internal/base/memorylimit"
	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/transport"
)

const (
	// tickInterval is the period of the steps that write to every peer. Ticks fall on multiples of it
	// on the wall clock, so that one wake-up of a relay receives the frames of many.
	tickInterval = 2 * time.Second
	// stepDelay is how long a requested step waits for further work.
	stepDelay = 20 * time.Millisecond
	// stepGap follows a step that wrote to every peer, and a part of it one that wrote to fewer.
	// Under load the batches therefore grow, and the rate of writes does not.
	stepGap = 150 * time.Millisecond
	// checkInterval is the resolution of all deadlines.
	checkInterval = 50 * time.Millisecond
	// maxPendingSize is the number of bytes that await a step at which the step starts at once.
	maxPendingSize = memorylimit.PendingReplies
)

// roundTime is the clock of all deadlines between relays. It stands still while the
// relay is paused or waits for a core, so the relay's own lateness expires nothing. 0 means unset.
type roundTime = time.Duration

// participant is a part of the relay that sends in steps. Both methods run on one goroutine.
type participant interface {
	// checkDeadlines reports whether it must be called again within checkInterval.
	checkDeadlines(now roundTime) (hasDeadline bool)
	// queueFrames queues everything that is due in s.
	queueFrames(s *step)
}

// step is one round of writes, at most one to each peer.
type step struct {
	// isTick is set once per tickInterval. isOverfull is set if maxPendingSize bytes await the step.
	isTick, isOverfull bool
	// buffers are released after the writes.
	buffers []*bufferpool.Buffer
}

// frame is a message for a peer.
type frame struct {
	kind  transport.Kind
	parts [][]byte
	// isUrgent causes a write in the next step. Other frames wait for one, at most until the next tick.
	isUrgent bool
	// isBulk lets votes, probes and requests overtake the frame.
	isBulk bool
	// buffer, if set, is released once the frame is sent.
	buffer *bufferpool.Buffer
}

// getPriority makes only the last frame of a step start the write.
func (f frame) getPriority(isLast bool) transport.Priority {
	switch {
	case f.isBulk && isLast:
		return transport.PriorityLowCopied
	case f.isBulk:
		return transport.PriorityLowDeferred
	case isLast:
		return transport.PriorityHigh
	}
	return transport.PriorityDeferred
}

type frameQueue struct {
	mutex    sync.Mutex
	frames   []frame
	isUrgent bool
}

// rounds schedules everything that a relay sends to other relays, in any role.
type rounds struct {
	runtime      *service.Runtime
	participants []participant
	queues       []frameQueue // By relay index.
	// grace belongs to the goroutine of the participants.
	grace gracePeriod
	// pendingSize counts the bytes of replies that await a step.
	pendingSize atomic.Int64

	wakeUp                     signal
	isStepRequested, isStepDue atomic.Bool
}

func newRounds(runtime *service.Runtime) *rounds {
	return &rounds{runtime: runtime, queues: make([]frameQueue, len(runtime.Network.Relays)), wakeUp: newSignal()}
}

// requestStep causes a step at the bounded rate.
func (r *rounds) requestStep() {
	if !r.isStepRequested.Swap(true) {
		r.wakeUp.notify()
	}
}

// startStep causes a step at once. Callers do so at most once per block.
func (r *rounds) startStep() {
	r.isStepDue.Store(true)
	r.wakeUp.notify()
}

func (r *rounds) addPendingSize(size int) {
	if r.pendingSize.Add(int64(size)) > maxPendingSize && size > 0 {
		r.startStep()
	}
}

// queueFrame does not request a step.
func (r *rounds) queueFrame(relayIndex int, queued frame) {
	if queued.buffer != nil {
		r.addPendingSize(len(queued.buffer.Bytes))
	}
	queue := &r.queues[relayIndex]
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.frames = append(queue.frames, queued)
	queue.isUrgent = queue.isUrgent || queued.isUrgent
}

// writeFrames passes a peer's frames to the link together, if one is urgent.
func (r *rounds) writeFrames(relayIndex int) (hasWritten bool) {
	queue := &r.queues[relayIndex]
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if !queue.isUrgent {
		return false
	}
	remainingCount := len(queue.frames)
	for _, isBulk := range []bool{false, true} {
		for _, queued := range queue.frames {
			if queued.isBulk != isBulk {
				continue
			}
			remainingCount--
			if !r.runtime.Mesh.Send(getRelayID(relayIndex), queued.kind, queued.getPriority(remainingCount == 0), queued.parts...) {
				r.runtime.CountDrop("relay_link_unavailable")
			}
		}
	}
	r.clearQueue(queue)
	return true
}

// discardFrames drops the frames that were queued for a link that has ended.
func (r *rounds) discardFrames(relayIndex int) {
	queue := &r.queues[relayIndex]
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	r.clearQueue(queue)
}

func (r *rounds) clearQueue(queue *frameQueue) {
	for _, queued := range queue.frames {
		if queued.buffer != nil {
			r.addPendingSize(-len(queued.buffer.Bytes))
			queued.buffer.Release()
		}
	}
	clear(queue.frames)
	queue.frames, queue.isUrgent = queue.frames[:0], false
}

func (r *rounds) run(ctx context.Context) error {
	var clock roundTime = 1
	var stepAt, checkAt time.Time // Zero unless one is scheduled.
	now := time.Now()
	tickAt, earliestStepAt := getNextTick(now), now
	timer := time.NewTimer(tickInterval)
	defer timer.Stop()
	for {
		previous, wakeAt := now, getEarliest(tickAt, stepAt, checkAt)
		timer.Reset(max(time.Until(wakeAt), time.Nanosecond))
		select {
		case <-ctx.Done():
			return nil
		case <-r.wakeUp:
		case <-timer.C:
		}
		now = time.Now()
		clock += getEarliest(now, wakeAt).Sub(previous)
		r.grace.recordLatency(clock, now.Sub(wakeAt))
		if !now.Before(checkAt) {
			checkAt = time.Time{}
			if r.checkDeadlines(clock) {
				checkAt = now.Add(checkInterval)
			}
		}
		if stepAt.IsZero() && r.isStepRequested.Load() {
			stepAt = now.Add(max(stepDelay, earliestStepAt.Sub(now)))
		}
		isTick := !now.Before(tickAt)
		if r.isStepDue.Swap(false) || isTick || (!stepAt.IsZero() && !now.Before(stepAt)) {
			writeCount := r.takeStep(isTick)
			lateness := min(max(now.Sub(wakeAt), 0), stepGap)
			earliestStepAt = time.Now().Add((stepGap + lateness) * time.Duration(writeCount) / time.Duration(len(r.queues)))
			stepAt, tickAt = time.Time{}, getNextTick(now)
		}
	}
}

func (r *rounds) checkDeadlines(now roundTime) (hasDeadline bool) {
	for _, p := range r.participants {
		hasDeadline = p.checkDeadlines(now) || hasDeadline
	}
	return hasDeadline
}

func (r *rounds) takeStep(isTick bool) (writeCount int) {
	r.isStepRequested.Store(false)
	s := step{isTick: isTick, isOverfull: r.pendingSize.Load() > maxPendingSize}
	for _, p := range r.participants {
		p.queueFrames(&s)
	}
	// Each relay starts with another peer, so that none is the last of all.
	for offset := 1; offset < len(r.queues); offset++ {
		if r.writeFrames((r.runtime.Self.Index + offset) % len(r.queues)) {
			writeCount++
		}
	}
	for _, buffer := range s.buffers {
		buffer.Release()
	}
	return writeCount
}

func getNextTick(now time.Time) time.Time {
	return now.Add(timing.AlignDelay(now, tickInterval, tickInterval))
}

// getEarliest ignores the zero times among others.
func getEarliest(earliest time.Time, others ...time.Time) time.Time {
	for _, other := range others {
		if !other.IsZero() && other.Before(earliest) {
			earliest = other
		}
	}
	return earliest
}
