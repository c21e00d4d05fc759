//go:build !js

package lightlink

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"github.com/baltra/dasnet/internal/base/bufferpool"
)

const (
	platformCipher = cipherAESGCM

	// readBufferSize is the size of the only buffer that an idle connection holds. A frame that
	// fits takes one system call, and the rest of a longer frame bypasses the buffer.
	readBufferSize = 256
	// initialReadSize bounds what a frame header alone can reserve. It holds one block's samples.
	initialReadSize = 32 << 10
)

// messageReaders lends a parser to each connection that is receiving a message.
var messageReaders = sync.Pool{New: func() any { return new(wsutil.Reader) }}

// nativeSocket implements socket with gobwas/ws, which keeps no state between messages.
type nativeSocket struct {
	stream stream
	input  *bufio.Reader
	// side is ws.StateClientSide or ws.StateServerSide.
	side   ws.State
	frames frameQuota
	// Only a relay sets idle, which is the source of input, and countDrop.
	idle      idleReader
	countDrop func(reason string)
}

func (s *nativeSocket) readMessage(buffer *messageBuffer, maxSize int) error {
	for {
		// Blocking here rather than inside the parser lets the goroutine keep the minimum stack size.
		if _, err := s.input.Peek(1); err != nil {
			return s.countFailure(err)
		}
		isControl, err := s.readFrames(buffer, maxSize)
		if err != nil {
			return s.countFailure(err)
		}
		if !isControl {
			s.idle.recordMessage()
			return nil
		}
	}
}

// countFailure reports the failures of a read that this end causes, and returns err without addresses.
func (s *nativeSocket) countFailure(err error) error {
	switch {
	case s.countDrop == nil:
	case errors.Is(err, errIdle):
		s.countDrop("client_idle")
	case errors.Is(err, errFrameQuota):
		s.countDrop("client_frame_quota")
	}
	return removeAddresses(err)
}

// readFrames either handles one control frame or appends one message to buffer.
func (s *nativeSocket) readFrames(buffer *messageBuffer, maxSize int) (isControl bool, err error) {
	reader := messageReaders.Get().(*wsutil.Reader)
	*reader = wsutil.Reader{Source: s.input, State: s.side, OnIntermediate: s.handleExtraFrame}
	reader.OnContinuation = reader.OnIntermediate
	defer func() {
		*reader = wsutil.Reader{}
		messageReaders.Put(reader)
	}()
	header, err := reader.NextFrame()
	switch {
	case err != nil:
		return false, err
	case header.OpCode.IsControl():
		return true, s.handleExtraFrame(header, reader)
	case header.OpCode != ws.OpBinary:
		return false, fmt.Errorf("WebSocket message has opcode %d, expected binary", header.OpCode)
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

func (s *nativeSocket) writeMessage(message []byte) error { return s.writeMessageAfter(nil, message) }

// writeMessageAfter sends prefix and the frame of message in one write.
func (s *nativeSocket) writeMessageAfter(prefix, message []byte) error {
	frame := ws.NewBinaryFrame(message)
	if s.side.ClientSide() {
		frame = ws.MaskFrameInPlace(frame)
	}
	borrowed := bufferpool.Get(len(prefix) + ws.MaxHeaderSize + len(message))
	defer borrowed.Release()
	output := bytes.NewBuffer(append(borrowed.Bytes[:0], prefix...))
	if err := ws.WriteFrame(output, frame); err != nil {
		return err
	}
	_, err := s.stream.Write(output.Bytes())
	return removeAddresses(err)
}

func (s *nativeSocket) close() { s.stream.close() }
