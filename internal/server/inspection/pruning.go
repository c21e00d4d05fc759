package inspection

import (
	"context"
	"encoding/binary"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
)

const joinHeightSize = 8

// ServeJoinHeight reports the height up to which this server's retention windows started at a catch-up with an empty ledger.
func ServeJoinHeight(mesh transport.Mesh, getJoinHeight func() uint64) {
	options := transport.RequestOptions{MaxSize: 1, Public: true}
	mesh.HandleRequest(kindGetJoinHeight, options, func(_ context.Context, _ roster.NodeID, payload []byte) ([]byte, error) {
		reader := wire.NewReader(payload)
		reader.ExpectVersion(protocolVersion)
		return binary.BigEndian.AppendUint64(nil, getJoinHeight()), reader.Finish()
	})
}

// pruningReports holds the servers' unverified claims about retention.
type pruningReports struct {
	servers []MemberStatus
	// joinHeights has the indices of servers. It is 0 for a server that reports none.
	joinHeights              []uint64
	head, medianPrunedHeight uint64
}

func (i *Inspector) queryPruning(ctx context.Context) (reports pruningReports) {
	reports.servers = i.queryMembers(ctx, roster.RoleStorage, roster.RoleRelay)
	reports.head, reports.medianPrunedHeight = getMedianHeights(reports.servers)
	reports.joinHeights = mapConcurrently(reports.servers, len(reports.servers), func(server MemberStatus) uint64 {
		if !server.IsReachable {
			return 0
		}
		reply, err := i.fetcher.Request(ctx, server.id, kindGetJoinHeight, []byte{protocolVersion}, joinHeightSize)
		if err != nil || len(reply) != joinHeightSize {
			return 0
		}
		return binary.BigEndian.Uint64(reply)
	})
	return reports
}

// mayHavePruned reports whether the storage node with nodeIndex may lack height. Servers that joined after that block keep it
// up to twice as long, and may be the majority. In the older half of the heights, half of the other servers therefore suffice.
func (r pruningReports) mayHavePruned(nodeIndex int, height uint64) bool {
	if height <= r.medianPrunedHeight {
		return true
	}
	if height > min(r.servers[nodeIndex].PrunedHeight, r.medianPrunedHeight+(r.head-r.medianPrunedHeight)/2) {
		return false
	}
	prunedCount, retainedCount := 0, 0
	for index, server := range r.servers {
		if server.PrunedHeight >= height {
			prunedCount++
		} else if server.IsReachable && r.joinHeights[index] < height {
			retainedCount++
		}
	}
	return prunedCount >= retainedCount
}
