package sampler

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

// This file holds every value that decides when a light node dials, polls or opens a circuit.
// None affects whether a verdict is right. journal/rounds.md derives them.

// Delays in real time. addJitter stretches each by up to a quarter.
const (
	// The next block is overdue one to two overdueMargin after the last gap between blocks, within these limits.
	minBlockGap, maxBlockGap, overdueMargin = 4 * time.Second, 12 * time.Second, 500 * time.Millisecond
	// A requested block is overdue after blockTimeout or oldBlockTimeout, even if later ones arrive.
	blockTimeout, oldBlockTimeout = 10 * time.Second, time.Minute
	// entryTimeout is how long an entry may trail two standbys. It exceeds the time after which entries end a reply.
	entryTimeout = 2500 * time.Millisecond
	// responseTimeout is how long a relay may ignore a request before it no longer counts as connected.
	responseTimeout = 12 * time.Second
	// retryInterval is the longest delay between the dials of an offline node, and the shortest between queries.
	retryInterval = 2100 * time.Millisecond
	// answerTimeout is how long a request to one relay delays the same request to another.
	answerTimeout = 400 * time.Millisecond
	// backgroundDelay after a block keeps renewals away from other nodes' samples of that block.
	backgroundDelay = time.Second
	// repairDelay postpones the work that a failure causes but that no verdict awaits.
	repairDelay = 20 * time.Second
	// contactLifetime is how long a closed connection counts as a contact, and its relay is the last choice for a dial.
	contactLifetime = time.Minute
	// rebalanceInterval is how often a node takes one step back to its preferred relays, and how long it suspects others.
	rebalanceInterval = 5 * time.Minute
	// suspensionGap between two steps, on either clock, shows that the process or the device slept.
	suspensionGap = 30 * time.Second
)

// The entry's health is a token bucket too. Eight invalid replies at once exhaust it.
const (
	lostCircuitCost, invalidReplyCost = 1, 5
	entryHealthRate                   = retryRate / 2
	entryHealthBurst                  = onion.ClassCount*invalidReplyCost - 1
)

// The retry budget is a token bucket. Each dial and each circuit costs one token, except for the first
// request for an old block. Its rate also covers the renewals at the network's highest block rate.
const (
	retryRate  = onion.ClassCount / 16.0 // Per second.
	retryBurst = 16 * onion.ClassCount
	// retryReserve is spent only on getting a connection, or circuits for the newest block.
	retryReserve = 2 * onion.ClassCount
	// suspectBlockReserve is not spent on blocks that seem withheld, so these starve no other.
	suspectBlockReserve = retryBurst / 2
)

const (
	// maxConnectionCount random relays all collude with a probability below 4e-6, if a third of any roster does.
	maxConnectionCount = 12
	// minWatchCount standbys suffice to show that an entry is late.
	minWatchCount = 2
	// latenessFactor times a node's own lateness bounds the time for which it may leave an answer unread.
	latenessFactor = 4
	// lookahead is the unit of all distances in heights. A renewal precedes its first block by two to four of them.
	lookahead = onion.GroupLength
	// minRenewalLead is the lead at which middles forward renewals.
	minRenewalLead = 6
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

// spendBudget takes cost tokens if that leaves at least reserve.
func (s *Sampler) spendBudget(cost, reserve int) bool {
	return s.retryBudget.TokensAt(s.now) >= float64(cost+reserve) && s.retryBudget.AllowN(s.now, cost)
}
