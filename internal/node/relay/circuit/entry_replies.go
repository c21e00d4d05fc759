package circuit

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/baltra/dasnet/internal/base/bufferpool"
	"github.com/baltra/dasnet/internal/node/relay/catalog"
	"github.com/baltra/dasnet/internal/node/relay/outbox"
	"github.com/baltra/dasnet/internal/node/relay/rounds"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
	"github.com/baltra/dasnet/internal/store/ledger"
)

// A complete bundle waits for that of a higher block for up to sharedWriteTimeout, stretched up to maxSharedWriteTimeout.
const sharedWriteTimeout, maxSharedWriteTimeout = 200 * time.Millisecond, 600 * time.Millisecond

// replyBundle collects one subscriber's replies for one block, so that they cost one write.
type replyBundle struct {
	blockKey
	message     []byte // An encoded lightproto.Replies, initially in buffer.
	buffer      *bufferpool.Buffer
	isCertified bool
	addedTick   int
}

// handleReplies adds a dummy for each reply that the middle claims to have sent and has not.
func (e *entry) handleReplies(middleIndex int, record ledger.Record, replies *relayproto.Replies) {
	key := newBlockKey(record.Header)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	isCertified := catalog.IsSampled(record)
	if isCertified {
		e.announceRecord(record)
	} else if announced := e.announced[key.hash]; announced != nil {
		isCertified = announced.isCertified // The certificate may have arrived since the lookup.
	}
	recordReply := e.middles.startFrame(middleIndex, key, isCertified)
	for c, reply := range pairReplies(e.takeAffectedCircuits(middleIndex, key, replies), replies) {
		if reply != nil || (c.id <= replies.LastBatchID && c.repliedMask&c.getHeightBit(key.height) == 0) {
			recordReply(c)
			e.addReply(c, key, isCertified, reply)
		}
		// An exit can use up the quota, and the next reply would then count as the middle's miss.
		if !c.acceptsReply(key.height) {
			e.Runtime.CountDrop("circuit_reply_quota")
			e.endCircuit(c, lightproto.CircuitLost)
			e.middles.addClose(c)
		}
	}
}

// takeAffectedCircuits omits the circuits that precede the frame's replies and that earlier frames have answered.
func (e *entry) takeAffectedCircuits(middleIndex int, key blockKey, replies *relayproto.Replies) []*entryCircuit {
	link, b := &e.middles.links[middleIndex], e.middles.blocks.find(key)
	if b == nil || replies.Len() == 0 {
		return link.sent
	}
	firstID, _ := replies.GetEntry(0)
	firstID = min(firstID, b.answeredIDs[middleIndex]+1)
	b.answeredIDs[middleIndex] = min(replies.LastBatchID, link.lastID)
	return link.sent[sort.Search(len(link.sent), func(index int) bool { return link.sent[index].id >= firstID }):]
}

// addReply adds a dummy if reply is nil.
func (e *entry) addReply(c *entryCircuit, key blockKey, isCertified bool, reply []byte) {
	s, bundle := c.owner.subscriber, e.extendBundle(c, key, isCertified, reply)
	if e.isComplete(s, bundle) {
		e.sendBundle(s, bundle)
	}
}

// addDummies completes the bundles only after the last dummy, because none of circuits expects a reply any more.
func (e *entry) addDummies(circuits []*entryCircuit, key blockKey) {
	bundles := make([]*replyBundle, len(circuits))
	for index, c := range circuits {
		bundles[index] = e.extendBundle(c, key, true, nil)
	}
	for index, c := range circuits {
		if s := c.owner.subscriber; e.isComplete(s, bundles[index]) {
			e.sendBundle(s, bundles[index])
		}
	}
}

// sendBundle does nothing if bundle was already sent. While the replies of a higher block are arriving, both share a write.
func (e *entry) sendBundle(s *subscriber, bundle *replyBundle) {
	if !e.queueBundles(s, func(_ *subscriber, other *replyBundle) bool { return other == bundle }) {
		return
	}
	if slices.ContainsFunc(s.bundles, func(other *replyBundle) bool { return other.isCertified && other.height > bundle.height }) {
		e.unflushed[s] = struct{}{}
	} else {
		e.flushOutbox(s)
	}
}

func (e *entry) flushOutbox(s *subscriber) {
	delete(e.unflushed, s)
	s.outbox.StartFlush()
}

func (e *entry) checkUnflushed(now rounds.Time) {
	e.unflushedAt = cmp.Or(e.unflushedAt, now)
	if now-e.unflushedAt >= e.Monitor.StretchTimeout(sharedWriteTimeout, maxSharedWriteTimeout) {
		for s := range e.unflushed {
			e.flushOutbox(s)
		}
	}
	if len(e.unflushed) == 0 {
		e.unflushedAt = 0
	}
}

// extendBundle sends the bundle at once if all bundles exceed Limits.BundledSize.
func (e *entry) extendBundle(c *entryCircuit, key blockKey, isCertified bool, reply []byte) *replyBundle {
	if reply == nil {
		reply = dummyReply[:key.getMiddleReplySize()]
	}
	c.repliedMask |= c.getHeightBit(key.height)
	s := c.owner.subscriber
	bundle := e.getBundle(s, key)
	e.bundleSize.Release(cap(bundle.message))
	bundle.message, bundle.isCertified = lightproto.ExtendReplies(bundle.message, c.owner.clientID, reply), isCertified
	e.bundleSize.AddUsedSize(cap(bundle.message))
	if e.bundleSize.GetUsedSize() > min(e.BundledSize, e.bundleSize.GetLimit()) {
		e.sendBundles(s, func(_ *subscriber, other *replyBundle) bool { return other == bundle })
	}
	return bundle
}

// getBundle starts a bundle if s has none for key.
func (e *entry) getBundle(s *subscriber, key blockKey) *replyBundle {
	for _, bundle := range s.bundles {
		if bundle.blockKey == key {
			return bundle
		}
	}
	const prefixSize = 64
	replies := lightproto.Replies{HeaderHash: key.hash, ReplySize: key.getMiddleReplySize()}
	bundle := &replyBundle{blockKey: key, addedTick: e.middles.tickCount}
	bundle.buffer = bufferpool.Get(prefixSize + onion.ClassCount*(2+replies.ReplySize))
	bundle.message = lightproto.Append(bundle.buffer.Bytes[:0], &replies)
	e.bundleSize.AddUsedSize(cap(bundle.message))
	s.bundles = append(s.bundles, bundle)
	return bundle
}

// isComplete is false while s has ended circuits to learn of, because the bundle then leaves with that notice.
func (e *entry) isComplete(s *subscriber, bundle *replyBundle) bool {
	return bundle.isCertified && s.endedCircuits == nil && !s.expectsReply(bundle.blockKey)
}

func (s *subscriber) expectsReply(key blockKey) bool {
	return slices.ContainsFunc(s.circuits, func(c *entryCircuit) bool { return c.expectsReply(key) })
}

// lacksCertificate selects the replies that a node can only retain for a recovery.
func (e *entry) lacksCertificate(_ *subscriber, bundle *replyBundle) bool {
	return !bundle.isCertified && e.isCertificateOverdue(bundle.addedTick)
}

// sendBundles writes the selected bundles of s, and whatever else its outbox holds, in one write.
func (e *entry) sendBundles(s *subscriber, isSelected func(*subscriber, *replyBundle) bool) {
	if e.queueBundles(s, isSelected) {
		e.flushOutbox(s)
	}
}

func (e *entry) queueBundles(s *subscriber, isSelected func(*subscriber, *replyBundle) bool) (hasQueued bool) {
	s.bundles = slices.DeleteFunc(s.bundles, func(bundle *replyBundle) bool {
		if !isSelected(s, bundle) {
			return false
		}
		e.bundleSize.Release(cap(bundle.message))
		if !bundle.isCertified && !e.announceTo(s, bundle.hash) {
			e.Runtime.CountDrop("reply_invalid")
			bundle.buffer.Release()
			return true
		}
		if bundle.isCertified && bundle.height != e.bundledHeight {
			e.bundledHeight = bundle.height
			e.Runtime.RecordStage("entry", bundle.height)
		}
		s.outbox.Enqueue(outbox.Message{Data: bundle.message, SampleHeight: bundle.height, Buffer: bundle.buffer})
		hasQueued = true
		return true
	})
	return hasQueued
}
