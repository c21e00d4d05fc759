package budget

import (
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
)

// scaleByMiB returns durationPerMiB for each MiB of size.
func scaleByMiB(durationPerMiB time.Duration, size int) time.Duration {
	return durationPerMiB * time.Duration(size) / mebibyte
}

// GetMinStallTimeout returns the shortest time without a new row after which the broadcast of a block has stalled.
func GetMinStallTimeout(blockLength int) time.Duration {
	return 60*time.Millisecond + scaleByMiB(8*time.Millisecond, blockLength)
}

// GetFallbackProofDelay returns how long a fallback proof waits for a node with the root list to find a smaller one.
// Every light node downloads whichever spreads first.
func GetFallbackProofDelay(proofSize int) time.Duration { return scaleByMiB(time.Second, proofSize) }

// GetVoteRepairRate returns the bytes per second of blocks that one relay fetches in order to vote on them.
// It is at least the network's rate, so that one relay can keep up with the producer.
func GetVoteRepairRate(network *roster.Network) int {
	return max(16*mebibyte, GetMaxLoad(network).getSustainedSize(time.Second))
}
