package budget

import "github.com/baltra/dasnet/internal/protocol/roster"

// The budgets of a gateway, which the producer has too. They count the lengths of blocks, and hold for all epochs together.
const (
	// GatewayCacheSize is the default size of the cache. It covers 8 s at 32 MiB/s, and so does ArchiveCopySize.
	GatewayCacheSize = 8 * largestBlock
	// GatewayReplySize bounds the distinct replies that are being loaded or sent.
	GatewayReplySize = 8 * largestBlock
	// ArchiveCopySize bounds the blocks between their fetch and their read-back from the archive.
	ArchiveCopySize = 8 * largestBlock
	// FetchSize bounds the blocks that are being rebuilt for readers, and those for the archive.
	// With two blocks, one downloads while the other is decoded.
	FetchSize = 2 * largestBlock

	// A rebuild takes fetchFactor times the block's length in memory.
	fetchFactor = 6
)

// GetGatewayResidentSize returns the resident memory of a gateway with an archive when all of its budgets are full.
func GetGatewayResidentSize(network *roster.Network) int64 {
	const maxBlockCount = 256 // Its requests and copies in progress.
	load := GetMaxLoad(network)
	limit := func(size int64) int64 { return min(size, maxBlockCount*int64(load.Block.QuadrantSize())) }
	return programSize + GarbageSize + limit(GatewayCacheSize) + limit(GatewayReplySize) + limit(ArchiveCopySize) + 2*fetchFactor*limit(FetchSize)
}
