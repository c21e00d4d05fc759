// Package recovery rebuilds a block that no server holds from the cells that
// light nodes retain. A storage node's Recoverer calls the relays. Each relay's
// Pool passes the call to light nodes and releases their uploads in sorted
// batches. docs/formats/storage.md specifies the messages.
package recovery

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/transport"
)

const (
	// KindCall is a request from a storage node to a relay. It opens or renews
	// a call, and its reply carries the next batch of cells. From another relay it only reads.
	KindCall transport.Kind = 64
	// KindReport tells storage nodes how a collector's attempt ended.
	KindReport transport.Kind = 65
	// KindScatter passes cells from an exit to the relay that releases them.
	KindScatter transport.Kind = 66
)

const (
	protocolVersion = 2
	callRequestSize = 1 + header.MaxSize + cursorSize
	reportSize      = 1 + len(header.Hash{}) + 1 + 4
	cursorSize      = 8 + 4
	maxBatchSize    = 1 << 20
	maxScatterSize  = 1 + len(header.Hash{}) + maxBatchSize
	// MaxCallReplySize is the largest reply to KindCall, in bytes.
	MaxCallReplySize = 2 + cursorSize + maxBatchSize
)

// Cursor identifies the next batch to read from a relay. The zero value, and
// any cursor of an earlier pool, selects the first batch.
type Cursor struct {
	PoolID     uint64
	BatchIndex uint32
}

func (c Cursor) appendTo(payload []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(payload, c.PoolID), c.BatchIndex)
}

func readCursor(reader *wire.Reader) Cursor {
	return Cursor{PoolID: reader.ReadUint64(), BatchIndex: reader.ReadUint32()}
}

// CallRequest is the payload of KindCall.
type CallRequest struct {
	Header header.Header
	Cursor Cursor
}

// Encode returns the wire form.
func (r CallRequest) Encode() []byte {
	return r.Cursor.appendTo(r.Header.Append([]byte{protocolVersion}))
}

// DecodeCallRequest parses a KindCall payload. It does not verify the header.
func DecodeCallRequest(payload []byte) (CallRequest, error) {
	reader := newMessageReader(payload)
	request := CallRequest{Header: header.Read(reader), Cursor: readCursor(reader)}
	return request, finishMessage(reader, "recovery call")
}

// CallStatus is a relay's state of one call.
type CallStatus uint8

const (
	// CallBusy means that the relay has no capacity for the call now.
	CallBusy CallStatus = iota
	// CallChecking means that the relay is trying to get the block from servers.
	CallChecking
	// CallOpen means that the relay asks light nodes and releases their cells.
	CallOpen
	// CallClosed means that the relay has the block or its fraud proof.
	CallClosed
	// CallGathering is CallOpen while the relay has cells, but waits for more before its first release.
	CallGathering
)

// CallReply is the reply to KindCall.
type CallReply struct {
	Status CallStatus
	// Next is the cursor for the following request.
	Next Cursor
	// Cells holds encoded proven cells in row-major order, or nothing if no new batch exists.
	Cells []byte
}

// Encode returns the wire form.
func (r CallReply) Encode() []byte {
	return append(r.Next.appendTo([]byte{protocolVersion, byte(r.Status)}), r.Cells...)
}

// DecodeCallReply parses a reply to KindCall. Cells aliases payload and is unverified.
func DecodeCallReply(payload []byte) (CallReply, error) {
	reader := newMessageReader(payload)
	reply := CallReply{Status: CallStatus(reader.ReadUint8()), Next: readCursor(reader), Cells: reader.ReadRemaining()}
	if reply.Status > CallGathering {
		reader.Fail(fmt.Errorf("unknown call status %d", reply.Status))
	}
	return reply, finishMessage(reader, "recovery call reply")
}

// Scatter is the payload of KindScatter.
type Scatter struct {
	HeaderHash header.Hash
	// Cells holds encoded proven cells in row-major order. It may be empty.
	Cells []byte
}

// Encode returns the wire form.
func (s Scatter) Encode() []byte {
	return slices.Concat([]byte{protocolVersion}, s.HeaderHash[:], s.Cells)
}

// DecodeScatter parses a KindScatter payload. Cells aliases payload and is unverified.
func DecodeScatter(payload []byte) (Scatter, error) {
	reader := newMessageReader(payload)
	message := Scatter{HeaderHash: reader.ReadHash(), Cells: reader.ReadRemaining()}
	return message, finishMessage(reader, "scattered cells")
}

// report is the payload of KindReport. It is an unverifiable hint.
type report struct {
	hash      header.Hash
	isRebuilt bool
	cellCount uint32
}

func (r report) encode() []byte {
	payload := append([]byte{protocolVersion}, r.hash[:]...)
	return binary.BigEndian.AppendUint32(wire.AppendBool(payload, r.isRebuilt), r.cellCount)
}

func decodeReport(payload []byte) (report, error) {
	reader := newMessageReader(payload)
	message := report{hash: reader.ReadHash(), isRebuilt: reader.ReadBool(), cellCount: reader.ReadUint32()}
	return message, finishMessage(reader, "recovery report")
}

func newMessageReader(payload []byte) *wire.Reader {
	reader := wire.NewReader(payload)
	reader.ExpectVersion(protocolVersion)
	return reader
}

func finishMessage(reader *wire.Reader, messageName string) error {
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("decode %s: %w", messageName, err)
	}
	return nil
}
