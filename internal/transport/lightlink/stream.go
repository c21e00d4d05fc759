//go:build !js

package lightlink

import (
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/bufferpool"
)

const (
	writeTimeout = 10 * time.Second
	// framingAllowance covers the WebSocket and TLS headers of one message.
	framingAllowance = 512
)

// coalescingConn is the stream below a WebSocket. It merges the writes of one
// message into one system call, applies writeTimeout, and removes socket
// addresses from errors.
type coalescingConn struct {
	net.Conn

	// mutex is needed because the reading goroutine writes pong frames.
	mutex sync.Mutex
	// borrowed backs batch between beginBatch and flushBatch, and is otherwise nil.
	borrowed *bufferpool.Buffer
	batch    []byte
}

func (c *coalescingConn) beginBatch(payloadSize int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.borrowed == nil {
		c.borrowed = bufferpool.Get(payloadSize + framingAllowance)
		c.batch = c.borrowed.Bytes[:0]
	}
}

func (c *coalescingConn) flushBatch() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, err := c.writeWithTimeout(c.batch)
	c.borrowed.Release()
	c.borrowed, c.batch = nil, nil
	return err
}

func (c *coalescingConn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.borrowed == nil {
		return c.writeWithTimeout(data)
	}
	c.batch = append(c.batch, data...)
	return len(data), nil
}

func (c *coalescingConn) writeWithTimeout(data []byte) (int, error) {
	if err := c.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
		return 0, removeAddresses(err)
	}
	count, err := c.Conn.Write(data)
	return count, removeAddresses(err)
}

func (c *coalescingConn) Read(data []byte) (int, error) {
	count, err := c.Conn.Read(data)
	return count, removeAddresses(err)
}

// Close omits the TLS closure alert, whose write can block.
func (c *coalescingConn) Close() error {
	if tlsConn, ok := c.Conn.(*tls.Conn); ok {
		return removeAddresses(tlsConn.NetConn().Close())
	}
	return removeAddresses(c.Conn.Close())
}

func removeAddresses(err error) error {
	if operationError, ok := errors.AsType[*net.OpError](err); ok {
		return removeAddresses(operationError.Err)
	}
	return err
}
