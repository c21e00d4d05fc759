package sampler

import (
	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/protocol/onion"
)

const (
	blocksPerRenewal    = onion.SpanLength / onion.ClassCount
	maxExcessBlockCount = 2 * onion.SpanLength
)

// renewalCredit pays for the renewals that the retry budget's rate does not cover, because servers certify blocks
// faster than the node's network file allows. It pays only for a class's first circuit in a span, so never for a retry.
type renewalCredit struct {
	blockQuota *rate.Limiter // The network file's rate limit. nil before the first block.
	// excessBlockCount is the number of blocks beyond blockQuota that have not paid for a circuit yet.
	excessBlockCount int
	// lastSpanEnds holds, by class, the end of the highest span that a circuit has reached.
	lastSpanEnds [onion.ClassCount]uint64
}

// addRenewalCredit counts one recent block with a verified joint certificate. Skipped heights do not count.
func (s *Sampler) addRenewalCredit() {
	if s.blockQuota == nil {
		s.blockQuota = rate.NewLimiter(rate.Every(s.Network.MinBlockInterval), s.Network.BurstBlockCount)
	}
	if !s.blockQuota.AllowN(s.now, 1) {
		s.excessBlockCount = min(s.excessBlockCount+1, maxExcessBlockCount)
	}
}

// reachesNewSpan ignores a plan far above the verified head, which an entry's false pruned height can cause.
func (s *Sampler) reachesNewSpan(plan circuitPlan) bool {
	return plan.Last > s.lastSpanEnds[plan.class] && plan.Last <= s.head+2*onion.SpanLength
}

// spendRenewalCredit reports whether the credit has paid for plan.
func (s *Sampler) spendRenewalCredit(plan circuitPlan) bool {
	if !s.reachesNewSpan(plan) || s.excessBlockCount < blocksPerRenewal {
		return false
	}
	s.excessBlockCount -= blocksPerRenewal
	return true
}
