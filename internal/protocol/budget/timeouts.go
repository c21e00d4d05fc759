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

// GetCatchUpRate returns the bytes per second at which a server fetches the blocks that it has missed.
// It is at least lowestRate, and twice the network's rate, so that the server gains on the producer.
func GetCatchUpRate(network *roster.Network, lowestRate int) int {
	return max(lowestRate, GetMaxLoad(network).getSustainedSize(2*time.Second))
}
