package sampler

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

// This file holds every value that decides when a light node dials, polls or opens a circuit.
// None affects whether a verdict is right. journal/overload-invariants.md derives them.

// Delays in real time. addJitter stretches each by up to a quarter.
const (
	// idleInterval exceeds the reference block interval, so a node polls mostly when a block is overdue.
	idleInterval = 4400 * time.Millisecond
	// retryInterval is the longest delay between the dials of an offline node, and the shortest between queries.
	retryInterval = 2100 * time.Millisecond
	// answerTimeout is how long a request to one relay delays the same request to another.
	answerTimeout = 400 * time.Millisecond
	// roundTripTolerance is how much an answer may exceed the usual round trip and still count as prompt.
	roundTripTolerance = 30 * time.Millisecond
	// renewalDelay after a new head keeps renewals away from other nodes' samples of that block.
	renewalDelay = 1200 * time.Millisecond
	// repairDelay postpones the work that a failure causes but that no verdict awaits.
	repairDelay = 20 * time.Second
	// contactLifetime is how long a closed connection counts as a contact, and its relay is not dialed.
	contactLifetime = time.Minute
	// rebalanceInterval is how often a node takes one step back to its preferred relays, and how long it suspects others.
	rebalanceInterval = 5 * time.Minute
	// suspensionGap between two steps, on either clock, shows that the process or the device slept.
	suspensionGap = 30 * time.Second
)

// evidence is the clock of all timeouts that create work. It advances only when a relay answers a poll,
// so it stands still while the relays or the node itself are stalled, and runs slowly while relays are busy.
type evidence int

// An answer from a busy relay counts 1.
const (
	promptAnswer evidence = 4
	// sampleTimeout applies to recent blocks and to a Subscribe.
	sampleTimeout = 3 * promptAnswer
	// archiveTimeout applies to old blocks, and to a poll.
	archiveTimeout = 12 * promptAnswer
)

// The retry budget is a token bucket. Each dial and each circuit costs one token, except for the first
// request for an old block. Its rate also covers the renewals at the network's highest block rate.
const (
	retryRate  = onion.ClassCount / 16.0 // Per second.
	retryBurst = 16 * onion.ClassCount
	// retryReserve is spent only on getting a connection, or circuits for the newest block.
	retryReserve = 2 * onion.ClassCount
	// entryFailureBurst is the number of failures, beyond half of retryRate, at which a node leaves its entry.
	entryFailureBurst = 5 * onion.ClassCount
)

const (
	// maxConnectionCount random relays all collude with a probability below 4e-6, if a third of any roster does.
	maxConnectionCount = 12
	// lookahead is the unit of all distances in heights. A renewal precedes its first block by two to four of them.
	lookahead = onion.GroupLength
	// recentHeightCount is the number of heights, from the head down, that relays serve from memory.
	recentHeightCount = 8
)

// addJitter returns a random time from one to one and a quarter delays after now.
func (s *Sampler) addJitter(delay time.Duration) time.Time {
	return s.now.Add(delay + s.drawDuration(delay/4))
}

func (s *Sampler) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.Random.Int64N(int64(limit) + 1))
}

// computeBackoff doubles base count times, up to limit.
func computeBackoff(base, limit time.Duration, count int) time.Duration {
	return min(base<<min(count, 16), limit)
}

func newRetryBudget(network *roster.Network) *rate.Limiter {
	renewalRate := onion.ClassCount / (onion.SpanLength * network.MinBlockInterval.Seconds())
	return rate.NewLimiter(rate.Limit(retryRate+renewalRate), retryBurst)
}

func (s *Sampler) hasSpareBudget() bool { return s.retryBudget.TokensAt(s.now) >= retryReserve+1 }

// spendBudget takes one token if there is one. Only an urgent action may use the reserve.
func (s *Sampler) spendBudget(isUrgent bool) bool {
	return (isUrgent || s.hasSpareBudget()) && s.retryBudget.AllowN(s.now, 1)
}
