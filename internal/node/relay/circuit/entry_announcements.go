package circuit

import (
	"maps"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/catalog"
	"github.com/baltra/dasnet/internal/node/relay/outbox"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/store/ledger"
)

const (
	// uncertifiedRate (per second) and uncertifiedBurst bound the headers without a certificate that
	// subscribers get unasked. The others wait for their certificate or samples, so a flood stops here.
	uncertifiedRate, uncertifiedBurst = 2, 8
	// uncertifiedLifetime bounds the remembered announcements while the head does not advance.
	uncertifiedLifetime = 10 * time.Minute
	// uncertifiedTickCount is the number of ticks for which a header and its replies wait for the certificate, so that
	// they cost one write. A lack of slack stretches that by up to maxUncertifiedStretch.
	uncertifiedTickCount, maxUncertifiedStretch = 2, 5
)

type announcedHeader struct {
	height      uint64
	announcedAt time.Time
	isCertified bool
}

// isAnnouncedOnRequest reports whether light nodes learn of height only by asking.
func (e *entry) isAnnouncedOnRequest(height uint64) bool {
	return height+header.HeightWindow < e.GetHead()
}

// handleRecord announces a certified header with the next samples, and schedules the announcement of any other.
func (e *entry) handleRecord(record ledger.Record) {
	e.filter.releaseFrames(record)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if record.JointCertificate != nil {
		e.announceRecord(record)
	} else if !e.isAnnouncedOnRequest(record.Header.Height) && e.uncertifiedQuota.Allow() {
		e.scheduled[record.Header.Hash()] = e.middles.tickCount
	}
}

// announceRecord queues record for all subscribers, unless they have what it holds.
// A certified one leaves once the subscriber's replies have arrived.
func (e *entry) announceRecord(record ledger.Record) {
	key, isCertified := newBlockKey(record.Header), record.JointCertificate != nil
	previous := e.announced[key.hash]
	isNew := previous == nil || (isCertified && !previous.isCertified)
	if !isNew || !e.Catalog.IsAnnounceable(record) || e.isAnnouncedOnRequest(key.height) {
		return
	}
	e.announced[key.hash] = &announcedHeader{height: key.height, announcedAt: time.Now(), isCertified: isCertified}
	if isCertified {
		e.middles.expectBlock(key)
		e.certifiedHeight = max(e.certifiedHeight, key.height)
	}
	message := outbox.EncodeShared(catalog.NewAnnouncement(record))
	for s := range e.subscribers {
		s.outbox.Enqueue(message)
		for _, bundle := range s.bundles {
			bundle.isCertified = bundle.isCertified || (isCertified && bundle.blockKey == key)
		}
		if !s.expectsReply(key) {
			e.queueBundles(s, e.isComplete)
			e.flushOutbox(s)
		}
	}
}

// announceTo queues the header with hash for s, unless s has it. It returns false if the header is not announceable.
func (e *entry) announceTo(s *subscriber, hash header.Hash) bool {
	record, _ := e.Ledger.Get(hash)
	if !e.Catalog.IsAnnounceable(record) {
		return false
	}
	if announced := e.announced[hash]; announced == nil || s.subscribedAt.After(announced.announcedAt) {
		s.outbox.Enqueue(outbox.Encode(catalog.NewAnnouncement(record)))
	}
	return true
}

func (e *entry) isCertificateOverdue(sinceTick int) bool {
	return e.middles.tickCount-sinceTick >= int(uncertifiedTickCount*min(e.Monitor.GetStretch(), maxUncertifiedStretch))
}

// announceScheduled announces the headers whose certificate has not come, and forgets old announcements.
func (e *entry) announceScheduled() {
	for hash, tick := range e.scheduled {
		if !e.isCertificateOverdue(tick) {
			continue
		}
		delete(e.scheduled, hash)
		if record, found := e.Ledger.Get(hash); found {
			e.announceRecord(record)
		}
	}
	maps.DeleteFunc(e.announced, func(_ header.Hash, announced *announcedHeader) bool {
		return e.isAnnouncedOnRequest(announced.height) || !announced.isCertified && time.Since(announced.announcedAt) > uncertifiedLifetime
	})
}
