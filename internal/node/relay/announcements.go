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
	// announcementDelay is how long a header waits for its joint certificate, so that both travel in one message.
	announcementDelay = 2 * time.Second
	// uncertifiedRate (per second) and uncertifiedBurst bound the headers without a certificate that
	// subscribers get unasked. The others wait for their certificate or samples, so a flood stops here.
	uncertifiedRate, uncertifiedBurst = 2, 8
	// maxListedRecordCount bounds the headers in a greeting or in an answer to GetHeaders.
	maxListedRecordCount = 512
)

type announcedHeader struct {
	height      uint64
	announcedAt time.Time
	isCertified bool
	// hasDelivery is set once a subscriber has been sent samples, and may lack only the certificate.
	hasDelivery bool
}

func newAnnouncement(record ledger.Record) *lightproto.Announcement {
	return &lightproto.Announcement{
		Header: record.Header, ShardRoots: *record.ShardRoots, Certificate: record.JointCertificate,
	}
}

// listCertified returns the records with a joint certificate and a height from firstHeight to lastHeight.
func (e *entry) listCertified(firstHeight, lastHeight uint64) []ledger.Record {
	records := e.ledger.List(firstHeight, lastHeight, maxListedRecordCount)
	return slices.DeleteFunc(records, func(record ledger.Record) bool { return record.JointCertificate == nil })
}

// isAnnouncedOnRequest reports whether light nodes learn of height only by asking.
func (e *entry) isAnnouncedOnRequest(height uint64) bool {
	return height+header.HeightWindow < e.getHead()
}

// handleRecord announces a certified header with the next samples, and schedules the announcement of any other.
func (e *entry) handleRecord(record ledger.Record) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if record.JointCertificate != nil {
		e.announceRecord(record)
	} else if !e.isAnnouncedOnRequest(record.Header.Height) && e.uncertifiedQuota.Allow() {
		e.scheduled[record.Header.Hash()] = time.Now().Add(announcementDelay)
	}
}

// announceRecord queues record for all subscribers, unless they have what it holds.
func (e *entry) announceRecord(record ledger.Record) {
	hash, isCertified := record.Header.Hash(), record.JointCertificate != nil
	previous := e.announced[hash]
	isNew := previous == nil || (isCertified && !previous.isCertified)
	if !isNew || record.ShardRoots == nil || record.Rejected || e.isAnnouncedOnRequest(record.Header.Height) {
		return
	}
	message, now := encodeSharedMessage(newAnnouncement(record)), time.Now()
	e.announced[hash] = &announcedHeader{height: record.Header.Height, announcedAt: now, isCertified: isCertified}
	for s := range e.subscribers {
		s.outbox.enqueue(message)
		s.scheduleFlush(now)
		if isCertified {
			e.sendCompleteBundle(s, hash)
		}
		if previous != nil && previous.hasDelivery {
			s.outbox.startFlush()
		}
	}
}

// announceScheduled announces the headers whose delay has passed, and forgets old announcements.
func (e *entry) announceScheduled(now time.Time) {
	for hash, deadline := range e.scheduled {
		if now.Before(deadline) {
			continue
		}
		delete(e.scheduled, hash)
		if record, found := e.ledger.Get(hash); found {
			e.announceRecord(record)
		}
	}
	maps.DeleteFunc(e.announced, func(_ header.Hash, announced *announcedHeader) bool {
		return e.isAnnouncedOnRequest(announced.height)
	})
}
