package sampler

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
)

// fastBlockInterval is a twentieth of the min_block_interval in the node's network file.
const fastBlockInterval = 100 * time.Millisecond

func (s *simulation) publishFastBlocks(count int) (blocks []*testBlock) {
	for range count {
		blocks = append(blocks, s.publishBlock(s.newBlock(s.getNextHeight())))
		s.advanceClock(fastBlockInterval)
	}
	return blocks
}

func TestNodeFollowsABlockRateAboveThatOfItsNetworkFile(t *testing.T) {
	t.Parallel()
	s := newSteadySimulation(t, 6, 1)
	s.retryBudget.AllowN(s.clock, int(s.retryBudget.TokensAt(s.clock))) // As after 550 such blocks, or after a fault.
	s.publishFastBlocks(s.Network.BurstBlockCount + 4*onion.SpanLength)
	for _, b := range s.publishFastBlocks(2 * onion.SpanLength) {
		s.requireStatus(b, StatusAvailable)
	}
}

func TestRenewalCreditPaysForNoRetry(t *testing.T) {
	t.Parallel()
	s := newSteadySimulation(t, 6, 1)
	s.excessBlockCount = maxExcessBlockCount
	s.circuitState = lightproto.CircuitLost
	getWork := s.measureWork()
	s.disconnectEntry()
	s.advanceClock(time.Minute)
	if _, circuitCount := getWork(); circuitCount < 50 || s.excessBlockCount != maxExcessBlockCount {
		t.Errorf("excessBlockCount = %d after %d circuits, expected %d after at least 50", s.excessBlockCount, circuitCount, maxExcessBlockCount)
	}
}

func TestBlocksWithinTheRateLimitEarnNoRenewalCredit(t *testing.T) {
	t.Parallel()
	s := newSteadySimulation(t, 6, 1)
	for range s.Network.BurstBlockCount {
		s.publishBlock(s.newBlock(s.getNextHeight() + 20))
		if s.excessBlockCount != 0 {
			t.Fatalf("excessBlockCount = %d at height %d, expected 0", s.excessBlockCount, s.head)
		}
	}
}
