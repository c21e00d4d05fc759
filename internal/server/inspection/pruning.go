package inspection

import (
	"context"
	"encoding/binary"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
)

const ageBoundsSize, ageBoundsVersion = 17, 3

// AgeBounds is what a storage node knows about the wall-clock age of blocks. It cannot date the heights between its two fields.
type AgeBounds struct {
	// The blocks up to ExpiredHeight are older than the retention period, and those above UndatedHeight are younger.
	ExpiredHeight, UndatedHeight uint64
}

// ServeAgeBounds reports the result of getBounds.
func ServeAgeBounds(mesh transport.Mesh, getBounds func() AgeBounds) {
	options := transport.RequestOptions{MaxSize: 1, Public: true}
	mesh.HandleRequest(kindGetAgeBounds, options, func(_ context.Context, _ roster.NodeID, payload []byte) ([]byte, error) {
		reader, bounds := wire.NewReader(payload), getBounds()
		reader.ExpectVersion(protocolVersion)
		reply := binary.BigEndian.AppendUint64([]byte{ageBoundsVersion}, bounds.ExpiredHeight)
		return binary.BigEndian.AppendUint64(reply, bounds.UndatedHeight), reader.Finish()
	})
}

// queryAgeBounds returns bounds that date no block if node gives no valid reply.
func (i *Inspector) queryAgeBounds(ctx context.Context, node MemberStatus) AgeBounds {
	var reply []byte
	if node.IsReachable {
		reply, _ = i.fetcher.Request(ctx, node.id, kindGetAgeBounds, []byte{protocolVersion}, ageBoundsSize)
	}
	reader := wire.NewReader(reply)
	reader.ExpectVersion(ageBoundsVersion)
	bounds := AgeBounds{ExpiredHeight: reader.ReadUint64(), UndatedHeight: reader.ReadUint64()}
	if reader.Finish() != nil {
		return AgeBounds{UndatedHeight: header.MaxHeight}
	}
	return bounds
}

// pruningReports holds the servers' unverified claims about retention.
type pruningReports struct {
	// storage and ageBounds are indexed by storage node.
	storage            []MemberStatus
	ageBounds          []AgeBounds
	medianPrunedHeight uint64
}

func (i *Inspector) queryPruning(ctx context.Context) (reports pruningReports) {
	servers := i.queryMembers(ctx, roster.RoleStorage, roster.RoleRelay)
	_, reports.medianPrunedHeight = getMedianHeights(servers)
	reports.storage = servers[:len(i.network.Storage)]
	reports.ageBounds = mapConcurrently(reports.storage, len(reports.storage), func(node MemberStatus) AgeBounds { return i.queryAgeBounds(ctx, node) })
	return reports
}

// mayHavePruned reports whether the storage node with nodeIndex may lack height.
//
// Invariant: an honest node calls a block young only if it is, whatever restarts and new disks it had.
// Liars therefore change the result only if they are as many as the honest nodes that can date the block.
func (r pruningReports) mayHavePruned(nodeIndex int, height uint64) bool {
	if height <= r.medianPrunedHeight {
		return true
	}
	expiredCount, youngCount := 0, 0
	for index, bounds := range r.ageBounds {
		if height <= max(bounds.ExpiredHeight, r.storage[index].PrunedHeight) {
			expiredCount++
		} else if height > bounds.UndatedHeight {
			youngCount++
		}
	}
	return height <= r.storage[nodeIndex].PrunedHeight && expiredCount >= youngCount
}
