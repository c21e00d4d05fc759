package netem

import (
	"net"
	"sync/atomic"
)

// Counter totals the bytes that connections write and read. The zero value is
// ready to use.
type Counter struct {
	sent, received, writeCount atomic.Uint64
}

// SentBytes returns the total written.
func (c *Counter) SentBytes() uint64 { return c.sent.Load() }

// ReceivedBytes returns the total read.
func (c *Counter) ReceivedBytes() uint64 { return c.received.Load() }

// WriteCount returns the number of calls of Write.
func (c *Counter) WriteCount() uint64 { return c.writeCount.Load() }

// WrapDial returns a DialFunc whose connections add to c. A nil dial selects TCP.
func (c *Counter) WrapDial(dial DialFunc) DialFunc {
	return wrapDial(dial, func(conn net.Conn, _ string) net.Conn { return &countingConn{Conn: conn, counter: c} })
}

type countingConn struct {
	net.Conn
	counter *Counter
}

// NetConn returns the wrapped connection, for socket options.
func (c *countingConn) NetConn() net.Conn { return c.Conn }

func (c *countingConn) Read(data []byte) (int, error) {
	count, err := c.Conn.Read(data)
	c.counter.received.Add(uint64(count))
	return count, err
}

func (c *countingConn) Write(data []byte) (int, error) {
	count, err := c.Conn.Write(data)
	c.counter.sent.Add(uint64(count))
	c.counter.writeCount.Add(1)
	return count, err
}
