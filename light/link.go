package light

import (
	"context"
	"time"

	"github.com/baltra/dasnet/internal/lightlink"
)

// maxQueuedMessageCount is the backlog at which an entry that does not read is disconnected.
const maxQueuedMessageCount = 64

// link is the connection to one entry relay.
type link struct {
	relayIndex int
	cancel     context.CancelFunc
	outgoing   chan []byte
}

func (n *Node) startLink(relayIndex int) *link {
	ctx, cancel := context.WithCancel(context.Background())
	l := &link{relayIndex: relayIndex, cancel: cancel, outgoing: make(chan []byte, maxQueuedMessageCount)}
	n.goroutines.Go(func() {
		err := n.readLink(ctx, l)
		n.config.Logger.Debug("connection ended", "entry", relayIndex, "error", err)
		cancel()
		n.runStep(l, func(now time.Time) { n.sampler.HandleDisconnect(now, relayIndex) })
	})
	return l
}

func (n *Node) readLink(ctx context.Context, l *link) error {
	conn, err := lightlink.Dial(ctx, n.config.Network, l.relayIndex, n.config.Dial)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	n.goroutines.Go(func() { l.writeMessages(ctx, conn) })
	for {
		data, err := conn.Read()
		if err != nil {
			return err
		}
		n.runStep(l, func(now time.Time) { n.sampler.HandleData(now, l.relayIndex, data) })
	}
}

func (l *link) send(data []byte) {
	select {
	case l.outgoing <- data:
	default:
		l.cancel()
	}
}

func (l *link) writeMessages(ctx context.Context, conn lightlink.Conn) {
	defer l.cancel()
	for {
		select {
		case data := <-l.outgoing:
			if conn.Write(data) != nil {
				return
			}
		case <-ctx.Done():
			return
		}
	}
}
