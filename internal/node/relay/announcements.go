package relay

import (
	"maps"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/store/ledger"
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

type announcedHeader struct {
	height      uint64
	isCertified bool
	// hasDelivery is set once a client has been sent samples, and may lack only the certificate.
	hasDelivery bool
}

func newAnnouncement(record ledger.Record) *lightproto.Announcement {
	return &lightproto.Announcement{Header: record.Header, ShardRoots: *record.ShardRoots, Certificate: record.Certificate}
}

// queueNewestHeadersLocked queues the headers of a greeting, and returns all records from the head on.
func (s *clientSet) queueNewestHeadersLocked(c *client) []ledger.Record {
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
	return records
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

// isOmittedIfRejected reports whether a rejected block at height needs no announcement.
// Light nodes need the certificate of a higher one, so that their height limit follows the relay's.
func isOmittedIfRejected(height, verifiedHead uint64) bool {
	return height <= verifiedHead+header.HeightWindow
}

// announce broadcasts whatever part of record has not been broadcast yet.
func (s *clientSet) announce(record ledger.Record) {
	if record.ShardRoots == nil || (record.Rejected && isOmittedIfRejected(record.Header.Height, s.getVerifiedHead())) || s.isOld(record.Header.Height) {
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

func (s *clientSet) recordDelivery(hash header.Hash) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if announced, found := s.announced[hash]; found {
		announced.hasDelivery = true
		s.announced[hash] = announced
	}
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
