package retrieval

import (
	"context"
	"math/bits"
	"slices"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/transport"
)

// RequestHeldShards returns the bitmap of the shards of a block that node claims to hold. It sends one request.
func RequestHeldShards(ctx context.Context, requester transport.Requester, node roster.NodeID, hash header.Hash) (uint32, error) {
	reply, err := requester.Request(ctx, node, KindGetHeldShards, request{kind: KindGetHeldShards, hash: hash}.encode(), 4)
	if err != nil {
		return 0, err
	}
	reader := wire.NewReader(reply)
	return reader.ReadUint32(), reader.Finish()
}

// IsLost reports whether the storage nodes prove that a block cannot be read, even once the absent ones return:
// all have answered and hold too few shards, or more lack its shards than the third that need not sign and the third that may have old disks.
func (f *Fetcher) IsLost(ctx context.Context, hash header.Hash) bool {
	restricted := *f
	restricted.nodes = slices.DeleteFunc(slices.Clone(f.nodes), func(node roster.NodeID) bool { return node.Role != roster.RoleStorage })
	var replyCount, lackingCount int
	var allHeldShards uint32
	return restricted.runQuery(ctx, query{
		request:      request{kind: KindGetHeldShards, hash: hash},
		maxReplySize: 4,
		initialCount: len(restricted.nodes),
		handleReply: func(_ roster.NodeID, reply []byte) (bool, error) {
			reader := wire.NewReader(reply)
			heldShards := reader.ReadUint32()
			if err := reader.Finish(); err != nil {
				return false, err
			}
			if replyCount++; heldShards == 0 {
				lackingCount++
			}
			allHeldShards |= heldShards
			return replyCount == len(restricted.nodes) && bits.OnesCount32(allHeldShards) < square.RequiredShardCount || lackingCount >= f.network.StorageWitnessCount(), nil
		},
	}) == nil
}
