// Package inspection lets operators check each other: it implements both sides of the status
// request and of the audit of custody shards. docs/formats/retrieval.md specifies the wire format.
package inspection

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/shardstore"
	"github.com/baltra/dasnet/internal/transport"
)

// All kinds are open to anonymous readers, and share their quotas.
const (
	kindGetStatus     transport.Kind = 112
	kindProveCell     transport.Kind = 113
	kindGetAgeBounds  transport.Kind = 114
	kindGetRoleStatus transport.Kind = 119
)

const (
	protocolVersion = 1
	challengeSize   = 1 + header.MaxSize + 1 + 4
)

// challenge asks for the cell at the row-major cellIndex of a shard.
type challenge struct {
	header                header.Header
	shardIndex, cellIndex int
}

func (c challenge) encode() []byte {
	payload := append(c.header.Append([]byte{protocolVersion}), byte(c.shardIndex))
	return binary.BigEndian.AppendUint32(payload, uint32(c.cellIndex))
}

func decodeChallenge(payload []byte) (challenge, error) {
	reader := wire.NewReader(payload)
	reader.ExpectVersion(protocolVersion)
	blockHeader, shardIndex, cellIndex := header.Read(reader), reader.ReadUint8(), reader.ReadUint32()
	if err := reader.Finish(); err != nil {
		return challenge{}, err
	}
	if cellCount := blockHeader.Commitment.Geometry().CellsPerShard(); shardIndex >= square.ShardCount || cellIndex >= uint32(cellCount) {
		return challenge{}, fmt.Errorf("shardIndex %d or cellIndex %d out of range [0, %d) or [0, %d)", shardIndex, cellIndex, square.ShardCount, cellCount)
	}
	return challenge{blockHeader, int(shardIndex), int(cellIndex)}, nil
}

// ServeAudit answers challenges from the files of shards alone.
func ServeAudit(mesh transport.Mesh, shards *shardstore.Store) {
	options := transport.RequestOptions{MaxSize: challengeSize, Public: true}
	mesh.HandleRequest(kindProveCell, options, func(_ context.Context, _ roster.NodeID, payload []byte) ([]byte, error) {
		decoded, err := decodeChallenge(payload)
		if err != nil {
			return nil, err
		}
		return decoded.proveCell(shards)
	})
}

// proveCell reads the whole shard, so that its checksum reveals damage outside the cell too.
// It replaces the store's errors, which may contain a local path.
func (c challenge) proveCell(shards *shardstore.Store) ([]byte, error) {
	roots, shard, err := shards.ReadShard(c.header, c.shardIndex)
	switch {
	case errors.Is(err, shardstore.ErrCorrupt):
		return nil, shardstore.ErrCorrupt
	case errors.Is(err, shardstore.ErrNotFound):
		return nil, nil
	case err != nil:
		return nil, shardstore.ErrUnreadable
	}
	geometry := c.header.Commitment.Geometry()
	rowIndex, column := geometry.LocateCell(c.shardIndex, c.cellIndex)
	sampler := square.NewRowSampler(geometry)
	defer sampler.Release()
	halfRow := shard[rowIndex%geometry.RowsPerShard()*geometry.HalfRowSize():][:geometry.HalfRowSize()]
	if err := sampler.LoadRow(roots, rowIndex, halfRow); err != nil {
		return nil, err
	}
	shardPath := roots.ShardRoots().ComputeShardPath(c.shardIndex)
	return square.NewProvenCell(geometry, c.shardIndex, c.cellIndex, sampler.AppendSample(nil, column), shardPath).Append(nil), nil
}

// verifyReply returns shardstore.ErrNotFound for the empty reply.
func (c challenge) verifyReply(reply []byte) error {
	if len(reply) == 0 {
		return shardstore.ErrNotFound
	}
	geometry := c.header.Commitment.Geometry()
	cell, err := square.DecodeProvenCell(geometry, reply)
	if err != nil {
		return err
	}
	cell.Row, cell.Column = geometry.LocateCell(c.shardIndex, c.cellIndex) // A proof of another cell must fail.
	return cell.Verify(c.header.Commitment)
}
