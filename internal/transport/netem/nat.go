package netem

import (
	"errors"
	"net"
	"os"
	"sync"
	"time"
)

// orphanTimeout is how long the socket of a dropped flow outlives Close, so that its peer must notice the loss itself.
const orphanTimeout = 5 * time.Minute

// WrapDialWithNAT returns a DialFunc whose connections pass through a NAT that forgets a flow after
// idleTimeout without data. It then silently drops the flow's data and its end, in both directions.
func WrapDialWithNAT(dial DialFunc, idleTimeout time.Duration) DialFunc {
	return wrapDial(dial, func(conn net.Conn, _ string) net.Conn {
		return &natConn{Conn: conn, idleTimeout: idleTimeout, lastDataAt: time.Now(), closed: make(chan struct{})}
	})
}

// natConn takes the return of Read as the arrival of data, so its owner must keep reading.
type natConn struct {
	net.Conn
	idleTimeout time.Duration
	closeOnce   sync.Once
	closed      chan struct{}

	mutex      sync.Mutex
	lastDataAt time.Time
}

// forwardPacket reports whether the flow still exists, and refreshes it if so.
func (c *natConn) forwardPacket() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.lastDataAt) >= c.idleTimeout {
		return false
	}
	c.lastDataAt = time.Now()
	return true
}

func (c *natConn) isClosed() bool {
	select {
	case <-c.closed:
		return true
	default:
		return false
	}
}

func (c *natConn) Write(data []byte) (int, error) {
	switch {
	case c.isClosed():
		return 0, net.ErrClosed
	case c.forwardPacket():
		return c.Conn.Write(data)
	}
	return len(data), nil
}

func (c *natConn) Read(data []byte) (int, error) {
	for {
		count, err := c.Conn.Read(data)
		switch {
		case c.isClosed():
			return 0, net.ErrClosed
		case errors.Is(err, os.ErrDeadlineExceeded) || c.forwardPacket():
			return count, err
		case err != nil:
			_ = c.Conn.Close() // The peer has closed its end, so the descriptor has no further use.
			<-c.closed
		}
	}
}

func (c *natConn) Close() error {
	err := net.ErrClosed
	c.closeOnce.Do(func() {
		close(c.closed)
		if c.forwardPacket() {
			err = c.Conn.Close()
			return
		}
		err = nil
		_ = c.SetReadDeadline(time.Now()) // It fails only if Read has closed the socket.
		time.AfterFunc(orphanTimeout, func() { _ = c.Conn.Close() })
	})
	return err
}
