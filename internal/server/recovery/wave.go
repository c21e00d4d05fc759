package recovery

import (
	"time"

	"github.com/baltra/dasnet/internal/protocol/budget"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/square"
)

// A wave is the blocks that are called together. They share every upload and the exits' hold, which take longer than the
// dispersal of one block, so a wave is as large as memory allows. See journal/recovery-at-the-large-load.md.
const (
	// maxSlotCount is the size of a wave.
	maxSlotCount = 64
	// A wave that leaves no job waiting may have maxFinalSlotCount slots, because a remainder would repeat the calls and the
	// exits' hold. Its blocks may total maxFinalLength bytes, so that it needs about the memory of a full wave at most.
	maxFinalSlotCount, maxFinalLength = maxSlotCount * 5 / 4, maxSlotCount * slotBlockLength / 2
	// A block takes at most one slot for each slotBlockLength bytes.
	slotBlockLength = 1 << 20
	// largeBlockSlotCount is the least for a longer block. Light nodes upload 7 cells of any block, so its length adds little to their traffic.
	largeBlockSlotCount = 4
	// minStorageCount storage nodes have the memory to collect maxSlotCount x slotBlockLength bytes of blocks.
	minStorageCount = 6
	// minPooledSquareCount is the memory that the relays together need for a block, in extended squares of proven cells.
	// Exits get heldFraction of it: 1.2 uploads per cell of the square, which is twice a decodable set.
	minPooledSquareCount, heldFraction = 2, 0.6

	// dispersalRate is the bytes of blocks per second that forwarders with links of 1 Gbit/s deliver. Slower ones queue the rows in order.
	dispersalRate = 56 << 20
	// A wave is in progress while its blocks arrive at 1/maxSlowdown of that rate.
	maxSlowdown = 6
	// A collector reads about collectedRatio times the length of a block in proven cells.
	collectedRatio = 4
)

// countSlots returns the slots that a block of geometry takes. Every server derives the same count.
func countSlots(network *roster.Network, geometry square.Geometry) int {
	lengthSlotCount := divideRoundingUp(geometry.BlockLength, slotBlockLength)
	collectorSlotCount := divideRoundingUp(lengthSlotCount*minStorageCount, len(network.Storage))
	pooledSize := minPooledSquareCount * getProvenSquareSize(geometry) / len(network.Relays)
	poolSlotCount := divideRoundingUp(pooledSize, budget.Derive(network, roster.RoleRelay)[budget.RecoveryCells]/maxSlotCount)
	return min(lengthSlotCount, max(largeBlockSlotCount, collectorSlotCount, poolSlotCount))
}

// getProvenSquareSize returns the size of all cells of the extended square with their proofs.
func getProvenSquareSize(geometry square.Geometry) int {
	return geometry.Width() * geometry.Width() * geometry.ProvenCellSize()
}

// getDispersalDuration returns the time for which blocks of totalLength bytes occupy the servers' links.
func getDispersalDuration(totalLength int) time.Duration {
	return time.Duration(float64(totalLength) / dispersalRate * float64(time.Second))
}

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }
