package service

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/baltra/dasnet/internal/base/netsource"
)

// One public address may hold 1/sourceShareDivisor of a listener's connections, and at least
// minSourceConnectionCount, because carrier NAT gives many clients the same address.
const (
	sourceShareDivisor       = 8
	minSourceConnectionCount = 256
)

// Listen binds a TCP address. The listener closes each new connection that would exceed
// maxConnectionCount or the quota of its remote address, and reports the reason to countDrop.
// Its connections implement syscall.Conn and have no goroutine or buffer of their own.
func Listen(address string, maxConnectionCount int, countDrop func(reason string)) (net.Listener, error) {
	// Timeouts and heartbeats detect dead peers, so TCP's keepalive would only cost system calls.
	config := net.ListenConfig{KeepAlive: -1, Control: limitRetransmissions}
	config.SetMultipathTCP(false) // Its sockets ignore that limit.
	listener, err := config.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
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
	maxCount    int
	sourceQuota int
	countDrop   func(reason string)

	mutex     sync.Mutex
	openCount int
	sources   sourceCounts
}

func newQuotaListener(inner net.Listener, maxCount int, countDrop func(reason string)) *quotaListener {
	return &quotaListener{
		Listener:    inner,
		maxCount:    maxCount,
		sourceQuota: max(maxCount/sourceShareDivisor, minSourceConnectionCount),
		countDrop:   countDrop,
		sources:     sourceCounts{},
	}
}

func (l *quotaListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		source := netsource.FromAddress(conn.RemoteAddr())
		refusal := l.acquireSlot(source)
		if refusal == "" {
			socket := conn.(tcpSocket)
			return &quotaConn{Conn: conn, tcpSocket: socket, listener: l, source: source}, nil
		}
		l.countDrop(refusal)
		_ = conn.Close()
	}
}

// acquireSlot returns the drop reason if no slot is free for source.
func (l *quotaListener) acquireSlot(source netsource.Source) (refusal string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case l.openCount >= l.maxCount:
		return "connection_limit"
	case l.sources.isAtQuota(source, l.sourceQuota):
		return "connection_address_quota"
	}
	l.openCount++
	l.sources[source]++
	return ""
}

func (l *quotaListener) releaseSlot(source netsource.Source) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.openCount--
	l.sources.decrementCount(source)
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
	listener *quotaListener
	source   netsource.Source
	isClosed atomic.Bool
}

func (c *quotaConn) Close() error {
	if !c.isClosed.Swap(true) {
		c.listener.releaseSlot(c.source)
	}
	return c.Conn.Close()
}
