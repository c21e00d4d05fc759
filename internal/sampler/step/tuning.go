package step

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/protocol/onion"
)

// These delays are in real time. None affects whether a verdict is right. journal/rounds.md derives them.
const (
	// AnswerTimeout is how long a request to one relay delays the same request to another.
	AnswerTimeout = 400 * time.Millisecond
	// BackgroundDelay after a block keeps work that no verdict awaits away from other nodes' samples of that block.
	BackgroundDelay = time.Second
	// RetryInterval is the longest delay between the dials of an offline node, and the shortest between queries.
	RetryInterval = 2100 * time.Millisecond
	// EntryTimeout is how long an entry may trail its standbys. It exceeds the time after which entries end a reply.
	EntryTimeout = 2500 * time.Millisecond
	// ResponseTimeout is how long a relay may ignore a request before it no longer counts as connected.
	ResponseTimeout = 11 * time.Second
	// RepairDelay postpones the work that a failure causes but that no verdict awaits.
	RepairDelay = 20 * time.Second
	// SuspensionGap between two steps, on either clock, shows that the process or the device slept.
	SuspensionGap = 30 * time.Second
	// OldBlockTimeout is how long an entry may take for a block that relays read from disk.
	OldBlockTimeout = time.Minute
	// ContactLifetime is how long a closed connection counts as a contact, and its relay is the last choice for a dial.
	ContactLifetime = time.Minute
	// RebalanceInterval is how often a node takes one step back to its preferred relays, and how long it suspects others.
	RebalanceInterval = 5 * time.Minute
	// LatenessFactor times a node's own lateness bounds the time for which it may leave an answer unread.
	LatenessFactor = 4
	// Lookahead is the unit of all distances in heights.
	Lookahead = onion.GroupLength
)

// The retry budget is a token bucket. Each dial and each circuit costs one token, except for the first request for an old block.
const (
	RetryRate  = onion.ClassCount / 16.0 // Per second.
	RetryBurst = 16 * onion.ClassCount
	// RetryReserve is spent only on getting a connection, or circuits for the newest block.
	RetryReserve = 2 * onion.ClassCount
	// tokensPerBlock pays for the renewals. The bucket also gains it once per minimum block interval.
	tokensPerBlock = float64(onion.ClassCount) / onion.SpanLength
)

func (e *Environment) getSpentTokens() float64 {
	renewalRate := tokensPerBlock / e.Network.MinBlockInterval.Seconds()
	return max(0, e.spentTokens-(RetryRate+renewalRate)*e.Now.Sub(e.spentAt).Seconds())
}

// HasSpareBudget reports whether the budget has a token beyond RetryReserve.
func (e *Environment) HasSpareBudget() bool { return e.getSpentTokens()+1+RetryReserve <= RetryBurst }

// SpendBudget takes cost tokens if that leaves at least reserve.
func (e *Environment) SpendBudget(cost, reserve int) bool {
	spentTokens := e.getSpentTokens() + float64(cost)
	if spentTokens+float64(reserve) > RetryBurst {
		return false
	}
	e.spentTokens, e.spentAt = spentTokens, e.Now
	return true
}

// ResetBudget fills the budget.
func (e *Environment) ResetBudget() { e.spentTokens = 0 }

// CreditBlock pays for the renewals that a block causes beyond the rate limit of the node's network file.
func (e *Environment) CreditBlock() {
	if e.blockQuota == nil {
		e.blockQuota = rate.NewLimiter(rate.Every(e.Network.MinBlockInterval), e.Network.BurstBlockCount)
	}
	if !e.blockQuota.AllowN(e.Now, 1) {
		e.spentTokens, e.spentAt = max(0, e.getSpentTokens()-tokensPerBlock), e.Now
	}
}
