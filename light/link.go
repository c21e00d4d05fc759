package light

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/sampler/follower"
	"github.com/baltra/dasnet/internal/transport/lightlink"
)

// maxQueuedMessageCount is the backlog at which an entry that does not read is disconnected.
const maxQueuedMessageCount = 64

// link is the session with one relay in one epoch.
type link struct {
	node  *Node
	relay follower.Relay

	mutex      sync.Mutex
	cancelDial context.CancelFunc // nil once the dial has ended.
	conn       lightlink.Conn     // nil until the handshake ends.
	isClosed   bool
	outgoing   [][]byte // Includes the message being written.
}

func (n *Node) startLink(relay follower.Relay, isStandby bool) *link {
	ctx, cancel := context.WithCancel(context.Background())
	l := &link{node: n, relay: relay, cancelDial: cancel}
	dialer := n.getDialer(relay.Epoch)
	dial := dialer.Dial
	if isStandby {
		dial = dialer.DialStandby
	}
	shared := n.findSharedConn(relay)
	n.goroutines.Go(func() {
		defer cancel()
		var conn lightlink.Conn
		var err error
		if shared != nil {
			conn, err = dialer.OpenSession(ctx, shared)
		}
		// Only the answer to a hello says why a relay refuses an epoch.
		if conn == nil && !errors.Is(err, context.DeadlineExceeded) {
			conn, err = dial(ctx, relay.Index)
		}
		if err != nil {
			l.reportFailure(err)
			return
		}
		conn.SetReadLimit(lightlink.MaxStandbySize)
		if !l.setConn(conn) {
			_ = conn.Close()
		}
	})
	return l
}

// setConn starts reading and writing conn. It returns false if the link is closed.
func (l *link) setConn(conn lightlink.Conn) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed {
		return false
	}
	l.conn, l.cancelDial = conn, nil
	l.node.goroutines.Go(l.awaitMessage)
	if len(l.outgoing) > 0 {
		l.node.goroutines.Go(l.writeMessages)
	}
	return true
}

// getOpenConn returns nil unless the link is open.
func (l *link) getOpenConn() lightlink.Conn {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed {
		return nil
	}
	return l.conn
}

// awaitMessage leaves the next message to a new goroutine, because a step grows the stack, which an idle connection would keep.
func (l *link) awaitMessage() {
	err := l.conn.WaitForData()
	growStack(false)
	if err == nil {
		err = l.handleMessage()
	}
	if err != nil {
		l.reportFailure(err)
		return
	}
	l.node.goroutines.Go(l.awaitMessage)
}

func (l *link) handleMessage() error {
	data, err := l.conn.Read()
	if err == nil {
		l.node.runStep(l, func(now time.Time) { l.node.follower.HandleData(now, l.relay, data) })
	}
	return err
}

func (l *link) reportFailure(err error) {
	n := l.node
	n.config.Logger.Debug("connection ended", "epoch", l.relay.Epoch, "relay", l.relay.Index, "error", err)
	l.close()
	n.runStep(l, func(now time.Time) {
		n.follower.HandleDisconnect(now, l.relay)
		if busy, isBusy := errors.AsType[*lightlink.BusyError](err); isBusy {
			n.follower.HandleBusy(l.relay, busy.RetryDelay)
		}
		if mismatch, found := errors.AsType[*lightlink.MismatchError](err); found {
			n.offerLinks(now, l.relay, mismatch.RelayEpoch)
			n.follower.HandleMismatch(l.relay)
		}
		n.recordLinkFailure(now, l.relay, err)
	})
}

// close never blocks. It makes the dial or the read fail.
func (l *link) close() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.closeLocked()
}

func (l *link) closeLocked() {
	switch {
	case l.isClosed:
	case l.conn == nil:
		l.cancelDial()
	default:
		l.node.goroutines.Go(func() { _ = l.conn.Close() })
	}
	l.isClosed = true
}

// send never blocks. The writing goroutine exists only while messages are queued, which saves its stack.
func (l *link) send(data []byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.outgoing) > maxQueuedMessageCount {
		l.closeLocked()
	} else if l.outgoing = append(l.outgoing, data); len(l.outgoing) == 1 && l.conn != nil {
		l.node.goroutines.Go(l.writeMessages)
	}
}

func (l *link) writeMessages() {
	growStack(false)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for len(l.outgoing) > 0 {
		data := l.outgoing[0]
		l.mutex.Unlock()
		if lightproto.HasSubscribe(data) {
			l.conn.SetReadLimit(0) // Only an entry has large messages to send.
		}
		err := l.conn.Write(data)
		l.mutex.Lock()
		if err != nil {
			l.closeLocked()
			return
		}
		l.outgoing = slices.Delete(l.outgoing, 0, 1)
	}
}
