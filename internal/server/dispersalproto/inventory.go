package dispersalproto

import (
	"encoding/binary"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/store/ledger"
)

// The limits of anti-entropy. Sizes are in bytes.
const (
	MaxInventoryCount    = 4096
	MaxRecordsPerRequest = 64

	HeightRangeSize   = 1 + 8 + 8
	summarySize       = 8 + len(header.Hash{}) + 1
	MaxInventorySize  = 3*8 + 1 + 4 + MaxInventoryCount*summarySize
	MaxHashListSize   = 1 + 4 + MaxRecordsPerRequest*len(header.Hash{})
	MaxRecordListSize = 4 + MaxRecordsPerRequest*ledger.MaxRecordSize
)

// HeightRange is the inclusive range of a KindGetInventory request. The zero
// value selects the receiver's tip: all heights from its head - 16.
type HeightRange struct{ First, Last uint64 }

// Encode returns the KindGetInventory payload.
func (h HeightRange) Encode() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{Version}, h.First), h.Last)
}

// DecodeHeightRange parses the output of HeightRange.Encode.
func DecodeHeightRange(payload []byte) (HeightRange, error) {
	reader := NewReader(payload)
	heights := HeightRange{First: reader.ReadUint64(), Last: reader.ReadUint64()}
	return heights, reader.Finish()
}

// Inventory lists a server's records in one range of heights.
type Inventory struct {
	// Head is the server's highest certified height.
	Head uint64
	// PrunedHeight is the highest certified height that it has pruned, or 0. A tip lists every record up to it.
	PrunedHeight uint64
	// PreviousHeight is its highest height below the range with a record, or 0.
	PreviousHeight uint64
	// IsCurrent means that the server has run without a loss of records since it fetched those of a start quorum.
	// Except in a tip, it has also fetched every height above PreviousHeight.
	IsCurrent bool
	// Summaries are in ascending order of height.
	Summaries []ledger.Summary
}

// Encode returns the reply to KindGetInventory.
func (i Inventory) Encode() []byte {
	var reply []byte
	for _, height := range []uint64{i.Head, i.PrunedHeight, i.PreviousHeight} {
		reply = binary.BigEndian.AppendUint64(reply, height)
	}
	return wire.AppendList(wire.AppendBool(reply, i.IsCurrent), i.Summaries, func(summary ledger.Summary, dst []byte) []byte {
		return append(appendHash(summary.Hash, binary.BigEndian.AppendUint64(dst, summary.Height)), byte(summary.Flags))
	})
}

// DecodeInventory parses the output of Inventory.Encode.
func DecodeInventory(reply []byte) (Inventory, error) {
	reader := wire.NewReader(reply)
	inventory := Inventory{Head: reader.ReadUint64(), PrunedHeight: reader.ReadUint64(), PreviousHeight: reader.ReadUint64()}
	inventory.IsCurrent = reader.ReadBool()
	inventory.Summaries = wire.ReadList(reader, summarySize, func(reader *wire.Reader) ledger.Summary {
		return ledger.Summary{Height: reader.ReadUint64(), Hash: reader.ReadHash(), Flags: ledger.Flags(reader.ReadUint8())}
	})
	return inventory, reader.Finish()
}

func appendHash(hash header.Hash, dst []byte) []byte { return append(dst, hash[:]...) }

// EncodeHashList returns a KindGetRecords payload.
func EncodeHashList(hashes []header.Hash) []byte {
	return wire.AppendList([]byte{Version}, hashes, appendHash)
}

// DecodeHashList parses the output of EncodeHashList.
func DecodeHashList(payload []byte) ([]header.Hash, error) {
	reader := NewReader(payload)
	hashes := wire.ReadList(reader, len(header.Hash{}), func(reader *wire.Reader) header.Hash { return reader.ReadHash() })
	return hashes, reader.Finish()
}

// DecodeRecordList parses the reply to KindGetRecords without verifying it.
func DecodeRecordList(reply []byte) ([]ledger.Record, error) {
	reader := wire.NewReader(reply)
	records := wire.ReadList(reader, header.MinSize+1, readPeerRecord)
	return records, reader.Finish()
}
