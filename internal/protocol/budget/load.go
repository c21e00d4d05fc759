// Package budget derives from a network's limits every memory budget of a process, and every timeout and rate
// that depends on the size or the rate of blocks. Sizes are in bytes. A budget is a bound: nothing is allocated in advance.
package budget

import (
	"math"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/square"
)

// Load is the most that a network's limits admit. Each limit may be tightened by another:
// few blocks per second bound the bytes per second.
type Load struct {
	// Block is the geometry of the largest block, and SustainedBlock that of the largest one that can follow at the shortest interval.
	Block, SustainedBlock           square.Geometry
	BlocksPerSecond, BytesPerSecond float64
	BurstSize                       int
}

// GetMaxLoad returns the Load of network.
func GetMaxLoad(network *roster.Network) Load {
	block, _ := square.NewGeometry(min(max(network.MaxBlockSize, 1), square.MaxBlockLength))
	blocksPerSecond := 1 / max(network.MinBlockInterval, time.Millisecond).Seconds()
	bytesPerSecond := min(float64(network.MaxBytesPerSecond), blocksPerSecond*float64(block.BlockLength))
	sustainedBlock, _ := square.NewGeometry(clamp(int(math.Round(bytesPerSecond/blocksPerSecond)), 1, block.BlockLength))
	return Load{
		Block: block, SustainedBlock: sustainedBlock, BlocksPerSecond: blocksPerSecond, BytesPerSecond: bytesPerSecond,
		BurstSize: int(min(network.BurstSize, int64(network.BurstBlockCount)*int64(block.BlockLength))),
	}
}

// getSustainedSize returns the length of the blocks of duration without a burst, within the range of a 32-bit int.
func (l Load) getSustainedSize(duration time.Duration) int {
	return int(min(l.BytesPerSecond*duration.Seconds(), math.MaxInt32/8*3))
}

func clamp(value, lowest, highest int) int { return min(max(value, lowest), highest) }
