package relay

import (
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/header"
	"github.com/baltra/dasnet/internal/ledger"
	"github.com/baltra/dasnet/internal/lightproto"
)

const (
	// announcementDelay is how long a header waits for its certificate, so that both travel in one message.
	announcementDelay = 2 * time.Second
	// Within burstInterval of the last announcement, light nodes may need the next one to renew their circuits in time.
	burstInterval = time.Second
	// uncertifiedRate (per second) and uncertifiedBurst bound the headers without a certificate that
	// clients get unasked. The others wait for their certificate or samples, so a flood stops here.
	uncertifiedRate, uncertifiedBurst = 2, 8
	// maxListedRecordCount bounds the headers in a greeting or in an answer to GetHeaders.
	maxListedRecordCount = 512
)

// clientSet holds an entry's connections, and broadcasts to them what is the
// same for all: headers, certificates, fraud proofs, hints and recovery calls.
type clientSet struct {
	ledger           *ledger.Ledger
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

type announcedHeader struct {
	height      uint64
	isCertified bool
	// hasDelivery is set once a client has been sent samples, and may lack only the certificate.
	hasDelivery bool
}

func newClientSet(records *ledger.Ledger) *clientSet {
	return &clientSet{
		ledger: records, clients: map[*client]struct{}{}, hints: &lightproto.Hints{},
		uncertifiedQuota: rate.NewLimiter(uncertifiedRate, uncertifiedBurst), hasFraudProofs: newSignal(),
		scheduled: map[header.Hash]time.Time{}, announced: map[header.Hash]announcedHeader{}, calls: map[header.Hash]recoveryCall{},
	}
}

func newAnnouncement(record ledger.Record) *lightproto.Announcement {
	return &lightproto.Announcement{Header: record.Header, ShardRoots: *record.ShardRoots, Certificate: record.Certificate}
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
	head := s.ledger.Head()
	records := s.ledger.List(max(head, 1), head+header.HeightWindow, maxListedRecordCount)
	uncertifiedCount := 0
	c.queueAnnouncements(slices.DeleteFunc(slices.Clone(records), func(record ledger.Record) bool {
		if record.Certificate != nil || record.Verified {
			return false
		}
		// An announced header must be included, because its certificate is broadcast alone.
		_, isAnnounced := s.announced[record.Header.Hash()]
		uncertifiedCount++
		return !isAnnounced && uncertifiedCount > uncertifiedBurst
	}))
	return records, true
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

func (s *clientSet) recordDelivery(hash header.Hash) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if announced, found := s.announced[hash]; found {
		announced.hasDelivery = true
		s.announced[hash] = announced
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

func (s *clientSet) scheduleAnnouncement(record ledger.Record) {
	if s.isOld(record.Header.Height) || !s.uncertifiedQuota.Allow() {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.scheduled[record.Header.Hash()] = time.Now().Add(announcementDelay)
}

// isOld reports whether light nodes learn of height only by asking.
func (s *clientSet) isOld(height uint64) bool { return height+header.HeightWindow < s.ledger.Head() }

// announce broadcasts whatever part of record has not been broadcast yet.
func (s *clientSet) announce(record ledger.Record) {
	if record.ShardRoots == nil || s.isOld(record.Header.Height) {
		return
	}
	hash := record.Header.Hash()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous, isAnnounced := s.announced[hash]
	switch {
	case !isAnnounced && time.Since(s.announcedAt) > burstInterval:
		s.broadcastLazilyLocked(newAnnouncement(record))
	case !isAnnounced:
		s.broadcastLocked(newAnnouncement(record))
	case previous.isCertified || record.Certificate == nil:
		return
	case previous.hasDelivery:
		s.broadcastLocked(&lightproto.Certificate{HeaderHash: hash, Certificate: record.Certificate})
	default:
		s.broadcastLazilyLocked(&lightproto.Certificate{HeaderHash: hash, Certificate: record.Certificate})
	}
	s.announcedAt = time.Now()
	s.announced[hash] = announcedHeader{height: record.Header.Height, isCertified: record.Certificate != nil}
}

// ensureAnnounced announces the header with hash now. It returns false if the ledger lacks it.
func (s *clientSet) ensureAnnounced(hash header.Hash) bool {
	record, found := s.ledger.Get(hash)
	if !found || record.ShardRoots == nil {
		return false
	}
	s.announce(record)
	return true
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

// announceDue announces the headers whose delay has passed, and forgets expired state.
func (s *clientSet) announceDue() {
	now := time.Now()
	var due []header.Hash
	s.mutex.Lock()
	for hash, deadline := range s.scheduled {
		if now.After(deadline) {
			due = append(due, hash)
			delete(s.scheduled, hash)
		}
	}
	maps.DeleteFunc(s.announced, func(_ header.Hash, announced announcedHeader) bool { return s.isOld(announced.height) })
	maps.DeleteFunc(s.calls, func(_ header.Hash, call recoveryCall) bool { return call.isExpired(now) })
	s.mutex.Unlock()
	for _, hash := range due {
		s.ensureAnnounced(hash)
	}
}
