package light

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/transport/lightlink"
)

// maxQueuedMessageCount is the backlog at which an entry that does not read is disconnected.
const maxQueuedMessageCount = 64

// link is the connection to one relay.
type link struct {
	relayIndex int
	cancel     context.CancelFunc
	goroutines *sync.WaitGroup

	mutex    sync.Mutex
	conn     lightlink.Conn // nil until the handshake ends.
	outgoing [][]byte       // Includes the message being written.
}

func (n *Node) startLink(relayIndex int) *link {
	ctx, cancel := context.WithCancel(context.Background())
	l := &link{relayIndex: relayIndex, cancel: cancel, goroutines: &n.goroutines}
	n.goroutines.Go(func() {
		conn, err := n.dialer.Dial(ctx, relayIndex)
		if err != nil {
			n.endLink(l, err)
			return
		}
		context.AfterFunc(ctx, func() { _ = conn.Close() })
		conn.SetReadLimit(lightlink.MaxStandbySize)
		l.setConn(conn)
		n.startRead(l, conn)
	})
	return l
}

// startRead awaits each message on a new goroutine, because a dial or a step grows the stack, which an idle connection would keep.
func (n *Node) startRead(l *link, conn lightlink.Conn) {
	n.goroutines.Go(func() {
		data, err := conn.Read()
		if err != nil {
			n.endLink(l, err)
			return
		}
		n.runStep(l, func(now time.Time) { n.sampler.HandleData(now, l.relayIndex, data) })
		n.startRead(l, conn)
	})
}

func (n *Node) endLink(l *link, err error) {
	n.config.Logger.Debug("connection ended", "relay", l.relayIndex, "error", err)
	l.cancel()
	n.runStep(l, func(now time.Time) {
		n.sampler.HandleDisconnect(now, l.relayIndex)
		n.recordLinkFailure(now, err)
	})
}

// send never blocks. The writing goroutine exists only while messages are queued, which saves its stack.
func (l *link) send(data []byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.outgoing) > maxQueuedMessageCount {
		l.cancel()
	} else if l.outgoing = append(l.outgoing, data); len(l.outgoing) == 1 && l.conn != nil {
		l.goroutines.Go(l.writeMessages)
	}
}

func (l *link) setConn(conn lightlink.Conn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.conn = conn; len(l.outgoing) > 0 {
		l.goroutines.Go(l.writeMessages)
	}
}

func (l *link) writeMessages() {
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
			l.cancel()
			return
		}
		l.outgoing = slices.Delete(l.outgoing, 0, 1)
	}
}
