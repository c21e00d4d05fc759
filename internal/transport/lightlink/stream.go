//go:build !js

package lightlink

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

const writeTimeout = 10 * time.Second

// stream is the connection below a WebSocket.
type stream struct {
	conn net.Conn
	// writeMutex is needed because the reading goroutine writes pong frames.
	writeMutex sync.Mutex
	// pending, unless it is nil, holds frames that precede the next Write or Read.
	pending atomic.Pointer[[]byte]

	// The remaining fields belong to the reading goroutine.
	idleTimeout   time.Duration
	lastMessageAt time.Time
	// responseSize counts the bytes read while isUpgrading is set.
	isUpgrading  bool
	responseSize int32
}

// Read enforces maxResponseSize during a light node's upgrade, and idleTimeout.
func (s *stream) Read(buffer []byte) (int, error) {
	if err := s.flushPending(); err != nil {
		return 0, err
	}
	for {
		count, err := s.conn.Read(buffer)
		if s.isUpgrading {
			if s.responseSize += int32(count); s.responseSize > maxResponseSize {
				return 0, errResponseSize
			}
		}
		if count > 0 || s.idleTimeout == 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
			return count, err
		}
		if err := s.extendDeadline(); err != nil {
			return 0, err
		}
	}
}

func (s *stream) flushPending() (err error) {
	if s.pending.Load() != nil {
		_, err = s.Write(nil)
	}
	return err
}

// Write sends the pending frames and frames, which are whole ones, within writeTimeout.
func (s *stream) Write(frames []byte) (int, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if err := s.conn.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
		return 0, err
	}
	var prefix []byte
	if pending := s.pending.Swap(nil); pending != nil {
		prefix = *pending
		frames = append(prefix, frames...)
	}
	count, err := s.conn.Write(frames)
	_ = s.conn.SetWriteDeadline(time.Time{}) // An expiring deadline would wake an idle process.
	return max(count-len(prefix), 0), err
}

// close omits the closure alert of every TLS layer, because its write can block.
func (s *stream) close() { _ = removeTLS(s.conn).Close() }

// removeTLS returns the connection below all TLS layers of conn.
func removeTLS(conn net.Conn) net.Conn {
	for {
		tlsConn, isTLS := conn.(*tls.Conn)
		if !isTLS {
			return conn
		}
		conn = tlsConn.NetConn()
	}
}

func removeAddresses(err error) error {
	if operationError, ok := errors.AsType[*net.OpError](err); ok {
		return removeAddresses(operationError.Err)
	}
	return err
}
