package sampler

import (
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
)

// verificationTimeout is how long after its certificate a block is expected in the claims of beacons.
const verificationTimeout = 3 * time.Second

// handleUnverifiedHeights restarts the retries of the blocks that relays have verified since the entry's last hints.
func (s *Sampler) handleUnverifiedHeights(c *connection, heights []uint64) {
	for _, b := range s.pending {
		isVerified := slices.Contains(c.unverifiedHeights, b.height) && !slices.Contains(heights, b.height) && s.isInHintWindow(b)
		if c == s.primary && isVerified {
			s.restartRetries(b)
		}
	}
	c.unverifiedHeights = heights
}

// handleVerificationClaims finds the unverified heights that the entry's hints omit, from signed beacons that are at most beaconAge old.
// An entry that shows false claims instead fails the starvation check.
func (s *Sampler) handleVerificationClaims(beacons []*lightproto.Beacon, beaconAge time.Duration) {
	for _, b := range s.pending {
		hasClaim := isClaimed(beacons, b.height)
		if hasClaim && b.isUnclaimed && !slices.Contains(s.primary.unverifiedHeights, b.height) {
			s.restartRetries(b)
		}
		isClaimExpected := b.isCertified && s.isInHintWindow(b) && s.now.Sub(b.startedAt) > verificationTimeout+beaconAge
		b.isUnclaimed = isClaimExpected && !hasClaim && !b.wasRestartedByHint
	}
}

// restartRetries resets the backoff once per block, because an entry could otherwise postpone its starvation check indefinitely.
func (s *Sampler) restartRetries(b *block) {
	if b.isUnclaimed = false; !b.wasRestartedByHint {
		b.roundCount, b.retriedShards, b.hasFailedRetry, b.wasRestartedByHint = 0, 0, false, true
		s.extendRetryTimeout(b)
	}
}

// handleRelayHints believes at most a third of the roster to be down, so that an entry cannot narrow the choice to its accomplices.
func (s *Sampler) handleRelayHints(c *connection, relayIndices []int) {
	relayCount := len(s.Network.Relays)
	spareExitCount := relayCount - 1 - s.Network.RequiredExitCount()
	previous := c.hints
	c.hints = slices.Clone(relayIndices[:min(len(relayIndices), lightproto.GetFaultLimit(relayCount), spareExitCount)])
	// An entry must not close working circuits by naming one third after another. Hints
	// that only displace others, or exceed the quota, wait until missing samples confirm them.
	if c != s.primary || len(c.hints) <= len(previous) {
		return
	}
	failed := slices.DeleteFunc(slices.Clone(c.hints), func(relayIndex int) bool {
		return slices.Contains(previous, relayIndex) || !c.hintQuota.AllowN(s.now, 1)
	})
	if len(failed) > 0 {
		s.Logger.Debug("entry reports failed relays", "relays", failed)
	}
	s.closeCircuitsThrough(failed, allShards)
}

// isExplainedByHints reports whether each missing sample of b has a circuit through a hinted relay, and no newer block is available.
// A withheld block also lacks the samples of the honest exits that the entry did not name.
func (s *Sampler) isExplainedByHints(b *block) bool {
	if s.primary == nil || b.height < s.highestAvailable {
		return false
	}
	for shardIndex := range iterateBits(^b.verifiedShards) {
		if !slices.ContainsFunc(s.shards[shardIndex].circuits, func(c *circuit) bool { return c.Heights.Contains(b.height) && c.usesAnyRelay(s.primary.hints) }) {
			return false
		}
	}
	return true
}

func (c *circuit) usesAnyRelay(relayIndices []int) bool {
	return slices.Contains(relayIndices, c.Middle) || slices.Contains(relayIndices, c.Exit)
}

// closeCircuitsThrough closes the circuits of the shards in shardMask whose middle or exit is one of relayIndices.
func (s *Sampler) closeCircuitsThrough(relayIndices []int, shardMask uint32) {
	for _, open := range s.circuits {
		if shardMask>>open.ShardIndex&1 == 1 && open.usesAnyRelay(relayIndices) {
			s.closeCircuit(open)
			if open.Heights.Last > s.head {
				s.chargeReplacement()
			}
		}
	}
}

func (s *Sampler) isUnverified(b *block) bool {
	return b.isUnclaimed || (s.primary != nil && slices.Contains(s.primary.unverifiedHeights, b.height))
}

// isInHintWindow reports whether hints and beacons still cover b, also from a relay that is one block ahead.
func (s *Sampler) isInHintWindow(b *block) bool {
	return b.height+lightproto.HintedHeightCount > s.head+1
}
