package sampler

import (
	"testing"
	"time"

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
	s.exhaustBudget() // As after 550 such blocks, or after a fault.
	s.publishFastBlocks(s.Network.BurstBlockCount + 4*onion.SpanLength)
	for _, b := range s.publishFastBlocks(2 * onion.SpanLength) {
		s.requireStatus(b, StatusAvailable)
	}
}
