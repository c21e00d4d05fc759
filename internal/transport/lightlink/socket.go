//go:build !js

package lightlink

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
)

const (
	platformCipher = cipherAESGCM

	// readBufferSize is the size of the only buffer that an idle connection holds. A frame that
	// fits takes one system call, and the rest of a longer frame bypasses the buffer.
	readBufferSize = 256
	// initialReadSize bounds what a frame header alone can reserve. It holds one block's samples.
	initialReadSize = 32 << 10
)

// messageParser is a wsutil.Reader whose callback is bound once, so that a message allocates no closure.
type messageParser struct {
	wsutil.Reader
	socket           *nativeSocket
	handleExtraFrame wsutil.FrameHandlerFunc
}

// messageParsers lends a parser to each connection that is receiving a message.
var messageParsers = sync.Pool{New: func() any {
	parser := new(messageParser)
	parser.handleExtraFrame = func(header ws.Header, payload io.Reader) error {
		return parser.socket.handleExtraFrame(header, payload)
	}
	return parser
}}

// nativeSocket implements socket with gobwas/ws, which keeps no state between messages.
type nativeSocket struct {
	stream stream
	input  *bufio.Reader
	// side is ws.StateClientSide or ws.StateServerSide.
	side   ws.State
	frames frameQuota
	// countDrop is nil at a light node.
	countDrop func(reason string)
}

func (s *nativeSocket) waitForData() error {
	if _, err := s.input.Peek(1); err != nil {
		return s.countFailure(err)
	}
	return nil
}

func (s *nativeSocket) readMessage(buffer *messageBuffer, maxSize int) error {
	for {
		// An idle connection blocks here, and holds no parser.
		if err := s.waitForData(); err != nil {
			return err
		}
		isControl, err := s.readFrames(buffer, maxSize)
		if err != nil {
			return s.countFailure(err)
		}
		if !isControl {
			s.stream.recordMessage()
			return nil
		}
	}
}

// countFailure reports the failures of a read that this end causes, and returns err without addresses.
func (s *nativeSocket) countFailure(err error) error {
	switch {
	case s.countDrop == nil:
	case errors.As(err, new(ws.ProtocolError)):
		s.countDrop("client_protocol_error")
	case errors.Is(err, errIdle):
		s.countDrop("client_idle")
	case errors.Is(err, errFrameQuota):
		s.countDrop("client_frame_quota")
	}
	return removeAddresses(err)
}

// readFrames either handles one control frame or appends one message to buffer.
func (s *nativeSocket) readFrames(buffer *messageBuffer, maxSize int) (isControl bool, err error) {
	reader := messageParsers.Get().(*messageParser)
	reader.socket = s
	reader.Reader = wsutil.Reader{Source: s.input, State: s.side, OnIntermediate: reader.handleExtraFrame, OnContinuation: reader.handleExtraFrame}
	defer func() {
		reader.socket, reader.Reader = nil, wsutil.Reader{}
		messageParsers.Put(reader)
	}()
	header, err := reader.NextFrame()
	switch {
	case err != nil:
		return false, err
	case header.OpCode.IsControl():
		return true, s.handleExtraFrame(header, reader)
	case header.OpCode != ws.OpBinary:
		return false, fmt.Errorf("%w: opcode is %d, expected binary", errInvalidMessage, header.OpCode)
	case header.Length > int64(maxSize):
		return false, newOversizeError(maxSize)
	}
	buffer.reserve(int(min(header.Length, initialReadSize)))
	return false, appendPayload(buffer, reader, maxSize)
}

// handleExtraFrame takes each frame that does not start a message.
func (s *nativeSocket) handleExtraFrame(header ws.Header, payload io.Reader) error {
	if err := s.frames.chargeFrame(header); err != nil || !header.OpCode.IsControl() {
		return err
	}
	err := wsutil.ControlFrameHandler(&s.stream, s.side)(header, payload)
	if closed, ok := errors.AsType[wsutil.ClosedError](err); ok {
		return fmt.Errorf("WebSocket closed with code %d", closed.Code) // The peer's text must not reach a log.
	}
	return err
}

func appendPayload(buffer *messageBuffer, payload io.Reader, maxSize int) error {
	for limit := len(buffer.data) + maxSize; ; {
		buffer.reserve(1) // A full buffer doubles.
		count, err := payload.Read(buffer.data[len(buffer.data):cap(buffer.data)])
		buffer.data = buffer.data[:len(buffer.data)+count]
		switch {
		case len(buffer.data) > limit:
			return newOversizeError(maxSize)
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		}
	}
}

func (s *nativeSocket) writeMessage(buffer []byte) error {
	_, err := s.stream.Write(s.encodeFrame(buffer))
	if s.side.ServerSide() {
		delayAcknowledgements(s.stream.conn)
	}
	return removeAddresses(err)
}

// queueMessageAfter makes the next write begin with prefix and the frame of message. It must not overlap other calls.
func (s *nativeSocket) queueMessageAfter(prefix, message []byte) {
	s.stream.pending.Store(new(append(prefix, s.encodeFrame(slices.Concat(make([]byte, maxHeaderSize), message))...)))
}

// encodeFrame turns the message buffer[maxHeaderSize:] into a frame in place, and returns that suffix of buffer.
func (s *nativeSocket) encodeFrame(buffer []byte) []byte {
	frame := ws.NewBinaryFrame(buffer[maxHeaderSize:])
	if s.side.ClientSide() {
		frame = ws.MaskFrameInPlace(frame)
	}
	// The library encodes the header at the start of its zeroed buffer. It fails only on a shorter buffer.
	header, headerSize := buffer[:maxHeaderSize], ws.HeaderSize(frame.Header)
	clear(header)
	_ = ws.WriteHeaderBuffer(io.Discard, frame.Header, header)
	copy(header[maxHeaderSize-headerSize:], header[:headerSize])
	return buffer[maxHeaderSize-headerSize:]
}

func (s *nativeSocket) close() { s.stream.close() }
