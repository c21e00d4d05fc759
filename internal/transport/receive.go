package transport

import (
	"fmt"
	"time"

	"github.com/flynn/noise"

	"github.com/baltra/dasnet/internal/base/bufferpool"
	"github.com/baltra/dasnet/internal/base/wire"
)

// incomingFrame is the frame being received at one priority.
type incomingFrame struct {
	header frameHeader
	// remainingSize is the number of payload bytes yet to arrive; 0 between frames.
	remainingSize int
	// skipped frames are neither stored nor dispatched.
	skipped bool
	payload []byte
	// borrowed backs the payload of a message that spans records or has low priority.
	borrowed *bufferpool.Buffer
}

func (f *incomingFrame) reset() {
	f.borrowed.Release()
	*f = incomingFrame{}
}

func (f *incomingFrame) addFragment(fragment []byte) {
	f.remainingSize -= len(fragment)
	switch {
	case f.skipped:
	case f.payload != nil:
		f.payload = append(f.payload, fragment...)
	case f.header.frameType != frameMessage:
		// Requests and replies pass to another goroutine, which owns them.
		f.payload = append(make([]byte, 0, f.header.size), fragment...)
	case f.remainingSize == 0 && !f.header.isBulkMessage():
		f.payload = fragment
	default:
		f.borrowed = bufferpool.Get(f.header.size)
		f.payload = append(f.borrowed.Bytes[:0:f.header.size], fragment...)
	}
}

// readFrames is the link's reader goroutine.
func (l *link) readFrames() error {
	for priority := range l.incoming {
		defer l.incoming[priority].reset()
	}
	for {
		if err := l.conn.SetReadDeadline(time.Now().Add(readTimeout)); err != nil {
			return err
		}
		plaintext, err := l.readPlaintext(noise.MaxMsgLen)
		if err != nil {
			return err
		}
		l.endpoint.traffic.Received.AddTransfer(len(plaintext) + recordOverhead)
		if err := l.processRecord(plaintext); err != nil {
			return fmt.Errorf("%w: %w", errProtocol, err)
		}
	}
}

// processRecord consumes a record's fragments and dispatches complete frames.
func (l *link) processRecord(plaintext []byte) error {
	reader := wire.NewReader(plaintext)
	for reader.Len() > 0 {
		header, err := readFrameHeader(reader)
		if err != nil {
			return err
		}
		frame := &l.incoming[header.priority]
		if (header.frameType == frameContinuation) != (frame.remainingSize > 0) {
			return fmt.Errorf("frame type %d at priority %d with %d bytes of the previous frame outstanding",
				header.frameType, header.priority, frame.remainingSize)
		}
		if header.frameType != frameContinuation {
			admitted, err := l.admitFrame(header)
			if err != nil {
				return err
			}
			header.countMessage(&l.endpoint.traffic.Received)
			*frame = incomingFrame{header: header, remainingSize: header.size, skipped: !admitted}
		}
		fragment := reader.ReadBytes(min(frame.remainingSize, reader.Len()))
		frame.addFragment(fragment)
		if frame.header.frameType == frameReply {
			l.calls.reportProgress(frame.header.requestID, len(fragment))
		}
		if frame.remainingSize == 0 {
			if err := l.dispatchFrame(frame); err != nil {
				return err
			}
		}
	}
	return nil
}

// admitFrame decides from the header alone, before any allocation, whether to
// receive a frame, skip it (false) or close the link (an error).
func (l *link) admitFrame(header frameHeader) (bool, error) {
	switch header.frameType {
	case frameMessage:
		if l.isAnonymous() {
			return false, fmt.Errorf("message of kind %d from an anonymous reader", header.kind)
		}
		if header.isBulkMessage() {
			if err := l.chargeWindow(header); err != nil {
				return false, err
			}
		}
		route := l.endpoint.messageRoutes[header.kind].Load()
		if route == nil {
			l.endpoint.countDrop("unknown_kind")
			return false, nil
		}
		return true, header.checkSize(route.maxSize)
	case frameRequest, frameDeferredRequest:
		return l.admitRequest(header)
	case frameReply:
		return l.calls.admitReply(header), nil
	default:
		return true, header.checkSize(maxErrorSize)
	}
}

func (l *link) dispatchFrame(frame *incomingFrame) error {
	defer frame.reset()
	if frame.header.isBulkMessage() {
		l.enqueueBulkMessage(frame) // A skipped message needs its credit too.
		return nil
	}
	if frame.skipped {
		return nil
	}
	switch header := frame.header; header.frameType {
	case frameMessage:
		return l.handleMessage(frame)
	case frameCredit:
		return l.handleCredit(frame.payload)
	case frameRequest, frameDeferredRequest:
		return l.startRequest(header, frame.payload)
	case frameCancel:
		l.served.cancelRequest(header.requestID)
	case frameReply:
		l.calls.complete(header.requestID, callResult{reply: frame.payload})
	case frameError:
		l.calls.complete(header.requestID, callResult{err: decodeError(frame.payload)})
	case frameBusy:
		l.calls.complete(header.requestID, callResult{err: ErrBusy})
	}
	return nil
}

func (l *link) handleMessage(frame *incomingFrame) error {
	if frame.skipped {
		return nil
	}
	if err := l.endpoint.messageRoutes[frame.header.kind].Load().handler(l.peer, frame.payload); err != nil {
		return fmt.Errorf("message of kind %d: %w", frame.header.kind, err)
	}
	return nil
}
