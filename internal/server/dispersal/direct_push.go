package dispersal

import (
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/square"
)

// PushBlock sends a whole block to each of nodes, without storage nodes as forwarders. The caller keeps ownership of extended.
func (r *Replica) PushBlock(blockHeader header.Header, extended *square.Square, nodes []roster.NodeID) {
	if len(nodes) > 0 {
		sendRows(r.runtime, nodes, blockHeader, RowsRepair, encodePushedRows(extended)[:extended.Geometry().K])
	}
}
