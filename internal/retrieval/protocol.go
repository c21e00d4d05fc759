// Package retrieval implements both sides of the read protocol: header lookups
// and verified reads of blocks, shards and byte ranges. Serve answers requests
// from local data. Fetcher trusts no server: it verifies every reply and hedges
// against servers that are down, paused or lying.
//
// The wire format is specified in docs/formats/retrieval.md.
package retrieval

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/rangeproof"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/transport"
)

// Request kinds. All are open to anonymous readers.
const (
	KindGetJointCertificate transport.Kind = 39 + iota
	KindGetHeight
	KindListCertified
	KindGetEntry
	KindGetLatest
	KindGetHeldShards
	KindReadRootList
	KindReadShard
	KindReadCells

	// KindWatchCertified is KindListCertified with a reply that waits for a new block. See headWatcher.
	KindWatchCertified transport.Kind = 115
	// KindGetEpochStatus asks for an EpochStatus.
	KindGetEpochStatus transport.Kind = 116
)

const (
	protocolVersion  = 1
	maxRequestSize   = 64
	maxEntryCount    = 64
	maxEntryListSize = 20 + maxEntryCount*(header.MaxSize+2+header.MaxCertificateSize)
)

// Errors returned by a Source.
var (
	ErrNotHeld  = errors.New("data is not held by this node")
	ErrNotReady = errors.New("node has not caught up")
)

// Errors returned by a Fetcher.
var (
	// ErrNotFound means that a quorum of caught-up storage nodes has no such header.
	ErrNotFound = errors.New("block does not exist")
	// ErrPruned is ErrNotFound for a height that more than a third of the storage nodes have pruned.
	ErrPruned = fmt.Errorf("%w: its retention period has ended", ErrNotFound)
	// ErrUnavailable means that the block may exist and a later call may succeed.
	ErrUnavailable = errors.New("block is currently unavailable")
	// ErrNotCertified is ErrUnavailable for a signed header without a certificate.
	ErrNotCertified = fmt.Errorf("%w: its header is not certified", ErrUnavailable)
)

// Entry is a signed header and, if one is known, its certificate.
type Entry struct {
	Header      header.Header
	Certificate header.Certificate
}

// IsCertified reports whether the entry carries a certificate.
func (e Entry) IsCertified() bool { return len(e.Certificate) > 0 }

// Bounds is a server's unauthenticated report of the highest height that it has
// pruned and of its highest certified height. Both are 0 for an empty ledger.
type Bounds struct {
	PrunedHeight, Head uint64
	// UnsyncedHeight is the height up to which the server may lack headers that its peers have, or 0. It is not sent.
	UnsyncedHeight uint64
}

// request is the union of the parameters of all kinds.
type request struct {
	kind       transport.Kind
	height     uint64
	hash       header.Hash
	shardIndex int
	cells      rangeproof.Cells
}

func (r request) encode() []byte {
	payload := append(make([]byte, 0, maxRequestSize), protocolVersion)
	switch r.kind {
	case KindGetHeight, KindListCertified, KindWatchCertified:
		payload = binary.BigEndian.AppendUint64(payload, r.height)
	case KindGetJointCertificate, KindGetEntry, KindGetHeldShards, KindReadRootList:
		payload = append(payload, r.hash[:]...)
	case KindReadShard:
		payload = append(append(payload, r.hash[:]...), byte(r.shardIndex))
	case KindReadCells:
		payload = append(payload, r.hash[:]...)
		payload = binary.BigEndian.AppendUint32(payload, uint32(r.cells.Start))
		payload = binary.BigEndian.AppendUint32(payload, uint32(r.cells.End))
	}
	return payload
}

func decodeRequest(kind transport.Kind, payload []byte) (request, error) {
	reader := wire.NewReader(payload)
	reader.ExpectVersion(protocolVersion)
	decoded := request{kind: kind}
	switch kind {
	case KindGetHeight, KindListCertified, KindWatchCertified:
		decoded.height = reader.ReadUint64()
	case KindGetJointCertificate, KindGetEntry, KindGetHeldShards, KindReadRootList:
		decoded.hash = reader.ReadHash()
	case KindReadShard:
		decoded.hash, decoded.shardIndex = reader.ReadHash(), int(reader.ReadUint8())
		if decoded.shardIndex >= square.ShardCount {
			reader.Fail(fmt.Errorf("shardIndex %d out of range [0, %d)", decoded.shardIndex, square.ShardCount))
		}
	case KindReadCells:
		decoded.hash = reader.ReadHash()
		decoded.cells = rangeproof.Cells{Start: int(reader.ReadUint32()), End: int(reader.ReadUint32())}
	}
	return decoded, reader.Finish()
}

// entryList is the reply to every header lookup.
type entryList struct {
	bounds  Bounds
	entries []Entry
}

func (l entryList) encode() []byte {
	reply := binary.BigEndian.AppendUint64(nil, l.bounds.PrunedHeight)
	reply = binary.BigEndian.AppendUint64(reply, l.bounds.Head)
	reply = binary.BigEndian.AppendUint32(reply, uint32(len(l.entries)))
	for _, entry := range l.entries {
		reply = entry.Header.Append(reply)
		reply = binary.BigEndian.AppendUint16(reply, uint16(len(entry.Certificate)))
		reply = append(reply, entry.Certificate...)
	}
	return reply
}

// decodeEntryList checks no signature. The certificates alias reply.
func decodeEntryList(reply []byte) (entryList, error) {
	reader := wire.NewReader(reply)
	list := entryList{bounds: Bounds{PrunedHeight: reader.ReadUint64(), Head: reader.ReadUint64()}}
	list.entries = make([]Entry, reader.ReadCount(header.MinSize+2))
	for i := range list.entries {
		list.entries[i].Header = header.Read(reader)
		if size := int(reader.ReadUint16()); size > 0 {
			list.entries[i].Certificate = reader.ReadBytes(size)
		}
	}
	return list, reader.Finish()
}
