package inspection

import (
	"cmp"
	"context"
	"encoding/binary"
	"math"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
)

const joinHeightSize, joinHeightVersion = 17, 2

// JoinHeight bounds the height up to which a server's retention windows started at a catch-up with an empty ledger.
// Max also covers the windows that its latest restart has extended.
type JoinHeight struct{ Min, Max uint64 }

var unknownJoinHeight = JoinHeight{Max: math.MaxUint64}

// Encode returns the versioned encoding for replies and for the disk.
func (j JoinHeight) Encode() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{joinHeightVersion}, j.Min), j.Max)
}

// DecodeJoinHeight is the inverse of JoinHeight.Encode.
func DecodeJoinHeight(data []byte) (JoinHeight, error) {
	reader := wire.NewReader(data)
	reader.ExpectVersion(joinHeightVersion)
	joinHeight := JoinHeight{Min: reader.ReadUint64(), Max: reader.ReadUint64()}
	return joinHeight, reader.Finish()
}

// ServeJoinHeight reports the result of getJoinHeight, which is nil until the server has determined it.
func ServeJoinHeight(mesh transport.Mesh, getJoinHeight func() *JoinHeight) {
	options := transport.RequestOptions{MaxSize: 1, Public: true}
	mesh.HandleRequest(kindGetJoinHeight, options, func(_ context.Context, _ roster.NodeID, payload []byte) ([]byte, error) {
		reader := wire.NewReader(payload)
		reader.ExpectVersion(protocolVersion)
		return cmp.Or(getJoinHeight(), &unknownJoinHeight).Encode(), reader.Finish()
	})
}

// pruningReports holds the servers' unverified claims about retention.
type pruningReports struct {
	servers []MemberStatus
	// joinHeights has the indices of servers.
	joinHeights              []JoinHeight
	head, medianPrunedHeight uint64
}

func (i *Inspector) queryPruning(ctx context.Context) (reports pruningReports) {
	reports.servers = i.queryMembers(ctx, roster.RoleStorage, roster.RoleRelay)
	reports.head, reports.medianPrunedHeight = getMedianHeights(reports.servers)
	reports.joinHeights = mapConcurrently(reports.servers, len(reports.servers), func(server MemberStatus) JoinHeight {
		if !server.IsReachable {
			return unknownJoinHeight
		}
		reply, err := i.fetcher.Request(ctx, server.id, kindGetJoinHeight, []byte{protocolVersion}, joinHeightSize)
		joinHeight, decodeErr := DecodeJoinHeight(reply)
		if err != nil || decodeErr != nil {
			return unknownJoinHeight
		}
		return joinHeight
	})
	return reports
}

// mayHavePruned reports whether the storage node with nodeIndex may lack height. Servers that joined after that block keep it
// up to twice as long, and may be the majority, so half of the other servers suffice. Restarted and restored ones keep it longer too.
// A third of all servers therefore suffices in the older half of the heights, or if no more have run since before that block.
func (r pruningReports) mayHavePruned(nodeIndex int, height uint64) bool {
	if height <= r.medianPrunedHeight {
		return true
	}
	if height > r.servers[nodeIndex].PrunedHeight {
		return false
	}
	prunedCount, retainedCount, uninterruptedCount := 0, 0, 0
	for index, server := range r.servers {
		if server.PrunedHeight >= height {
			prunedCount++
		} else if server.IsReachable && r.joinHeights[index].Min < height {
			retainedCount++
			if r.joinHeights[index].Max < height {
				uninterruptedCount++
			}
		}
	}
	isInOlderHalf := height <= r.medianPrunedHeight+(r.head-r.medianPrunedHeight)/2
	return prunedCount >= retainedCount || 3*prunedCount >= len(r.servers) && (isInOlderHalf || prunedCount >= uninterruptedCount)
}
