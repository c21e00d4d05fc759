// Package relayproto defines the frames that relays exchange over server links,
// whose handshake holds the version. docs/formats/circuits.md is the specification.
//
// The sender of a request chooses its circuit ID, which is meaningful on that link only.
// Byte slices in decoded frames alias the input.
package relayproto

import (
	"encoding/binary"
	"fmt"
	"iter"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/square"
)

// Values of transport.Kind, named after the role that receives them.
const (
	KindMiddleRequests     = iota + 80 // Requests from an entry.
	KindExitRequests                   // Requests from a middle.
	KindMiddleStatuses                 // Refusals from an exit.
	KindEntryStatuses                  // Statuses from a middle.
	KindMiddleReplies                  // Replies from an exit.
	KindEntryReplies                   // Replies from a middle.
	KindMiddleUploads                  // Uploads from an entry.
	KindExitUploads                    // Uploads from a middle.
	KindHeartbeat                      // A Heartbeat.
	KindMiddlePreparations             // Preparations from an entry.
	KindExitKeys                       // Their second keys, from a middle.
	KindMiddleCloses                   // IDs of closed circuits, from an entry.
	KindExitCloses                     // IDs of closed circuits, from a middle.
)

const (
	// MaxBatchLength bounds the requests, statuses or uploads of one frame.
	MaxBatchLength = 1024
	// MaxLinkCircuitCount bounds the circuits that one relay opens at another.
	MaxLinkCircuitCount = 16384
	// MaxReplySize bounds one reply on any hop.
	MaxReplySize = onion.ShardsPerClass*square.MaxSampleSize + onion.ExitReplyOverhead + onion.MiddleReplyOverhead
	// MaxBatchFrameSize bounds a frame of requests or statuses.
	MaxBatchFrameSize = 4 + MaxBatchLength*(circuitIDSize+onion.HeightRangeSize+onion.MiddleLayerSize)
	// MaxRepliesFrameSize bounds a frame of replies.
	MaxRepliesFrameSize = 64 + MaxLinkCircuitCount*(circuitIDSize+MaxReplySize)

	circuitIDSize = 8
)

// Request opens a circuit at the next hop. Circuit IDs increase along a link.
type Request struct {
	CircuitID uint64
	Heights   onion.HeightRange
	// Layer is an onion.MiddleLayer or an onion.ExitLayer.
	Layer []byte
}

// EncodeRequests encodes one batch. Its batch ID is the circuit ID of its first request.
func EncodeRequests(requests []Request) []byte {
	return wire.AppendList(nil, requests, func(request Request, dst []byte) []byte {
		return append(request.Heights.Append(binary.BigEndian.AppendUint64(dst, request.CircuitID)), request.Layer...)
	})
}

// DecodeRequests decodes a batch whose layers have layerSize bytes.
func DecodeRequests(data []byte, layerSize int) ([]Request, error) {
	return decodeBatch(data, circuitIDSize+onion.HeightRangeSize+layerSize, func(reader *wire.Reader) Request {
		return Request{CircuitID: reader.ReadUint64(), Heights: onion.ReadHeightRange(reader), Layer: reader.ReadBytes(layerSize)}
	})
}

// Status reports the state of a circuit. An exit sends only refusals; each names a batch ID and covers that batch.
type Status struct {
	CircuitID uint64
	State     lightproto.CircuitState
}

// EncodeStatuses encodes one batch.
func EncodeStatuses(statuses []Status) []byte {
	return wire.AppendList(nil, statuses, func(status Status, dst []byte) []byte {
		return append(binary.BigEndian.AppendUint64(dst, status.CircuitID), byte(status.State))
	})
}

// DecodeStatuses decodes one batch.
func DecodeStatuses(data []byte) ([]Status, error) {
	return decodeBatch(data, circuitIDSize+1, func(reader *wire.Reader) Status {
		return Status{CircuitID: reader.ReadUint64(), State: lightproto.ReadCircuitState(reader)}
	})
}

// EncodeCloses encodes one batch of circuit IDs.
func EncodeCloses(circuitIDs []uint64) []byte {
	return wire.AppendList(nil, circuitIDs, func(circuitID uint64, dst []byte) []byte {
		return binary.BigEndian.AppendUint64(dst, circuitID)
	})
}

// DecodeCloses decodes one batch.
func DecodeCloses(data []byte) ([]uint64, error) {
	return decodeBatch(data, circuitIDSize, (*wire.Reader).ReadUint64)
}

func decodeBatch[T any](data []byte, minElementSize int, readElement func(*wire.Reader) T) ([]T, error) {
	reader := wire.NewReader(data)
	elements := wire.ReadList(reader, minElementSize, readElement)
	if len(elements) == 0 || len(elements) > MaxBatchLength {
		reader.Fail(fmt.Errorf("batch length %d out of range [1, %d]", len(elements), MaxBatchLength))
	}
	return elements, reader.Finish()
}

// Replies carries encrypted samples of one block, in ascending order of circuit ID.
type Replies struct {
	HeaderHash header.Hash
	Height     uint64
	// An exit's frame answers every circuit of the request batches FirstBatchID
	// to LastBatchID that covers Height. FirstBatchID is 0 in the push that
	// follows the verification of a block. A middle's frame and its earlier ones answer
	// every circuit with an ID of at most LastBatchID that covers Height; its FirstBatchID is 0.
	FirstBatchID, LastBatchID uint64
	ReplySize                 int
	// Entries is a sequence of 8-byte circuit IDs, each followed by ReplySize bytes.
	Entries []byte
}

// GetCapacity returns the size of replyCount entries.
func (r *Replies) GetCapacity(replyCount int) int { return replyCount * (circuitIDSize + r.ReplySize) }

// Len returns the number of entries.
func (r *Replies) Len() int { return len(r.Entries) / (circuitIDSize + r.ReplySize) }

// StartEntry returns Entries followed by circuitID. The caller appends the reply and assigns the result to Entries.
func (r *Replies) StartEntry(circuitID uint64) []byte {
	return binary.BigEndian.AppendUint64(r.Entries, circuitID)
}

// GetEntry returns the circuit ID and the reply at index, which is below Len.
func (r *Replies) GetEntry(index int) (circuitID uint64, reply []byte) {
	entry := r.Entries[r.GetCapacity(index):r.GetCapacity(index+1)]
	return binary.BigEndian.Uint64(entry), entry[circuitIDSize:]
}

// All iterates over circuit IDs and their replies.
func (r *Replies) All() iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		for index := range r.Len() {
			if !yield(r.GetEntry(index)) {
				return
			}
		}
	}
}

// Encode returns the parts of the frame, without copying Entries.
func (r *Replies) Encode() [][]byte {
	prefix := append(make([]byte, 0, 64), r.HeaderHash[:]...)
	for _, field := range []uint64{r.Height, r.FirstBatchID, r.LastBatchID} {
		prefix = binary.BigEndian.AppendUint64(prefix, field)
	}
	return [][]byte{binary.BigEndian.AppendUint16(prefix, uint16(r.ReplySize)), r.Entries}
}

// ReadRepliesHeight returns the Height in the first part of Replies.Encode, or 0 if that is too short.
func ReadRepliesHeight(firstPart []byte) uint64 {
	reader := wire.NewReader(firstPart)
	reader.ReadHash()
	return reader.ReadUint64()
}

// DecodeReplies decodes one frame.
func DecodeReplies(data []byte) (*Replies, error) {
	reader := wire.NewReader(data)
	replies := &Replies{
		HeaderHash: reader.ReadHash(), Height: reader.ReadUint64(),
		FirstBatchID: reader.ReadUint64(), LastBatchID: reader.ReadUint64(),
		ReplySize: int(reader.ReadUint16()), Entries: reader.ReadRemaining(),
	}
	if replies.ReplySize > MaxReplySize || len(replies.Entries)%(circuitIDSize+replies.ReplySize) != 0 {
		reader.Fail(fmt.Errorf("replySize %d exceeds %d or does not divide %d bytes of entries", replies.ReplySize, MaxReplySize, len(replies.Entries)))
	}
	return replies, reader.Finish()
}
