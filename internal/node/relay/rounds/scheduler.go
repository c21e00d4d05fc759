// Package rounds schedules everything that a relay sends to other relays, in any role. Frames leave in
// steps of at most one write per peer, so load enlarges the writes and does not raise their rate.
package rounds

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/baltra/dasnet/internal/base/bufferpool"
	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/budget"
	"github.com/baltra/dasnet/internal/server/service"
)

const (
	// TickInterval is the period of the steps that do periodic work. Ticks fall on multiples of it
	// on the wall clock, so that one wake-up of a relay receives the frames of many.
	TickInterval = 2 * time.Second
	// HeartbeatInterval is the period of the ticks that write to each peer that has had no write since the previous one.
	HeartbeatInterval = 2 * TickInterval
	// CheckInterval is the resolution of all deadlines.
	CheckInterval = 50 * time.Millisecond

	// stepDelay is how long a requested step waits for further work.
	stepDelay = 20 * time.Millisecond
	// stepGap follows a step that wrote to every peer, and a part of it one that wrote to fewer.
	// A lack of slack, or a roster above stepGapRelayCount, multiplies it by up to maxGapFactor.
	stepGap                         = 150 * time.Millisecond
	stepGapRelayCount, maxGapFactor = 64, 3
)

// Time is the clock of all deadlines between relays. It stands still while the relay is
// paused or waits for a core, so the relay's own lateness expires nothing. 0 means unset.
type Time = time.Duration

// Participant is a part of the relay that sends in steps. Both methods run on one goroutine.
type Participant interface {
	// CheckDeadlines reports whether it must be called again within CheckInterval.
	CheckDeadlines(now Time) (hasDeadline bool)
	// QueueFrames queues everything that is due in s.
	QueueFrames(s *Step)
}

// Monitor is the participant that knows the state of the network. Its own methods take no lock.
type Monitor interface {
	Participant
	// EncodeHeartbeat returns the heartbeat for the next write to a relay.
	EncodeHeartbeat(relayIndex int) []byte
	// GetStretch returns the factor, at least 1, by which a lack of slack lengthens timeouts.
	GetStretch() float64
}

// Step is one round of writes, at most one to each peer.
type Step struct {
	// IsTick is set once per TickInterval. IsOverfull is set if the limit of pending bytes is exceeded.
	IsTick, IsOverfull bool
	// Buffers are released after the writes.
	Buffers []*bufferpool.Buffer
}

// Scheduler is safe for concurrent use.
type Scheduler struct {
	runtime      *service.Runtime
	monitor      Monitor
	participants []Participant
	queues       []frameQueue // By relay index.
	// pendingSize counts the bytes of replies that await a step. Above maxPendingSize the step starts at once.
	pendingSize    *budget.Account
	maxPendingSize int

	wakeUp                     chan struct{}
	isStepRequested, isStepDue atomic.Bool
}

// NewScheduler returns a Scheduler that needs SetParticipants before the mesh starts.
func NewScheduler(runtime *service.Runtime, maxPendingSize int) *Scheduler {
	return &Scheduler{
		runtime: runtime, queues: make([]frameQueue, len(runtime.Network.Relays)),
		pendingSize: runtime.Budgets.Get(budget.PendingReplies), maxPendingSize: maxPendingSize, wakeUp: make(chan struct{}, 1),
	}
}

// SetParticipants sets who is called in each check and step, in that order.
func (s *Scheduler) SetParticipants(monitor Monitor, others ...Participant) {
	s.monitor, s.participants = monitor, append([]Participant{monitor}, others...)
}

// WakeUp causes a check of the deadlines within CheckInterval.
func (s *Scheduler) WakeUp() { timing.SendSignal(s.wakeUp) }

// RequestStep causes a step at the bounded rate.
func (s *Scheduler) RequestStep() {
	if !s.isStepRequested.Swap(true) {
		s.WakeUp()
	}
}

// StartStep causes a step at once. Callers do so at most once per block.
func (s *Scheduler) StartStep() {
	s.isStepDue.Store(true)
	s.WakeUp()
}

func (s *Scheduler) isOverfull() bool {
	return s.pendingSize.GetUsedSize() > min(s.maxPendingSize, s.pendingSize.GetLimit())
}

// AddPendingSize accounts for bytes that a participant holds for a later step. size is negative once they have left.
func (s *Scheduler) AddPendingSize(size int) {
	if s.pendingSize.AddUsedSize(size); size > 0 && s.isOverfull() {
		s.StartStep()
	}
}

// Run checks deadlines and takes steps until ctx ends.
func (s *Scheduler) Run(ctx context.Context) {
	var clock Time = 1
	var stepAt, checkAt time.Time // Zero unless one is scheduled.
	now := time.Now()
	tickAt, earliestStepAt := getNextTick(now), now
	timer := time.NewTimer(TickInterval)
	defer timer.Stop()
	for {
		previous, wakeAt := now, getEarliest(tickAt, stepAt, checkAt)
		timer.Reset(max(time.Until(wakeAt), time.Nanosecond))
		select {
		case <-ctx.Done():
			return
		case <-s.wakeUp:
		case <-timer.C:
		}
		now = time.Now()
		clock += max(getEarliest(now, wakeAt).Sub(previous), 0)
		isTick := !now.Before(tickAt)
		// A check follows the heartbeats of an idle network, to find the missing ones.
		isHeartbeatTick := isTick && tickAt.Round(TickInterval).UnixNano()%int64(HeartbeatInterval) == 0
		if !now.Before(checkAt) {
			checkAt = time.Time{}
			if s.checkDeadlines(clock) || isHeartbeatTick {
				checkAt = now.Add(CheckInterval)
			}
		}
		if stepAt.IsZero() && s.isStepRequested.Load() {
			stepAt = now.Add(max(stepDelay, earliestStepAt.Sub(now)))
		}
		if s.isStepDue.Swap(false) || isTick || (!stepAt.IsZero() && !now.Before(stepAt)) {
			writeCount := s.takeStep(isTick, isHeartbeatTick)
			// A step that did not wait for the previous gap adds its own to the rest of it.
			gap := min(max(time.Until(earliestStepAt), 0)+s.computeGap(writeCount), maxGapFactor*stepGap)
			stepAt, tickAt, earliestStepAt = time.Time{}, getNextTick(now), time.Now().Add(gap)
		}
	}
}

func (s *Scheduler) computeGap(writeCount int) time.Duration {
	relayCount := float64(len(s.queues))
	factor := min(max(s.monitor.GetStretch(), relayCount/stepGapRelayCount), maxGapFactor)
	return time.Duration(float64(stepGap) * factor * float64(writeCount) / relayCount)
}

func (s *Scheduler) checkDeadlines(now Time) (hasDeadline bool) {
	for _, p := range s.participants {
		hasDeadline = p.CheckDeadlines(now) || hasDeadline
	}
	return hasDeadline
}

func (s *Scheduler) takeStep(isTick, isHeartbeatTick bool) (writeCount int) {
	s.isStepRequested.Store(false)
	step := Step{IsTick: isTick, IsOverfull: s.isOverfull()}
	for _, p := range s.participants {
		p.QueueFrames(&step)
	}
	// Each relay starts with another peer, so that none is the last of all.
	for offset := 1; offset < len(s.queues); offset++ {
		if s.writeIfDue((s.runtime.Self.Index+offset)%len(s.queues), isTick, isHeartbeatTick) {
			writeCount++
		}
	}
	for _, buffer := range step.Buffers {
		buffer.Release()
	}
	return writeCount
}

func getNextTick(now time.Time) time.Time {
	return now.Add(timing.AlignDelay(now, TickInterval, TickInterval))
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
