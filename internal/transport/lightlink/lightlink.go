// Package lightlink is the connection between a light node and its entry relay:
// Noise NK inside a WebSocket. The relay is authenticated against the roster
// and the light node stays anonymous. docs/formats/light-link.md specifies it.
package lightlink

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/flynn/noise"

	"github.com/baltra/dasnet/internal/base/bufferpool"
	"github.com/baltra/dasnet/internal/crypto/noisecipher"
)

const (
	// MaxUplinkSize is the largest message from a light node, in bytes.
	MaxUplinkSize = 64 << 10
	// MaxDownlinkSize is the largest message from a relay, in bytes.
	MaxDownlinkSize = 2 << 20
	// MaxStandbySize is the largest message from a relay to which the light node has not subscribed.
	// It is below one full chunk, so the length of its first frame reveals a larger message.
	MaxStandbySize = chunkSize - 1

	handshakeTimeout = 10 * time.Second

	// chunkSize is the plaintext size of every chunk but a message's last, which
	// is shorter and may be empty.
	chunkSize = noisecipher.MaxPlaintextSize
	// chunkOverhead is the authentication tag and the ID of the session, which is the associated data.
	chunkOverhead = noisecipher.TagSize + 1
	// maxHeaderSize is the size of the longest WebSocket frame header.
	maxHeaderSize = 14
)

// DialFunc opens a connection, like net.Dialer.DialContext.
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// Conn is the session of one epoch, which may share its connection. It carries messages in order. One goroutine may read while another writes.
// Its errors never contain a socket address.
type Conn interface {
	// Read returns the next message, which is valid and writable until the next Read or
	// WaitForData. Its only timeout is HandlerOptions.IdleTimeout. A failure closes the connection.
	Read() ([]byte, error)
	// WaitForData blocks until Read has input, or returns at once in a browser. It fails like Read. Its call stack
	// is shorter, so the stack of a new goroutine stays at the minimum of 2 KiB while the connection is idle.
	WaitForData() error
	// SetReadLimit makes later calls of Read fail on a message of over size bytes, without reading
	// the frame that exceeds it. 0 restores the link's own limit. It is safe for concurrent use.
	SetReadLimit(size int)
	// Write sends message without retaining it. It fails if the peer accepts no
	// data for 10 s. A failure other than an oversized message closes the
	// connection.
	Write(message []byte) error
	// RemoteAddress returns a light node's host:port, which must never be
	// logged, or a relay's URL.
	RemoteAddress() string
	// Close unblocks Read and Write without waiting for the peer, or within 10 s if another
	// session remains. It is idempotent and safe for concurrent use.
	Close() error
}

// socket carries binary WebSocket messages.
type socket interface {
	waitForData() error
	// readMessage appends the next message to buffer. It fails if that exceeds
	// maxSize bytes.
	readMessage(buffer *messageBuffer, maxSize int) error
	// writeMessage sends buffer[maxHeaderSize:]. It may overwrite all of buffer.
	writeMessage(buffer []byte) error
	close()
}

// messageBuffer is a growable slice backed by the buffer pool.
type messageBuffer struct {
	data     []byte
	borrowed *bufferpool.Buffer
}

// reserve makes room for size more bytes.
func (b *messageBuffer) reserve(size int) {
	if cap(b.data)-len(b.data) < size {
		larger := bufferpool.Get(len(b.data) + size)
		b.data = append(larger.Bytes[:0], b.data...)
		b.borrowed.Release()
		b.borrowed = larger
	}
}

func (b *messageBuffer) release() {
	b.borrowed.Release()
	*b = messageBuffer{}
}

type encryptedConn struct {
	// countDrop is nil on a light node.
	countDrop func(reason string)

	socket                    socket
	remoteAddress             string
	sendCipher, receiveCipher *noise.CipherState
	maxReadSize, maxWriteSize int32
	readLimit                 atomic.Int32
	// received holds the message that is being read.
	received messageBuffer
}

// readMessage reads the next message into c.received, and returns the ID of its session.
func (c *encryptedConn) readMessage() (sessionID uint8, _ error) {
	for {
		offset := len(c.received.data)
		maxSize := min(int(cmp.Or(c.readLimit.Load(), c.maxReadSize))-offset, chunkSize) + chunkOverhead
		if err := c.socket.readMessage(&c.received, maxSize); err != nil {
			return 0, err
		}
		chunk := c.received.data[offset:]
		idOffset := max(len(chunk)-1, 0)
		plaintext, err := c.receiveCipher.Decrypt(chunk[:0], chunk[idOffset:], chunk[:idOffset])
		if err != nil {
			return 0, fmt.Errorf("%w: decrypt chunk of %d bytes: %w", errInvalidMessage, len(chunk), err)
		}
		if c.received.data = c.received.data[:offset+len(plaintext)]; len(plaintext) < chunkSize {
			return chunk[idOffset], nil
		}
	}
}

func (c *encryptedConn) writeMessage(sessionID uint8, message []byte) error {
	buffer := bufferpool.Get(maxHeaderSize + min(len(message), chunkSize) + chunkOverhead)
	defer buffer.Release()
	for offset := 0; offset <= len(message); offset += chunkSize {
		chunk := message[offset:min(offset+chunkSize, len(message))]
		frame := buffer.Bytes[:maxHeaderSize+len(chunk)+chunkOverhead]
		frame[len(frame)-1] = sessionID
		if _, err := c.sendCipher.Encrypt(frame[:maxHeaderSize], frame[len(frame)-1:], chunk); err != nil {
			return err
		}
		if err := c.socket.writeMessage(frame); err != nil {
			return err
		}
	}
	return nil
}

// errInvalidMessage marks the read errors that the peer caused by sending invalid data.
var errInvalidMessage = errors.New("invalid WebSocket message")

func newOversizeError(maxSize int) error {
	return fmt.Errorf("%w: its size exceeds the limit of %d bytes", errInvalidMessage, maxSize)
}
