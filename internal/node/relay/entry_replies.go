package relay

import (
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/bufferpool"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
	"github.com/baltra/dasnet/internal/store/ledger"
)

const (
	// flushDelay is how long messages wait for a complete bundle. An incomplete one yields no verdict.
	// However late the replies are, a subscriber gets one write per block and one per flushDelay.
	flushDelay    = 1250 * time.Millisecond
	sweepInterval = 250 * time.Millisecond
	// busyFlushDelay is added while the relay is busy, when further writes would only delay the missing replies.
	busyFlushDelay = 3 * time.Second
	// unknownHeaderTimeout is how long replies wait for this relay to learn their header.
	unknownHeaderTimeout = 10 * time.Second
	// maxUnknownReplyCount bounds the replies of one circuit that arrive before their header.
	maxUnknownReplyCount = onion.SpanLength / 2
)

// replyBundle collects one subscriber's replies for one block, so that they cost one write.
type replyBundle struct {
	frameKey
	replies   lightproto.Replies
	buffer    *bufferpool.Buffer
	startedAt time.Time
}

func (c *entryCircuit) awaitsReply(height uint64) bool {
	return c.heights.Contains(height) && c.replyMask>>(height-c.heights.First)&1 == 0
}

func (e *entry) handleReplies(middleIndex int, replies *relayproto.Replies) {
	key, now := frameKey{replies.HeaderHash, replies.Height, replies.ReplySize}, time.Now()
	record, isKnown := e.ledger.Get(key.headerHash)
	if isKnown && !key.isDeliverable(record) {
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	isCertified := record.JointCertificate != nil && record.ShardRoots != nil
	if isCertified {
		e.announceRecord(record)
	} else if announced := e.announced[key.headerHash]; announced != nil {
		isCertified = announced.isCertified // The certificate may have arrived since the lookup.
	}
	for circuitID, reply := range replies.All() {
		circuit := e.links[middleIndex].circuits[circuitID]
		if circuit == nil || !circuit.admitReply(key.height, isKnown) {
			continue
		}
		circuit.subscriber.getBundle(key, now).replies.Add(circuit.clientID, reply)
		if isCertified {
			e.sendCompleteBundle(circuit.subscriber, key.headerHash)
		}
	}
}

// isDeliverable reports whether replies with this key match record, and a light node can have a use for them.
func (k frameKey) isDeliverable(record ledger.Record) bool {
	replySize := onion.GetExitReplySize(record.Header.Commitment.Geometry()) + onion.MiddleReplyOverhead
	return !record.Rejected && k.height == record.Header.Height && k.replySize == replySize
}

// admitReply records a reply, unless the circuit does not cover height or is over a quota.
func (c *entryCircuit) admitReply(height uint64, hasKnownHeader bool) bool {
	if !c.heights.Contains(height) || c.replyCount >= maxCircuitReplyCount {
		return false
	}
	if !hasKnownHeader {
		if c.unknownReplyCount >= maxUnknownReplyCount {
			return false
		}
		c.unknownReplyCount++
	}
	c.replyCount++
	c.replyMask |= 1 << (height - c.heights.First)
	return true
}

// getBundle starts a bundle if s has none for key.
func (s *subscriber) getBundle(key frameKey, now time.Time) *replyBundle {
	for _, bundle := range s.bundles {
		if bundle.frameKey == key {
			return bundle
		}
	}
	bundle := &replyBundle{frameKey: key, startedAt: now}
	bundle.buffer = bufferpool.Get(onion.ClassCount * (2 + key.replySize))
	bundle.replies = lightproto.Replies{HeaderHash: key.headerHash, ReplySize: key.replySize, Entries: bundle.buffer.Bytes[:0]}
	s.bundles = append(s.bundles, bundle)
	s.scheduleFlush(now)
	return bundle
}

func (s *subscriber) scheduleFlush(now time.Time) {
	if s.flushAt.IsZero() {
		s.flushAt = now.Add(flushDelay)
	}
}

// sendCompleteBundle writes the bundle of a certified header if every circuit that covers it has replied.
func (e *entry) sendCompleteBundle(s *subscriber, hash header.Hash) {
	index := slices.IndexFunc(s.bundles, func(bundle *replyBundle) bool {
		return bundle.headerHash == hash && !slices.ContainsFunc(s.circuits, func(circuit *entryCircuit) bool {
			return circuit.awaitsReply(bundle.height)
		})
	})
	if index < 0 {
		return
	}
	e.runtime.RecordStage("entry", s.bundles[index].height)
	s.queueBundle(s.bundles[index])
	s.outbox.startFlush()
	s.bundles = slices.Delete(s.bundles, index, index+1)
	if len(s.bundles) == 0 {
		s.flushAt = time.Time{}
	}
}

func (s *subscriber) queueBundle(bundle *replyBundle) {
	const maxPrefixSize = 64
	buffer := bufferpool.Get(maxPrefixSize + len(bundle.replies.Entries))
	data := lightproto.Append(buffer.Bytes[:0], &bundle.replies)
	bundle.buffer.Release()
	s.outbox.enqueue(queuedMessage{data: data, sampleHeight: bundle.height, buffer: buffer})
}

// queueBundles moves every bundle whose header is known to the outbox, complete or not.
func (e *entry) queueBundles(s *subscriber) {
	bundles, now := s.bundles, time.Now()
	s.bundles = nil
	for _, bundle := range bundles {
		record, _ := e.ledger.Get(bundle.headerHash)
		switch {
		case record.ShardRoots == nil && now.Sub(bundle.startedAt) < unknownHeaderTimeout:
			s.bundles = append(s.bundles, bundle)
		case record.ShardRoots == nil:
			e.runtime.CountDrop("reply_for_unknown_header")
		case bundle.isDeliverable(record):
			e.announceRecord(record)
			if announced := e.announced[bundle.headerHash]; announced != nil && !announced.isCertified {
				announced.hasDelivery = true
				if s.subscribedAt.After(announced.announcedAt) {
					s.outbox.enqueue(encodeMessage(newAnnouncement(record)))
				}
			}
			s.queueBundle(bundle)
		}
	}
	s.flushAt = time.Time{}
	if len(s.bundles) > 0 {
		s.scheduleFlush(now)
	}
}

func (e *entry) flushOverdue() {
	now := time.Now()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.announceScheduled(now)
	if e.isBusy() {
		now = now.Add(-busyFlushDelay)
	}
	for s := range e.subscribers {
		if !s.flushAt.IsZero() && !now.Before(s.flushAt) {
			e.queueBundles(s)
			s.outbox.startFlush()
		}
	}
}
