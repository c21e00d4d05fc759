// Package dispersalproto encodes the messages of dispersal. docs/formats/dispersal.md specifies them.
package dispersalproto

import (
	"bytes"
	"fmt"
	"math/bits"
	"slices"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/transport"
)

// One-way messages.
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
	KindBlockCredit  transport.Kind = 25 // EncodeHash: the sender needs no memory for the uncertified block; to the producer
	KindRelayCredit  transport.Kind = 26 // EncodeRelayCredit; to the producer

	KindCertifiedOffers transport.Kind = 28 // a list of headers, each with a joint certificate that a light node returned
)

// Requests.
const (
	KindGetHoldings  transport.Kind = 32 // EncodeHash; the reply is Holdings
	KindGetRows      transport.Kind = 33 // EncodeRowSelection; the reply is concatenated half-rows
	KindGetInventory transport.Kind = 34 // HeightRange; the reply is an Inventory
	KindGetRecords   transport.Kind = 35 // a list of hashes; the reply is a list of records
)

// Version is the first byte of every message and request. Stored records and offers begin with it too.
const Version = 2

// Sizes in bytes.
const (
	HashMessageSize      = 1 + len(header.Hash{})
	RelayCreditSize      = 2
	MaxRecordMessageSize = 1 + ledger.MaxRecordSize
	MaxRowSelectionSize  = HashMessageSize + len(RowSet{})
	MaxHoldingsSize      = 2 + maxProofSize + len(RowSet{})
	MaxBlockPrefixSize   = 1 + header.MaxSize + 1 + maxProofSize
	// MaxBodySize limits the rows, cells or root list of one message.
	MaxBodySize = 1 << 20

	maxProofSize = 1 + maxProofLength*len(square.Hash{})
)

// RowFlags modify a KindRows message.
type RowFlags uint8

const (
	// RowsAssigned tells a storage node to forward the rows to every server.
	RowsAssigned RowFlags = 1 << iota
	// RowsRepair marks rows sent after a stall, which are not timed.
	RowsRepair
	// RowsAnnounced tells a forwarder to send the header's record ahead of the rows.
	RowsAnnounced
)

// BlockPrefix begins KindRows, KindCells, KindRootList and KindFraudProof, so that no message waits for another.
type BlockPrefix struct {
	Header header.Header
	Flags  RowFlags
	// PaddingProof stands for the rows of padding, which are not sent; see square.ListPaddingRows. It may be nil.
	PaddingProof []square.Hash
}

// Encode returns the bytes that precede the body.
func (p BlockPrefix) Encode() []byte {
	return appendProof(append(p.Header.Append([]byte{Version}), byte(p.Flags)), p.PaddingProof)
}

// BlockMessage is a BlockPrefix with its body.
type BlockMessage struct {
	BlockPrefix
	Body []byte // aliases the payload
}

// DecodeBlockMessage parses payload without verifying the header.
func DecodeBlockMessage(payload []byte) (BlockMessage, error) {
	reader := NewReader(payload)
	prefix := BlockPrefix{Header: header.Read(reader), Flags: RowFlags(reader.ReadUint8()), PaddingProof: readProof(reader)}
	return BlockMessage{BlockPrefix: prefix, Body: reader.ReadRemaining()}, reader.Err()
}

func appendProof(dst []byte, proof []square.Hash) []byte {
	dst = append(dst, byte(len(proof)))
	for _, node := range proof {
		dst = append(dst, node[:]...)
	}
	return dst
}

func readProof(reader *wire.Reader) (proof []square.Hash) {
	length := int(reader.ReadUint8())
	if length > maxProofLength {
		reader.Fail(fmt.Errorf("proof length %d exceeds %d", length, maxProofLength))
		return nil
	}
	for range length {
		proof = append(proof, reader.ReadHash())
	}
	return proof
}

// NewReader returns a reader of payload that has consumed Version.
func NewReader(payload []byte) *wire.Reader {
	reader := wire.NewReader(payload)
	reader.ExpectVersion(Version)
	return reader
}

// DecodeRows parses concatenated half-rows, and also returns their encodings. Both alias body.
func DecodeRows(geometry square.Geometry, body []byte) ([]square.HalfRow, [][]byte, error) {
	encodedRows, err := SplitBody(body, geometry.EncodedHalfRowSize())
	rows := make([]square.HalfRow, len(encodedRows))
	for index := 0; index < len(rows) && err == nil; index++ {
		rows[index], err = square.DecodeHalfRow(geometry, encodedRows[index])
	}
	return rows, encodedRows, err
}

// EncodeRows returns a KindRows payload. rows must fit in MaxBodySize.
func EncodeRows(blockHeader header.Header, flags RowFlags, rows ...square.HalfRow) []byte {
	payload := BlockPrefix{Header: blockHeader, Flags: flags}.Encode()
	for _, row := range rows {
		payload = row.Append(payload)
	}
	return payload
}

// EncodeCells returns a KindCells payload. cells must fit in MaxBodySize.
func EncodeCells(blockHeader header.Header, cells ...square.ProvenCell) []byte {
	payload := BlockPrefix{Header: blockHeader}.Encode()
	for _, cell := range cells {
		payload = cell.Append(payload)
	}
	return payload
}

// EncodeRootList returns a KindRootList payload.
func EncodeRootList(blockHeader header.Header, roots *square.RootList) []byte {
	return append(BlockPrefix{Header: blockHeader}.Encode(), roots.Encode()...)
}

// EncodeRecord returns a KindRecord payload with the record's header, and with
// its shard roots and certificates if present.
func EncodeRecord(record ledger.Record) []byte {
	return SelectProvableFields(record).Append([]byte{Version})
}

// DecodeRecord parses a KindRecord payload without verifying it.
func DecodeRecord(payload []byte) (ledger.Record, error) {
	reader := NewReader(payload)
	record := readPeerRecord(reader)
	return record, reader.Finish()
}

func readPeerRecord(reader *wire.Reader) ledger.Record {
	return SelectProvableFields(ledger.ReadRecord(reader))
}

// TransferableFlags are the facts that a record carries to a peer.
const TransferableFlags = ledger.FlagHeader | ledger.FlagShardRoots | ledger.FlagCertified | ledger.FlagJointCertified | ledger.FlagRejectionCertified

// SelectProvableFields clears the fields that a receiver cannot verify.
func SelectProvableFields(record ledger.Record) ledger.Record {
	return ledger.Record{
		Header: record.Header, ShardRoots: record.ShardRoots,
		Certificate: record.Certificate, JointCertificate: record.JointCertificate,
		RejectionCertificate: record.RejectionCertificate,
	}
}

// EncodeHash returns the payload of the kinds that only name a header.
func EncodeHash(hash header.Hash) []byte { return append([]byte{Version}, hash[:]...) }

// DecodeHash parses the output of EncodeHash.
func DecodeHash(payload []byte) (header.Hash, error) {
	reader := NewReader(payload)
	hash := reader.ReadHash()
	return hash, reader.Finish()
}

// NewHashHandler returns the handler of a kind whose payload is that of EncodeHash.
func NewHashHandler(handle func(from roster.NodeID, hash header.Hash)) transport.MessageHandler {
	return func(from roster.NodeID, payload []byte) error {
		hash, err := DecodeHash(payload)
		if err == nil {
			handle(from, hash)
		}
		return err
	}
}

// EncodeRelayCredit returns a KindRelayCredit payload: whether the relay can take further blocks.
func EncodeRelayCredit(hasCredit bool) []byte { return wire.AppendBool([]byte{Version}, hasCredit) }

// DecodeRelayCredit parses the output of EncodeRelayCredit.
func DecodeRelayCredit(payload []byte) (hasCredit bool, _ error) {
	reader := NewReader(payload)
	hasCredit = reader.ReadBool()
	return hasCredit, reader.Finish()
}

// EncodeRowSelection returns a KindGetRows or KindStallReport payload.
func EncodeRowSelection(hash header.Hash, rows *RowSet) []byte {
	return rows.appendTo(EncodeHash(hash))
}

// DecodeRowSelection parses the output of EncodeRowSelection.
func DecodeRowSelection(payload []byte) (header.Hash, RowSet, error) {
	reader := NewReader(payload)
	hash, rows := reader.ReadHash(), readRowSet(reader)
	return hash, rows, reader.Finish()
}

// Holdings is the part of one block that a server has.
type Holdings struct {
	// Complete means that the verified block is in memory.
	Complete bool
	// HasShards means that at least one shard is on disk.
	HasShards bool
	// PaddingProof is that of BlockPrefix, if Complete.
	PaddingProof []square.Hash
	// Rows are the half-rows that KindGetRows can return.
	Rows RowSet
}

// Encode returns the reply to KindGetHoldings.
func (h Holdings) Encode() []byte {
	return h.Rows.appendTo(appendProof(wire.AppendBool(wire.AppendBool(nil, h.Complete), h.HasShards), h.PaddingProof))
}

// DecodeHoldings parses the output of Holdings.Encode.
func DecodeHoldings(reply []byte) (Holdings, error) {
	reader := wire.NewReader(reply)
	holdings := Holdings{Complete: reader.ReadBool(), HasShards: reader.ReadBool(), PaddingProof: readProof(reader), Rows: readRowSet(reader)}
	return holdings, reader.Finish()
}

// SplitBody cuts body into elements of elementSize bytes, which alias it.
func SplitBody(body []byte, elementSize int) ([][]byte, error) {
	if len(body)%elementSize != 0 {
		return nil, fmt.Errorf("body length %d is not a multiple of the element size %d", len(body), elementSize)
	}
	return slices.Collect(slices.Chunk(body, elementSize)), nil
}

// maxProofLength is the depth of the row tree, and maxRowCount the width, of the largest extended square.
const (
	maxProofLength = 10
	maxRowCount    = 1 << maxProofLength
)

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
