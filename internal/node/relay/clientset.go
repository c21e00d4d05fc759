package relay

import (
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/store/ledger"
)

// clientSet holds an entry's connections, and broadcasts to them what is the
// same for all: headers, certificates, fraud proofs, hints and recovery calls.
type clientSet struct {
	ledger           *ledger.Ledger
	getVerifiedHead  func() uint64
	sessions         sync.WaitGroup
	uncertifiedQuota *rate.Limiter
	hasFraudProofs   signal

	mutex           sync.Mutex
	clients         map[*client]struct{}
	isAccepting     bool
	isShutDown      bool
	hints           *lightproto.Hints
	scheduled       map[header.Hash]time.Time
	announced       map[header.Hash]announcedHeader
	announcedAt     time.Time
	unsentProofSize int
	calls           map[header.Hash]recoveryCall
}

func newClientSet(records *ledger.Ledger, getVerifiedHead func() uint64) *clientSet {
	return &clientSet{
		ledger: records, getVerifiedHead: getVerifiedHead, clients: map[*client]struct{}{}, hints: &lightproto.Hints{},
		uncertifiedQuota: rate.NewLimiter(uncertifiedRate, uncertifiedBurst), hasFraudProofs: newSignal(),
		scheduled: map[header.Hash]time.Time{}, announced: map[header.Hash]announcedHeader{}, calls: map[header.Hash]recoveryCall{},
	}
}

// add registers c and queues the hints and the newest headers, atomically with
// respect to broadcasts. It returns those headers, or false if the entry is not accepting.
func (s *clientSet) add(c *client) ([]ledger.Record, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isAccepting || s.isShutDown {
		return nil, false
	}
	s.sessions.Add(1)
	s.clients[c] = struct{}{}
	c.connectedAt = time.Now()
	c.outbox.sendLazily(s.hints)
	return s.queueNewestHeadersLocked(c), true
}

func (s *clientSet) remove(c *client) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.clients, c)
	s.sessions.Done()
}

func (s *clientSet) countClients() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.clients)
}

func (s *clientSet) setAccepting(isAccepting bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isAccepting = isAccepting
}

// disconnectClients ends percent of the sessions, and at least one.
func (s *clientSet) disconnectClients(percent int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	remainingCount := len(s.clients) * percent / 100
	for c := range s.clients {
		c.disconnect()
		if remainingCount--; remainingCount <= 0 {
			return
		}
	}
}

// shutDown ends every session and waits for them.
func (s *clientSet) shutDown() {
	s.mutex.Lock()
	s.isShutDown = true
	s.mutex.Unlock()
	s.disconnectClients(100)
	s.sessions.Wait()
}

func (s *clientSet) broadcastLocked(message lightproto.Message) {
	for c := range s.clients {
		c.outbox.queueShared(message)
		c.outbox.pending.notify()
	}
}

// broadcastLazilyLocked lets message share each client's next write, such as that of a block's samples.
func (s *clientSet) broadcastLazilyLocked(message lightproto.Message) {
	for c := range s.clients {
		c.outbox.queueShared(message)
	}
}

func (s *clientSet) hasHints(hints *lightproto.Hints) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Equal(hints.RelayIndices, s.hints.RelayIndices) && slices.Equal(hints.UnverifiedHeights, s.hints.UnverifiedHeights)
}

// setHints broadcasts hints if they changed. They wait for each client's next write unless they name another relay.
func (s *clientSet) setHints(hints *lightproto.Hints) (packetCount int) {
	if s.hasHints(hints) {
		return 0
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isUrgent := slices.ContainsFunc(hints.RelayIndices, func(relayIndex int) bool { return !slices.Contains(s.hints.RelayIndices, relayIndex) })
	s.hints = hints
	if !isUrgent {
		s.broadcastLazilyLocked(hints)
		return 0
	}
	s.broadcastLocked(hints)
	return len(s.clients)
}

// callForCells passes a recovery call to the clients that have not had it recently.
func (s *clientSet) callForCells(hash header.Hash) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	call := s.calls[hash]
	calledBefore := call.advance(time.Now())
	message := &lightproto.RecoveryCall{HeaderHash: hash}
	for c := range s.clients {
		if !c.connectedAt.Before(calledBefore) {
			c.outbox.send(message)
		}
	}
	s.calls[hash] = call
}
