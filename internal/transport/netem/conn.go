package netem

import (
	"errors"
	"io"
	"net"
	"os"
	"time"

	"github.com/baltra/dasnet/internal/base/bufferpool"
)

const (
	// lingerTimeout bounds how long a closed connection keeps undelivered data.
	lingerTimeout = time.Minute
	// idleReadSize is the receive pump's buffer while no data is arriving.
	idleReadSize = 1 << 10
)

// emulatedConn passes calls straight to the socket while no rule applies.
// Otherwise a direction's data goes through its delayQueue and a pump goroutine.
// It supports one reader and one writer at a time.
type emulatedConn struct {
	net.Conn
	send, receive delayQueue
	// lingerDeadline is set by Close, under send.mutex.
	lingerDeadline time.Time
	// writingDirectly is true during a write that bypasses send, under send.mutex.
	writingDirectly bool
}

func (e *Emulator) wrapConn(conn net.Conn, target string) net.Conn {
	return &emulatedConn{
		Conn:    conn,
		send:    delayQueue{emulator: e, target: target, nodeTransmitter: &e.uplink, isSend: true},
		receive: delayQueue{emulator: e, target: target, nodeTransmitter: &e.downlink},
	}
}

// NetConn returns the wrapped connection, for socket options.
func (c *emulatedConn) NetConn() net.Conn { return c.Conn }

func (c *emulatedConn) Write(data []byte) (written int, err error) {
	q := &c.send
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.err == nil && q.isIdle() && !q.isImpaired() {
		c.writingDirectly = true
		q.mutex.Unlock()
		written, err = c.Conn.Write(data)
		q.mutex.Lock()
		c.writingDirectly = false
		return written, err
	}
	for written < len(data) {
		if err := q.checkCall(); err != nil {
			return written, err
		}
		if q.isFull() {
			q.waitForChange(q.emulator.rules.Load(), q.deadline)
			continue
		}
		end := min(written+maxSegmentSize, len(data))
		c.enqueueSend(data[written:end], nil)
		written = end
	}
	return written, nil
}

// enqueueSend requires send.mutex.
func (c *emulatedConn) enqueueSend(data []byte, err error) {
	c.send.push(data, err)
	c.send.startPump(c.pumpSend, c.Conn.SetWriteDeadline)
}

// startPump runs pump with the mutex held, unless it is already running. The
// socket has no deadline meanwhile, because the queue enforces it.
func (q *delayQueue) startPump(pump func(), setSocketDeadline func(time.Time) error) {
	if q.pumping {
		return
	}
	q.pumping = true
	_ = setSocketDeadline(time.Time{})
	go func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		pump()
		q.pumping = false
		_ = setSocketDeadline(q.deadline)
		q.broadcastChange()
	}()
}

// pumpSend writes arrived segments to the socket until the queue is empty.
func (c *emulatedConn) pumpSend() {
	q := &c.send
	for len(q.segments) > 0 {
		rules := q.emulator.rules.Load()
		arrived, retryAt := q.scheduleSegments(rules)
		first := q.segments[0]
		switch {
		case !c.lingerDeadline.IsZero() && !time.Now().Before(c.lingerDeadline):
			first.err = net.ErrClosed
		case !arrived:
			q.waitForChange(rules, getEarlierDeadline(retryAt, c.lingerDeadline))
			continue
		case first.err == nil:
			q.mutex.Unlock()
			_, first.err = c.Conn.Write(first.data)
			q.mutex.Lock()
		}
		if first.err != nil {
			c.stopSending(first.err)
			return
		}
		q.removeFirstSegment()
	}
}

// stopSending discards the send queue after err. It requires send.mutex.
func (c *emulatedConn) stopSending(err error) {
	c.send.segments, c.send.scheduledCount = nil, 0
	if c.lingerDeadline.IsZero() {
		c.send.err = err
	} else {
		_ = c.Conn.Close()
	}
}

func (c *emulatedConn) Read(data []byte) (int, error) {
	q := &c.receive
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for {
		if q.err == nil && q.isIdle() {
			q.mutex.Unlock()
			count, err := c.Conn.Read(data)
			q.mutex.Lock()
			// The rules are checked after the read, which may have waited for long.
			if q.err == nil && (!q.isImpaired() || errors.Is(err, os.ErrDeadlineExceeded)) {
				return count, err
			}
			if q.err == nil {
				q.push(data[:count], err)
				q.startPump(c.pumpReceive, c.Conn.SetReadDeadline)
			}
		}
		if err := q.checkCall(); err != nil {
			return 0, err
		}
		rules := q.emulator.rules.Load()
		if arrived, retryAt := q.scheduleSegments(rules); !arrived {
			q.waitForChange(rules, getEarlierDeadline(retryAt, q.deadline))
			continue
		}
		return q.readFirstSegment(data)
	}
}

func (q *delayQueue) readFirstSegment(data []byte) (int, error) {
	first := &q.segments[0]
	if first.err != nil {
		return 0, first.err
	}
	count := copy(data, first.data)
	if first.data = first.data[count:]; len(first.data) == 0 {
		q.removeFirstSegment()
	}
	return count, nil
}

// pumpReceive reads ahead of the application while a rule applies, so that
// delays count from the real arrival and overlap.
func (c *emulatedConn) pumpReceive() {
	q, readSize := &c.receive, idleReadSize
	for q.err == nil && q.isImpaired() {
		if q.isFull() {
			q.waitForChange(q.emulator.rules.Load(), time.Time{})
			continue
		}
		buffer := bufferpool.Get(readSize)
		q.mutex.Unlock()
		count, err := c.Conn.Read(buffer.Bytes)
		q.mutex.Lock()
		q.push(buffer.Bytes[:count], err)
		if readSize = idleReadSize; count == len(buffer.Bytes) {
			readSize = maxSegmentSize
		}
		buffer.Release()
		if err != nil {
			return
		}
	}
}

// Close returns at once. As with a kernel socket, data already written and the
// end of the stream are still delivered under the rules, for up to
// lingerTimeout.
func (c *emulatedConn) Close() error {
	c.receive.mutex.Lock()
	c.receive.failCalls()
	_ = c.Conn.SetReadDeadline(time.Now())
	c.receive.mutex.Unlock()

	q := &c.send
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !c.lingerDeadline.IsZero() {
		return net.ErrClosed
	}
	c.lingerDeadline = time.Now().Add(lingerTimeout)
	mustLinger := q.err == nil && !c.writingDirectly && (!q.isIdle() || q.isImpaired())
	q.failCalls()
	if !mustLinger {
		return c.Conn.Close()
	}
	c.enqueueSend(nil, io.EOF)
	return c.Conn.SetWriteDeadline(c.lingerDeadline)
}

func (c *emulatedConn) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

func (c *emulatedConn) SetReadDeadline(deadline time.Time) error {
	return c.receive.setDeadline(deadline, c.Conn.SetReadDeadline)
}

func (c *emulatedConn) SetWriteDeadline(deadline time.Time) error {
	return c.send.setDeadline(deadline, c.Conn.SetWriteDeadline)
}

func (q *delayQueue) setDeadline(deadline time.Time, setSocketDeadline func(time.Time) error) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.deadline = deadline
	q.broadcastChange()
	if q.pumping || q.err != nil {
		return q.err
	}
	err := setSocketDeadline(deadline)
	if len(q.segments) > 0 {
		// Queued data stays readable even if the socket has failed.
		return nil
	}
	return err
}
