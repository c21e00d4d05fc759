package header

import (
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
)

const (
	// MaxHeight is the largest valid height. JSON clients represent it exactly.
	MaxHeight uint64 = 1<<53 - 1

	// HeightWindow is the number of heights by which a burst may exceed the head.
	HeightWindow = roster.MaxBurstBlockCount
)

// GetHeightLimit returns the highest certified height that a node accepts when
// its highest certified height is head and last increased sinceHeadAdvanced ago
// by its own clock. A node without a head (head == 0) accepts every valid height.
func GetHeightLimit(network *roster.Network, head uint64, sinceHeadAdvanced time.Duration) uint64 {
	if head == 0 || head >= MaxHeight {
		return MaxHeight
	}
	intervalCount := uint64(max(sinceHeadAdvanced, 0) / network.MinBlockInterval)
	return min(head+HeightWindow+intervalCount, MaxHeight)
}
