// Package step holds what all parts of a light node share: the time of the current step, the
// random source, the retry budget and the timeouts. No part reads a clock or starts a goroutine.
package step

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/sampler/secret"
)

// Environment is embedded by every part of one light node.
type Environment struct {
	Network *roster.Network
	Secret  secret.Secret
	Random  *rand.Rand
	Logger  *slog.Logger
	// EndHeight is the first height of the next epoch, or 0 while the node knows none.
	EndHeight uint64
	// Now and WallTime are the two clocks' readings in the current step.
	Now, WallTime time.Time
	// tickAt is when the next step is due. After a late step, unread data may be as late until lateUntil.
	tickAt, lateUntil time.Time
	lateness          time.Duration // Of the step that set lateUntil.
	// spentTokens is how far the retry budget was below RetryBurst at spentAt.
	spentTokens float64
	spentAt     time.Time
	blockQuota  *rate.Limiter // nil before the first block.
}

// StartStep reports whether the process or the device has slept since the last step.
func (e *Environment) StartStep(now, wallTime time.Time, hasConnections bool) (hasSlept bool) {
	hasSlept = max(now.Sub(e.Now), wallTime.Sub(e.WallTime)) > SuspensionGap
	e.Now, e.WallTime = now, wallTime
	lateness := now.Sub(e.tickAt)
	if lateness > AnswerTimeout/2 && hasConnections && !hasSlept && now.Add(LatenessFactor*lateness).After(e.lateUntil) {
		e.lateUntil, e.lateness = now.Add(LatenessFactor*lateness), lateness
	}
	return hasSlept
}

// PlanTick returns the delay of the next step. scheduleTicks calls ScheduleTick for every deadline.
func (e *Environment) PlanTick(scheduleTicks func()) time.Duration {
	e.tickAt = e.Now.Add(SuspensionGap / 3)
	e.ScheduleTick(e.lateUntil)
	scheduleTicks()
	return e.tickAt.Sub(e.Now)
}

// ScheduleTick makes a step run at or before each of deadlines that has not passed.
func (e *Environment) ScheduleTick(deadlines ...time.Time) {
	for _, deadline := range deadlines {
		if !e.HasPassed(deadline) && deadline.Before(e.tickAt) {
			e.tickAt = deadline
		}
	}
}

// HasPassed is true for a zero deadline.
func (e *Environment) HasPassed(deadline time.Time) bool { return !e.Now.Before(deadline) }

// GetReadDelay returns how long received data may wait unread, because the node itself runs late.
func (e *Environment) GetReadDelay() time.Duration {
	if e.HasPassed(e.lateUntil) {
		return 0
	}
	return min(LatenessFactor*e.lateness, RepairDelay)
}

// HasTimedOut reports whether timeout has elapsed since a nonzero start, even allowing for GetReadDelay.
func (e *Environment) HasTimedOut(start time.Time, timeout time.Duration) bool {
	return !start.IsZero() && e.HasPassed(start.Add(timeout+e.GetReadDelay()))
}

// AddJitter returns a random time from one to one and a quarter delays after Now.
func (e *Environment) AddJitter(delay time.Duration) time.Time {
	return e.Now.Add(delay + e.DrawDuration(delay/4))
}

// DrawDuration returns a random duration from 0 to limit.
func (e *Environment) DrawDuration(limit time.Duration) time.Duration {
	return time.Duration(e.Random.Int64N(int64(limit) + 1))
}

// ComputeBackoff doubles base count times, up to limit.
func ComputeBackoff(base, limit time.Duration, count int) time.Duration {
	return min(base<<min(count, 16), limit)
}

// SelectEarlier ignores a zero time.
func SelectEarlier(a, b time.Time) time.Time {
	if a.IsZero() || (!b.IsZero() && b.Before(a)) {
		return b
	}
	return a
}

// SelectLater returns the later of a and b.
func SelectLater(a, b time.Time) time.Time {
	if a.Before(b) {
		return b
	}
	return a
}

// EncodePenalties returns a number that orders lists of penalties lexicographically.
func EncodePenalties(penalties ...bool) (encoded int) {
	for _, penalty := range penalties {
		if encoded *= 2; penalty {
			encoded++
		}
	}
	return encoded
}

// RemoveElement removes every copy of removed, in place.
func RemoveElement[T comparable](elements []T, removed T) []T {
	return slices.DeleteFunc(elements, func(element T) bool { return element == removed })
}

// CountElements returns the number of elements for which isCounted is true.
func CountElements[T any](elements []T, isCounted func(T) bool) (count int) {
	for _, element := range elements {
		if isCounted(element) {
			count++
		}
	}
	return count
}

// AppendBounded appends added, and drops the oldest elements beyond maxCount.
func AppendBounded[T any](elements []T, added T, maxCount int) []T {
	return append(elements[max(0, len(elements)+1-maxCount):], added)
}
