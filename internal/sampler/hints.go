package sampler

import (
	"slices"

	"github.com/baltra/dasnet/internal/lightproto"
)

// handleUnverifiedHeights restarts the retries of the blocks that relays have verified since the entry's last hints.
// It does so once per block, because an entry could otherwise postpone its starvation check indefinitely.
func (s *Sampler) handleUnverifiedHeights(c *connection, heights []uint64) {
	for _, b := range s.pending {
		isVerified := slices.Contains(c.unverifiedHeights, b.height) && !slices.Contains(heights, b.height) && b.height+lightproto.HintedHeightCount > s.head+1
		if c == s.primary && isVerified && !b.wasRestartedByHint {
			b.roundCount, b.wasRestartedByHint = 0, true
			s.extendRetryTimeout(b)
		}
	}
	c.unverifiedHeights = heights
}

// handleRelayHints believes at most a third of the roster to be down, so that an entry cannot narrow the choice to its accomplices.
func (s *Sampler) handleRelayHints(c *connection, relayIndices []int) {
	relayCount := len(s.Network.Relays)
	spareExitCount := relayCount - 1 - s.Network.RequiredExitCount()
	previous := c.hints
	c.hints = slices.Clone(relayIndices[:min(len(relayIndices), lightproto.GetFaultLimit(relayCount), spareExitCount)])
	if c != s.primary {
		return
	}
	// The quota keeps an entry from closing working circuits by naming one third after another.
	failed := slices.DeleteFunc(slices.Clone(c.hints), func(relayIndex int) bool {
		return slices.Contains(previous, relayIndex) || !c.hintQuota.AllowN(s.now, 1)
	})
	if len(failed) > 0 {
		s.Logger.Debug("entry reports failed relays", "relays", failed)
	}
	s.closeCircuitsThrough(failed, allShards)
}

// closeCircuitsThrough closes the circuits of the shards in shardMask whose middle or exit is one of relayIndices.
func (s *Sampler) closeCircuitsThrough(relayIndices []int, shardMask uint32) {
	for _, open := range s.circuits {
		if shardMask>>open.ShardIndex&1 == 1 && (slices.Contains(relayIndices, open.Middle) || slices.Contains(relayIndices, open.Exit)) {
			s.closeCircuit(open)
			if open.Heights.Last > s.head {
				s.chargeReplacement()
			}
		}
	}
}
