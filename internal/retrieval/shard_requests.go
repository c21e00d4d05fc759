package retrieval

import (
	"context"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/transport"
)

// RequestRootList returns the verified root list of h from node. It sends one request.
func RequestRootList(ctx context.Context, requester transport.Requester, node roster.NodeID, h header.Header) (*square.RootList, error) {
	geometry := h.Commitment.Geometry()
	reply, err := requester.Request(ctx, node, KindReadRootList, request{kind: KindReadRootList, hash: h.Hash()}.encode(), geometry.RootListSize())
	if err != nil {
		return nil, err
	}
	roots, err := square.DecodeRootList(geometry, reply)
	if err != nil {
		return nil, err
	}
	return roots, roots.Verify(h.Commitment)
}

// RequestShard returns the unverified reply of node for a shard of h. It sends one request.
func RequestShard(ctx context.Context, requester transport.Requester, node roster.NodeID, h header.Header, shardIndex int) ([]byte, error) {
	payload := request{kind: KindReadShard, hash: h.Hash(), shardIndex: shardIndex}.encode()
	return requester.Request(ctx, node, KindReadShard, payload, h.Commitment.Geometry().ShardSize())
}
