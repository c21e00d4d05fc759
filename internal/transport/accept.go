package transport

import (
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/base/netsource"
)

const (
	// extraHandshakeCount is the number of concurrent inbound handshakes allowed
	// beyond one per roster member.
	extraHandshakeCount = 256
	// handshakesPerSecond limits inbound handshakes to a fraction of one core.
	handshakesPerSecond = 1000
	acceptRetryDelay    = 250 * time.Millisecond
)

// pendingHandshakes holds the unauthenticated connections, oldest first.
type pendingHandshakes struct {
	mutex sync.Mutex
	conns []pendingConn
}

type pendingConn struct {
	conn   net.Conn
	source netsource.Source
}

// add registers conn. Above limit it closes the oldest connection of the source
// that has the most, so silent connections cannot lock out members.
func (p *pendingHandshakes) add(conn net.Conn, limit int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.conns = append(p.conns, pendingConn{conn: conn, source: netsource.FromAddress(conn.RemoteAddr())})
	if len(p.conns) <= limit {
		return
	}
	counts := make(map[netsource.Source]int)
	for _, pending := range p.conns {
		counts[pending.source]++
	}
	evicted := slices.MaxFunc(p.conns, func(left, right pendingConn) int {
		return counts[left.source] - counts[right.source]
	})
	_ = evicted.conn.Close()
	p.removeLocked(evicted.conn)
}

func (p *pendingHandshakes) remove(conn net.Conn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.removeLocked(conn)
}

func (p *pendingHandshakes) removeLocked(conn net.Conn) {
	p.conns = slices.DeleteFunc(p.conns, func(pending pendingConn) bool { return pending.conn == conn })
}

func (p *Port) acceptConnections(listener net.Listener) {
	handshakes := new(pendingHandshakes)
	limiter := rate.NewLimiter(handshakesPerSecond, p.countPeers()+extraHandshakeCount)
	for limiter.Wait(p.ctx) == nil {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			p.logger.Warn("accept failed", "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		handshakes.add(conn, p.countPeers()+extraHandshakeCount)
		p.endpoint.goroutines.Go(func() {
			s, err := p.acceptSession(conn)
			handshakes.remove(conn)
			if err != nil {
				// The error is not logged: it can hold a client's address.
				p.countDrop("handshake_failed")
				return
			}
			p.serveSession(s)
		})
	}
}

func (n *Node) serveSession(s *session) {
	switch p := n.peers[s.peer]; {
	case s.isAnonymous():
		n.port.anonymous.runLink(newLink(n.ctx, s, &n.endpoint, n.port.anonymous.pool))
	case p == nil:
		n.config.Logger.Warn("another process uses this node's key")
		n.endpoint.countDrop("link_refused")
		_ = s.conn.Close()
	default:
		if err := n.installLink(p, s); err != nil {
			n.endpoint.countDrop("link_refused")
			n.config.Logger.Debug("inbound connection discarded", "peer", p.id.String(), "error", err)
		}
	}
}
