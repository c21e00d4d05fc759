package transport

import (
	"encoding/binary"
	"fmt"

	"github.com/baltra/dasnet/internal/base/wire"
)

type frameType uint8

const (
	// frameContinuation resumes the incomplete frame of the same priority.
	frameContinuation frameType = iota
	frameMessage
	frameRequest
	frameCancel
	frameReply
	frameError
	frameBusy
	// frameCredit returns the cost of handled low-priority messages to their sender.
	frameCredit
	// frameDeferredRequest is a request whose reply may wait for the link's next write.
	frameDeferredRequest
)

const frameHeaderSize = 10

// frameHeader precedes each fragment of a frame. The fragment extends to the
// end of the frame or of the record, whichever is first. A continuation has
// only frameType and priority.
type frameHeader struct {
	frameType frameType
	priority  Priority
	kind      Kind
	requestID uint32
	size      int
	// rank orders the sender's queue, and is not sent. See Mesh.SetRankFunc.
	rank uint64
}

func (h frameHeader) appendTo(dst []byte) []byte {
	dst = append(dst, byte(h.frameType)<<1|byte(h.priority))
	if h.frameType == frameContinuation {
		return dst
	}
	dst = append(dst, byte(h.kind))
	dst = binary.BigEndian.AppendUint32(dst, h.requestID)
	return binary.BigEndian.AppendUint32(dst, uint32(h.size))
}

func readFrameHeader(reader *wire.Reader) (frameHeader, error) {
	tag := reader.ReadUint8()
	header := frameHeader{frameType: frameType(tag >> 1), priority: Priority(tag & 1)}
	if header.frameType > frameDeferredRequest {
		return header, fmt.Errorf("unknown frame type %d", header.frameType)
	}
	if header.frameType != frameContinuation {
		header.kind = Kind(reader.ReadUint8())
		header.requestID = reader.ReadUint32()
		size := reader.ReadUint32()
		if size > MaxFrameSize {
			return header, fmt.Errorf("frame of %d bytes exceeds the limit of %d", size, MaxFrameSize)
		}
		header.size = int(size)
	}
	return header, reader.Err()
}

func (h frameHeader) isBulkMessage() bool {
	return h.frameType == frameMessage && h.priority == PriorityLow
}

// getCost returns the bytes that the frame counts toward a queue's limit and a link's window.
func (h frameHeader) getCost() int64 { return int64(h.size + queuedFrameOverhead) }

func (h frameHeader) checkSize(maxSize int) error {
	if h.size > maxSize {
		return fmt.Errorf("payload of %d bytes exceeds the limit of %d for kind %d", h.size, maxSize, h.kind)
	}
	return nil
}
