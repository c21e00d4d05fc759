package dispersal

import (
	"bytes"
	"fmt"
	"math/bits"
	"slices"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/transport"
)

// One-way messages. docs/formats/dispersal.md specifies them.
const (
	KindRecord       transport.Kind = 16 // EncodeRecord
	KindRows         transport.Kind = 17 // EncodeRows
	KindCells        transport.Kind = 18 // EncodeCells
	KindRootList     transport.Kind = 19 // EncodeRootList
	KindBlockNotice  transport.Kind = 20 // EncodeHash: the sender has the block in memory
	KindFraudNotice  transport.Kind = 21 // EncodeHash: the sender has a fraud proof
	KindFraudRequest transport.Kind = 22 // EncodeHash: answered by KindFraudProof
	KindFraudProof   transport.Kind = 23 // BlockMessage whose body is the proof
	KindStallReport  transport.Kind = 24 // EncodeRowSelection of the rows held; to the producer

	KindCertifiedOffers transport.Kind = 28 // a list of headers, each with a joint certificate that a light node returned
)

// Requests.
const (
	KindGetHoldings  transport.Kind = 32 // EncodeHash; the reply is Holdings
	KindGetRows      transport.Kind = 33 // EncodeRowSelection; the reply is concatenated half-rows
	KindGetInventory transport.Kind = 34 // HeightRange; the reply is an Inventory
	KindGetRecords   transport.Kind = 35 // a list of hashes; the reply is a list of records

	KindWitnessHeader transport.Kind = 36 // EncodeRecord, from the producer; the reply, an incarnation, follows an fsync
)

const (
	protocolVersion = 2

	hashMessageSize = 1 + len(header.Hash{})
	blockPrefixSize = 1 + header.MaxSize + 1

	// MaxBodySize limits the rows, cells or root list of one message, in bytes.
	MaxBodySize = 1 << 20
)

// RowFlags modify a KindRows message.
type RowFlags uint8

const (
	// RowsAssigned tells a storage node to forward the rows to every server.
	RowsAssigned RowFlags = 1 << iota
	// RowsRepair marks rows sent after a stall, which are not timed.
	RowsRepair
)

// BlockMessage is the layout of KindRows, KindCells, KindRootList and
// KindFraudProof. Each carries its header, so no message waits for another.
type BlockMessage struct {
	Header header.Header
	Flags  RowFlags
	Body   []byte // aliases the payload
}

func encodeBlockPrefix(blockHeader header.Header, flags RowFlags) []byte {
	return append(blockHeader.Append([]byte{protocolVersion}), byte(flags))
}

func newMessageReader(payload []byte) *wire.Reader {
	reader := wire.NewReader(payload)
	reader.ExpectVersion(protocolVersion)
	return reader
}

// DecodeBlockMessage parses payload without verifying the header.
func DecodeBlockMessage(payload []byte) (BlockMessage, error) {
	reader := newMessageReader(payload)
	message := BlockMessage{Header: header.Read(reader), Flags: RowFlags(reader.ReadUint8()), Body: reader.ReadRemaining()}
	return message, reader.Err()
}

// EncodeRows returns a KindRows payload. rows must fit in MaxBodySize.
func EncodeRows(blockHeader header.Header, flags RowFlags, rows ...square.HalfRow) []byte {
	payload := encodeBlockPrefix(blockHeader, flags)
	for _, row := range rows {
		payload = row.Append(payload)
	}
	return payload
}

// EncodeCells returns a KindCells payload. cells must fit in MaxBodySize.
func EncodeCells(blockHeader header.Header, cells ...square.ProvenCell) []byte {
	payload := encodeBlockPrefix(blockHeader, 0)
	for _, cell := range cells {
		payload = cell.Append(payload)
	}
	return payload
}

// EncodeRootList returns a KindRootList payload.
func EncodeRootList(blockHeader header.Header, roots *square.RootList) []byte {
	return append(encodeBlockPrefix(blockHeader, 0), roots.Encode()...)
}

// EncodeRecord returns a KindRecord payload with the record's header, and with
// its shard roots and certificates if present.
func EncodeRecord(record ledger.Record) []byte {
	return selectProvableFields(record).Append([]byte{protocolVersion})
}

// DecodeRecord parses a KindRecord payload without verifying it.
func DecodeRecord(payload []byte) (ledger.Record, error) {
	reader := newMessageReader(payload)
	record := readPeerRecord(reader)
	return record, reader.Finish()
}

func readPeerRecord(reader *wire.Reader) ledger.Record {
	return selectProvableFields(ledger.ReadRecord(reader))
}

// selectProvableFields clears the fields that a receiver cannot verify.
func selectProvableFields(record ledger.Record) ledger.Record {
	return ledger.Record{
		Header: record.Header, ShardRoots: record.ShardRoots,
		Certificate: record.Certificate, JointCertificate: record.JointCertificate,
		RejectionCertificate: record.RejectionCertificate,
	}
}

// EncodeHash returns the payload of the kinds that only name a header.
func EncodeHash(hash header.Hash) []byte { return append([]byte{protocolVersion}, hash[:]...) }

// DecodeHash parses the output of EncodeHash.
func DecodeHash(payload []byte) (header.Hash, error) {
	reader := newMessageReader(payload)
	hash := reader.ReadHash()
	return hash, reader.Finish()
}

// EncodeRowSelection returns a KindGetRows or KindStallReport payload.
func EncodeRowSelection(hash header.Hash, rows *RowSet) []byte {
	return rows.appendTo(EncodeHash(hash))
}

// DecodeRowSelection parses the output of EncodeRowSelection.
func DecodeRowSelection(payload []byte) (header.Hash, RowSet, error) {
	reader := newMessageReader(payload)
	hash, rows := reader.ReadHash(), readRowSet(reader)
	return hash, rows, reader.Finish()
}

// Holdings is the part of one block that a server has.
type Holdings struct {
	// Complete means that the verified block is in memory.
	Complete bool
	// HasShards means that at least one shard is on disk.
	HasShards bool
	// Rows are the half-rows that KindGetRows can return.
	Rows RowSet
}

const maxHoldingsSize = 2 + len(RowSet{})

// Encode returns the reply to KindGetHoldings.
func (h Holdings) Encode() []byte {
	return h.Rows.appendTo(wire.AppendBool(wire.AppendBool(nil, h.Complete), h.HasShards))
}

func decodeHoldings(reply []byte) (Holdings, error) {
	reader := wire.NewReader(reply)
	holdings := Holdings{Complete: reader.ReadBool(), HasShards: reader.ReadBool(), Rows: readRowSet(reader)}
	return holdings, reader.Finish()
}

// splitBody cuts body into elements of elementSize bytes, which alias it.
func splitBody(body []byte, elementSize int) ([][]byte, error) {
	if len(body)%elementSize != 0 {
		return nil, fmt.Errorf("body length %d is not a multiple of the element size %d", len(body), elementSize)
	}
	return slices.Collect(slices.Chunk(body, elementSize)), nil
}

// maxRowCount is the width of the largest extended square.
const maxRowCount = 1024

// RowSet is a bitmap of row indices in [0, 1024).
type RowSet [maxRowCount / 8]byte

// Add inserts rowIndex.
func (s *RowSet) Add(rowIndex int) { s[rowIndex/8] |= 1 << (rowIndex % 8) }

// Has reports whether s contains rowIndex.
func (s *RowSet) Has(rowIndex int) bool { return s[rowIndex/8]>>(rowIndex%8)&1 != 0 }

// Count returns the number of row indices in s.
func (s *RowSet) Count() (rowCount int) {
	for _, octet := range s {
		rowCount += bits.OnesCount8(octet)
	}
	return rowCount
}

// appendTo appends the bitmap without its trailing zero bytes.
func (s *RowSet) appendTo(dst []byte) []byte { return append(dst, bytes.TrimRight(s[:], "\x00")...) }

// readRowSet consumes a bitmap, which is always the last field.
func readRowSet(reader *wire.Reader) (rows RowSet) {
	reader.ReadInto(rows[:min(reader.Len(), len(rows))])
	return rows
}
