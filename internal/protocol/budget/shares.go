package budget

import (
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/square"
)

// Share names one budget. Each kind of buffer has its own, so that a flood of one kind takes nothing from the others.
type Share int

// The shares that count the padded lengths of blocks. A block's decoder or square takes a multiple of that.
const (
	// Decoders collect the blocks in flight.
	Decoders Share = iota
	// SavedRows belong to blocks that lost their decoders while they waited for the rate limits.
	SavedRows
	// RecentBlocks and HistoricalBlocks are verified blocks, the latter fetched for old heights.
	RecentBlocks
	HistoricalBlocks
	// SampledSquares are kept for circuits that arrive after their block.
	SampledSquares
	// ParityRows are kept for such circuits if a block has no square.
	ParityRows
	// ShardWrites wait for the disk. A storage node counts the planes of their squares.
	ShardWrites
	// Rebuilds are decoded by a relay from light nodes' cells.
	Rebuilds
	// PendingBlocks are being received by the producer or await a certificate, and ExtendingBlocks are being extended by it.
	PendingBlocks
	ExtendingBlocks

	// The remaining shares count the bytes of their buffers.

	// ExitSquares wait for a round of a relay's exit, and as many are in a round. It holds five squares of 8 MiB blocks.
	ExitSquares
	// FetchedShards are held by an exit for the samples of blocks that have left its memory.
	FetchedShards
	// SendQueues and ReceiveWindows are those of server links.
	SendQueues
	ReceiveWindows
	// MemberReplies and AnonymousReplies answer requests on server links.
	MemberReplies
	AnonymousReplies
	// RepairedShards are on their way from other storage nodes to the disk.
	RepairedShards
	// RecoveryCells wait at an exit, and Uploads on their way there.
	RecoveryCells
	Uploads
	// HeldReplies wait for their header, PendingReplies for a step, and Bundles for a subscriber's other replies.
	HeldReplies
	PendingReplies
	Bundles
	// Outboxes hold the messages that light nodes have yet to read.
	Outboxes

	shareCount
)

const (
	mebibyte = 1 << 20
	// largestBlock is the lower bound of every share that must hold one block. A certified block may exceed a lowered max_block_size.
	largestBlock = square.MaxBlockLength

	// BlockLifetime is how long a server keeps a verified block in memory, unless RecentBlocks is exceeded.
	BlockLifetime = 60 * time.Second
	// RelayShardRetention is how long a relay keeps a block's shards on disk, unless the network's retention is shorter.
	RelayShardRetention = 24 * time.Hour
	// LightRetention is the time for which light nodes retain cells by default.
	LightRetention = time.Hour
	// DispersalWindow bounds the padded lengths of the blocks that the producer has in flight. It covers 3 s at 32 MiB/s.
	// It is also the size of every server's Decoders, so the servers of a quorum never wait for memory.
	DispersalWindow = 3 * largestBlock
)

// The sizes of the shares that depend on no limit of the network.
const (
	SendQueueSize = 128 * mebibyte
	// ReceiveWindowSize must be equal at both ends of a link.
	ReceiveWindowSize  = 256 * mebibyte
	MemberReplySize    = 96 * mebibyte
	AnonymousReplySize = 64 * mebibyte
	HeldReplySize      = 96 * mebibyte
	OutboxSize         = 128 * mebibyte
	// MinLinkWindowSize is the least part of it for one link, so many links together exceed it.
	MinLinkWindowSize = mebibyte
	// MinProducerWindowSize replaces it for a producer's messages. It carries the largest block in four round trips.
	MinProducerWindowSize = largestBlock / 4
	// PendingSize covers 8 s at 32 MiB/s. It also bounds the blocks whose rows the producer holds.
	PendingSize   = 8 * largestBlock
	ExtendingSize = 2 * largestBlock
	// MaxSampledSquareCount bounds the blocks in SampledSquares.
	MaxSampledSquareCount = 4
)

var shareNames = [shareCount]string{
	Decoders: "decoders", SavedRows: "saved_rows", RecentBlocks: "recent_blocks", HistoricalBlocks: "historical_blocks",
	SampledSquares: "sampled_squares", ParityRows: "parity_rows", ExitSquares: "exit_squares", ShardWrites: "shard_writes", Rebuilds: "rebuilds",
	PendingBlocks: "pending_blocks", ExtendingBlocks: "extending_blocks", SendQueues: "send_queues", ReceiveWindows: "receive_windows",
	MemberReplies: "member_replies", AnonymousReplies: "anonymous_replies", RecoveryCells: "recovery_cells", Uploads: "uploads",
	HeldReplies: "held_replies", PendingReplies: "pending_replies", Bundles: "bundles", Outboxes: "outboxes", FetchedShards: "fetched_shards",
	RepairedShards: "repaired_shards",
}

func (s Share) String() string { return shareNames[s] }

// ListSharedShares returns the shares whose use an Account counts.
func ListSharedShares() []Share {
	return []Share{
		Decoders, SavedRows, RecentBlocks, HistoricalBlocks, SampledSquares, ParityRows, ShardWrites,
		SendQueues, RecoveryCells, Uploads, HeldReplies, PendingReplies, Bundles, Outboxes, FetchedShards,
	}
}

// Sizes holds the size of each Share, which is 0 if the role does not use it.
type Sizes [shareCount]int

// Derive returns the budgets of a process of role.
func Derive(network *roster.Network, role roster.Role) Sizes {
	load := GetMaxLoad(network)
	sizes := Sizes{SendQueues: SendQueueSize, ReceiveWindows: ReceiveWindowSize, MemberReplies: MemberReplySize, AnonymousReplies: AnonymousReplySize}
	if role == roster.RoleProducer {
		sizes[PendingBlocks] = PendingSize
		sizes[ExtendingBlocks] = ExtendingSize
		sizes[SendQueues] *= 2 // It queues the rows of a whole window, which it holds anyway.
		return sizes
	}
	sizes[Decoders] = DispersalWindow
	// A server receives up to 8/3 of the burst.
	sizes[SavedRows] = clamp(min(load.BurstSize, 2*largestBlock)/3*10, 2*largestBlock, 5*largestBlock)
	sizes[RecentBlocks] = getCacheSize(load, role)
	sizes[HistoricalBlocks] = largestBlock
	// Half of it holds the planes of four of the largest blocks.
	sizes[ShardWrites] = 18 * largestBlock
	if role == roster.RoleStorage {
		sizes[RepairedShards] = largestBlock
	}
	if role == roster.RoleRelay {
		sizes[SendQueues] *= 2 // A failover queues the replies of several blocks, in two hops.
		sizes[HistoricalBlocks], sizes[ShardWrites] = 4*largestBlock, 4*largestBlock
		sizes[SampledSquares], sizes[ExitSquares], sizes[Rebuilds] = 48*mebibyte, 240*mebibyte, largestBlock
		sizes[ParityRows], sizes[FetchedShards] = 3*largestBlock, 8*largestBlock
		sizes[RecoveryCells], sizes[Uploads] = 192*mebibyte, 256*mebibyte
		sizes[HeldReplies], sizes[PendingReplies], sizes[Bundles], sizes[Outboxes] = HeldReplySize, 64*mebibyte, 192*mebibyte, OutboxSize
	}
	return sizes
}

// getCacheSize holds the blocks of BlockLifetime, as far as the role's other budgets leave room within ResidentLimit.
// A storage node has room for P1's 30 s at 32 MiB/s, during which one honest signer then suffices.
func getCacheSize(load Load, role roster.Role) int {
	const minPaddedSize = 16 << 10
	highest := 32 * largestBlock
	if role == roster.RoleRelay {
		highest = 20 * largestBlock
	}
	// A server admits a third more than the burst, and padding can double a block. The other third is a margin.
	length := float64(load.BurstSize)*5/3 + load.BytesPerSecond*BlockLifetime.Seconds()
	size := 2*length + minPaddedSize*load.BlocksPerSecond*BlockLifetime.Seconds()
	return clamp(int(min(size, float64(highest)))/largestBlock*largestBlock, 2*DispersalWindow, highest)
}
