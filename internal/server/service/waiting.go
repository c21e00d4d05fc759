package service

import (
	"container/list"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/netsource"
	"github.com/baltra/dasnet/internal/base/timing"
)

const (
	maxWaitingCount          = 512
	maxWaitingCountPerSource = 128
	// minWaitingAge is how long a connection may wait before a new one replaces it. Until then
	// new connections stay in the kernel's backlog, so a burst of prompt clients loses none.
	minWaitingAge = 2 * time.Second
)

// waitingSet bounds the connections of an http.Server on which no handler runs: they are in a TLS
// handshake, in a request head, in a body that the handler did not read, or idle. Their memory is
// controlled by unauthenticated clients. Hijacked connections are not tracked.
type waitingSet struct {
	slotFreed chan struct{}
	countDrop func(reason string)

	mutex       sync.Mutex
	connections map[net.Conn]*trackedConn
	waiting     list.List // of *trackedConn, oldest first
	sources     sourceCounts
}

type trackedConn struct {
	socket net.Conn // below TLS, whose Close may block
	source netsource.Source
	// dropReason is counted if the connection ends now. net/http refuses such connections without a handler.
	dropReason   string
	waitingSince time.Time
	element      *list.Element // nil unless the connection is waiting
}

func newWaitingSet(countDrop func(reason string)) *waitingSet {
	return &waitingSet{
		slotFreed:   make(chan struct{}, 1),
		countDrop:   countDrop,
		connections: map[net.Conn]*trackedConn{},
		sources:     sourceCounts{},
	}
}

// handleState is an http.Server.ConnState hook. The accept loop calls it for StateNew.
func (s *waitingSet) handleState(conn net.Conn, state http.ConnState) {
	switch state {
	case http.StateNew:
		s.addConn(conn)
		s.waitForFreeSlot()
	case http.StateActive:
		s.recordRequestHead(conn)
	case http.StateHijacked, http.StateClosed:
		s.removeConn(conn)
	}
}

func (s *waitingSet) addConn(conn net.Conn) {
	added := &trackedConn{socket: conn, source: netsource.FromAddress(conn.RemoteAddr())}
	if encrypted, isTLS := conn.(*tls.Conn); isTLS {
		added.socket, added.dropReason = encrypted.NetConn(), "tls_without_request"
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.connections[conn] = added
	s.enqueueLocked(added)
}

func (s *waitingSet) recordRequestHead(conn net.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if tracked := s.connections[conn]; tracked != nil && tracked.element != nil {
		tracked.dropReason = "malformed_request"
	}
}

func (s *waitingSet) removeConn(conn net.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if tracked := s.connections[conn]; tracked != nil && tracked.dropReason != "" {
		s.countDrop(tracked.dropReason)
	}
	s.dequeueLocked(s.connections[conn])
	delete(s.connections, conn)
}

// beginRequest exempts conn from eviction until endRequest.
func (s *waitingSet) beginRequest(conn net.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.dequeueLocked(s.connections[conn])
}

// endRequest may evict a connection, because a new one can take the slot of conn while its handler runs.
func (s *waitingSet) endRequest(conn net.Conn) {
	s.mutex.Lock()
	if tracked, isTracked := s.connections[conn]; isTracked {
		s.enqueueLocked(tracked)
	}
	s.mutex.Unlock()
	s.evictExcess()
}

func (s *waitingSet) waitForFreeSlot() {
	for delay := s.evictExcess(); delay > 0; delay = s.evictExcess() {
		select {
		case <-s.slotFreed:
		case <-time.After(delay):
		}
	}
}

// evictExcess returns 0 once a slot is free, or else the time until it can evict a connection.
func (s *waitingSet) evictExcess() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.waiting.Len() > maxWaitingCount {
		oldest := s.waiting.Front().Value.(*trackedConn)
		delay := minWaitingAge - time.Since(oldest.waitingSince)
		if delay > 0 {
			return delay
		}
		s.evictLocked(oldest)
	}
	return 0
}

// enqueueLocked evicts the oldest connection of the same source if that source is at its quota.
func (s *waitingSet) enqueueLocked(tracked *trackedConn) {
	for element := s.waiting.Front(); s.sources.isAtQuota(tracked.source, maxWaitingCountPerSource); {
		other := element.Value.(*trackedConn)
		element = element.Next()
		if other.source == tracked.source {
			s.evictLocked(other)
		}
	}
	tracked.waitingSince = time.Now()
	tracked.element = s.waiting.PushBack(tracked)
	s.sources[tracked.source]++
}

func (s *waitingSet) evictLocked(tracked *trackedConn) {
	s.dequeueLocked(tracked)
	s.countDrop("connection_evicted")
	_ = tracked.socket.Close()
}

func (s *waitingSet) dequeueLocked(tracked *trackedConn) {
	if tracked.element == nil {
		return
	}
	s.waiting.Remove(tracked.element)
	tracked.element, tracked.dropReason = nil, ""
	s.sources.decrementCount(tracked.source)
	timing.SendSignal(s.slotFreed)
}
