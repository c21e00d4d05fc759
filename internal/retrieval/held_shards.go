package retrieval

import (
	"context"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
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
