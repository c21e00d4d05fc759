package budget

import (
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
)

// The bytes per second of block data that a server sends to all anonymous readers. The maximum is half of a link of
// 1 Gbit/s, and the server's traffic to members takes precedence down to the minimum. See journal/readers.md.
const (
	MinReaderRate, MaxReaderRate = 8 * mebibyte, 64 * mebibyte
	ReaderBurstSize              = 8 * mebibyte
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
