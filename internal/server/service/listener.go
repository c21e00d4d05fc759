package service

import (
	"context"
	"net"
	"slices"
	"sync"
	"syscall"

	"github.com/baltra/dasnet/internal/base/netsource"
)

// One public address may hold 1/sourceShareDivisor of a listener's connections, and at least
// minSourceConnectionCount, because carrier NAT gives many clients the same address.
const (
	sourceShareDivisor       = 8
	minSourceConnectionCount = 256
)

// maxOverflowCount bounds the connections beyond a listener's limit. They are for addresses that hold few connections,
// and replace each other. Evicting one within the limit would let a client with many addresses disconnect those behind a NAT.
const maxOverflowCount = 256

// Listen binds a TCP address. The listener closes each new connection that would exceed the quota of its
// remote address, or maxConnectionCount unless it fits the overflow, and reports the reason to countDrop.
// Its connections implement syscall.Conn and have no goroutine or buffer of their own.
func Listen(address string, maxConnectionCount int, countDrop func(reason string)) (net.Listener, error) {
	// Timeouts and heartbeats detect dead peers, so TCP's keepalive would only cost system calls.
	config := net.ListenConfig{KeepAlive: -1, Control: limitRetransmissions}
	config.SetMultipathTCP(false) // Its sockets ignore that limit.
	listener, err := config.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	delayFirstAcknowledgement(listener.(syscall.Conn))
	return newQuotaListener(listener, maxConnectionCount, countDrop), nil
}

// sourceCounts counts connections by remote address.
type sourceCounts map[netsource.Source]int

func (c sourceCounts) decrementCount(source netsource.Source) {
	c[source]--
	if c[source] == 0 {
		delete(c, source)
	}
}

// isAtQuota exempts addresses that may belong to a reverse proxy.
func (c sourceCounts) isAtQuota(source netsource.Source, quota int) bool {
	return source.IsPublic() && c[source] >= quota
}

type quotaListener struct {
	net.Listener
	maxCount         int
	overflowCapacity int
	sourceQuota      int
	countDrop        func(reason string)

	mutex     sync.Mutex
	openCount int
	sources   sourceCounts
	overflow  []*quotaConn // the newest openCount - maxCount connections, oldest first
}

func newQuotaListener(inner net.Listener, maxCount int, countDrop func(reason string)) *quotaListener {
	return &quotaListener{
		Listener:         inner,
		maxCount:         maxCount,
		overflowCapacity: min(maxCount/sourceShareDivisor, maxOverflowCount),
		sourceQuota:      max(maxCount/sourceShareDivisor, minSourceConnectionCount),
		countDrop:        countDrop,
		sources:          sourceCounts{},
	}
}

func (l *quotaListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		accepted := &quotaConn{Conn: conn, tcpSocket: conn.(tcpSocket), listener: l, source: netsource.FromAddress(conn.RemoteAddr())}
		evicted, refusal := l.acquireSlot(accepted)
		if evicted != nil {
			l.countDrop("connection_evicted")
			_ = evicted.Close()
		}
		if refusal == "" {
			return accepted, nil
		}
		l.countDrop(refusal)
		_ = conn.Close()
	}
}

// acquireSlot returns the connection that lost its slot to conn, if any, or the drop reason if conn gets no slot.
func (l *quotaListener) acquireSlot(conn *quotaConn) (evicted *quotaConn, refusal string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch heldCount := l.sources[conn.source]; {
	case l.openCount >= l.maxCount && heldCount >= l.overflowCapacity/sourceShareDivisor:
		return nil, "connection_limit"
	case l.sources.isAtQuota(conn.source, l.sourceQuota):
		return nil, "connection_address_quota"
	case l.openCount >= l.maxCount+l.overflowCapacity:
		evicted = slices.MaxFunc(l.overflow, func(left, right *quotaConn) int { return l.sources[left.source] - l.sources[right.source] })
		if l.sources[evicted.source] <= heldCount {
			return nil, "connection_limit"
		}
		l.releaseSlotLocked(evicted)
	}
	l.sources[conn.source]++
	if l.openCount++; l.openCount > l.maxCount {
		l.overflow = append(l.overflow, conn)
	}
	return evicted, ""
}

// releaseSlotLocked is idempotent. A slot within maxCount passes to the oldest connection of the overflow.
func (l *quotaListener) releaseSlotLocked(conn *quotaConn) {
	if conn.isReleased {
		return
	}
	conn.isReleased = true
	l.openCount--
	l.sources.decrementCount(conn.source)
	if len(l.overflow) > 0 {
		index := max(0, slices.Index(l.overflow, conn))
		l.overflow = slices.Delete(l.overflow, index, index+1)
	}
}

// tcpSocket lists the methods of *net.TCPConn that remain reachable through a quotaConn.
// net/http needs CloseWrite to deliver an error reply to a client that is still sending.
type tcpSocket interface {
	syscall.Conn
	CloseWrite() error
}

type quotaConn struct {
	net.Conn
	tcpSocket
	listener   *quotaListener
	source     netsource.Source
	isReleased bool // guarded by listener.mutex
}

func (c *quotaConn) Close() error {
	c.listener.mutex.Lock()
	c.listener.releaseSlotLocked(c)
	c.listener.mutex.Unlock()
	return c.Conn.Close()
}
