package budget

import (
	"slices"
	"strings"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/square"
)

const (
	// ResidentLimit is the resident memory within which a server stays in a backlog.
	ResidentLimit int64 = 2048 * mebibyte
	// GarbageSize is the least room for garbage between two collections.
	GarbageSize = 128 * mebibyte
	// RuntimeLimit is the Go runtime's memory limit. It leaves room for the program
	// itself, and for the garbage of a heap that has reached the limit before the block cache has shrunk.
	RuntimeLimit = ResidentLimit - GarbageSize - programSize

	// programSize covers the tables and links of an idle server, and the resident pages of the executable and of the ledger.
	programSize = 96 * mebibyte
	// subscriberSize covers a light node's 12 connections, its circuits and its spare keys. TLS adds subscriberTLSSize.
	subscriberSize, subscriberTLSSize = 160 << 10, 144 << 10
	// maxOpenBlockCount is the most blocks that a server decodes, stores or pushes at once.
	maxOpenBlockCount = 256
	// repliedBlockCount is the number of blocks whose replies a relay holds: two at each hop.
	repliedBlockCount = 6
)

// Footprint is the memory of a server in a backlog, when every budget that honest blocks can fill is full.
// Floods, recoveries and a stalled disk add their own shares. See journal/memory-budgets.md.
type Footprint struct {
	// Fixed is all memory apart from the block cache.
	Fixed int64
	// The block cache has MaxCache, and gives way down to MinCache.
	MinCache, MaxCache int64
}

// GetResidentSize returns the resident memory with the largest cache that ResidentLimit permits.
func (f Footprint) GetResidentSize() int64 {
	return max(f.Fixed+f.MinCache, min(f.Fixed+f.MaxCache, ResidentLimit))
}

// GetFootprint returns the Footprint of a server of role for blocks of geometry. Only a relay has subscribers.
func GetFootprint(network *roster.Network, role roster.Role, geometry square.Geometry, subscriberCount int) Footprint {
	sizes, load := Derive(network, role), GetMaxLoad(network)
	blockSize := int64(geometry.QuadrantSize())
	planeSize := int64(geometry.PlaneSize())
	// The cache already counts the block in a square's first plane.
	halfSquareSize, squareSize := planeSize-blockSize, 2*planeSize-blockSize
	// A backlog has the blocks of a burst, and of as long as the producer waits for a certificate.
	backlogCount := int64(load.BurstSize+load.getSustainedSize(BlockLifetime/2))/int64(geometry.BlockLength) + 1
	backlogCount = min(backlogCount, int64(network.BurstBlockCount)+int64(load.BlocksPerSecond*BlockLifetime.Seconds()/2)+1)
	countBlocks := func(share Share) int64 { return min(backlogCount, maxOpenBlockCount, int64(sizes[share])/blockSize) }
	rowSize := blockSize * 5 / 4

	fixed := int64(programSize + GarbageSize)
	switch role {
	case roster.RoleProducer:
		// The pending budget applies to blocks, to blobs without a block, and to rows, which the send queues share.
		fixed += countBlocks(PendingBlocks)*(2*blockSize+rowSize) + countBlocks(ExtendingBlocks)*2*planeSize
		fixed += min(backlogCount*blockSize, GatewayCacheSize)
		return Footprint{Fixed: fixed}
	case roster.RoleStorage:
		fixed += (countBlocks(Decoders) + 1) * halfSquareSize // A window of blocks awaits fsync.
		fixed += min(backlogCount*rowSize, int64(sizes[SendQueues]+sizes[MemberReplies]))
	case roster.RoleRelay:
		// The squares of a round, of the blocks that wait for one, of late circuits, and of the newest block.
		roundCount := min(backlogCount, maxOpenBlockCount, int64(sizes[ExitSquares])/(2*planeSize))
		fixed += (roundCount+min(countBlocks(SampledSquares), MaxSampledSquareCount)+1)*squareSize + roundCount*halfSquareSize
		fixed += countBlocks(ParityRows) * blockSize
		fixed += int64(subscriberCount) * int64(subscriberSize+repliedBlockCount*GetReplySize(geometry))
		if slices.ContainsFunc(network.Relays, func(relay roster.Member) bool { return strings.HasPrefix(relay.LightURL, "wss:") }) {
			fixed += int64(subscriberCount) * subscriberTLSSize
		}
	}
	// One decoder may exceed the window, or keep full rows. Further rows wait in the receive windows of the storage nodes' links.
	fixed += (countBlocks(Decoders) + 1) * planeSize
	storageCount := int64(len(network.Storage))
	linkWindowSize := max(MinLinkWindowSize, ReceiveWindowSize/(storageCount+int64(len(network.Relays))))
	fixed += min(backlogCount*rowSize, storageCount*linkWindowSize)
	cacheSize := min(int64(sizes[RecentBlocks]), 2*backlogCount*blockSize)
	return Footprint{Fixed: fixed, MinCache: min(cacheSize, int64(sizes[RecentBlocks]/2)), MaxCache: cacheSize}
}

// GetReplySize returns what a light node downloads for one block, with its share of announcements and circuits.
func GetReplySize(geometry square.Geometry) int {
	const overhead = 2 << 10
	return square.ShardCount*geometry.SampleSize() + overhead
}
