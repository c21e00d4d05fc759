package budget

import (
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/square"
)

// The flow of a relay's exit.
const (
	// An exit has ReplyWindowSize of replies in flight, or else one round of blocks with up to ReplyRoundSize, or one block.
	// GetFootprint relies on that.
	ReplyWindowSize, ReplyRoundSize = 16 * mebibyte, 44 * mebibyte

	// NetworkFetchRate is the bytes per second that all exits together fetch without caching them. In a small roster,
	// whose few exits often lack a class, that lets a light node catch up on 900 blocks of 8 MiB in 30 s.
	NetworkFetchRate = 512 * mebibyte
	// ExitFetchBurst lets one middle, which has half of it, ask for one class of a circuit's largest blocks without a delay.
	// A further quarter covers their root lists and requests.
	ExitFetchBurst = 2 * onion.SpanLength * onion.ShardsPerClass * (largestBlock / square.RequiredShardCount) / 4 * 5
)
