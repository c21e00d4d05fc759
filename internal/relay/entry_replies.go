package relay

import (
	"bytes"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/header"
	"github.com/baltra/dasnet/internal/lightproto"
	"github.com/baltra/dasnet/internal/onion"
	"github.com/baltra/dasnet/internal/relayproto"
)

const (
	// An incomplete bundle is sent pushBundleTimeout after its last reply. It yields no verdict, and on a slow network
	// a shorter timeout multiplies the writes. A circuit opened after its block may supply the last sample, so its reply waits less.
	pushBundleTimeout, lateBundleTimeout = time.Second, 60 * time.Millisecond
	bundleSweepInterval                  = 30 * time.Millisecond
	// earlyRepliesTimeout is how long replies wait for this relay to learn their header.
	earlyRepliesTimeout = 5 * time.Second
	// maxEarlyRepliesSize bounds those replies over all middles.
	maxEarlyRepliesSize  = 128 << 20
	maxEarlyRepliesCount = 32 // Frames per middle.
)

// replyBundle collects one client's replies for one block, so that they cost one write.
type replyBundle struct {
	message             *lightproto.Replies
	missingCount        int
	hasLateReply        bool
	startedAt, deadline time.Time
}

// earlyReplies arrived before their header.
type earlyReplies struct {
	replies  *relayproto.Replies
	deadline time.Time
}

func (e *entry) handleReplies(middleIndex int, replies *relayproto.Replies) {
	isAnnounced := e.clients.ensureAnnounced(replies.HeaderHash)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	defer e.hasReplies.notify()
	if isAnnounced {
		e.bundleReplies(middleIndex, replies)
		return
	}
	link, size := &e.links[middleIndex], len(replies.Entries)
	for _, early := range link.earlyReplies {
		size += len(early.replies.Entries)
	}
	if size > maxEarlyRepliesSize/len(e.links) || len(link.earlyReplies) >= maxEarlyRepliesCount {
		e.runtime.CountDrop("reply_for_unknown_header")
		return
	}
	replies.Entries = bytes.Clone(replies.Entries)
	link.earlyReplies = append(link.earlyReplies, earlyReplies{replies, time.Now().Add(earlyRepliesTimeout)})
}

func (e *entry) bundleReplies(middleIndex int, replies *relayproto.Replies) {
	record, found := e.ledger.Get(replies.HeaderHash)
	if !found || record.Header.Height != replies.Height || replies.ReplySize != getEntryReplySize(record.Header) {
		e.runtime.CountDrop("reply_mismatches_header")
		return
	}
	now := time.Now()
	for circuitID, reply := range replies.All() {
		circuit := e.links[middleIndex].circuits[circuitID]
		if circuit == nil || !circuit.heights.Contains(replies.Height) || circuit.replyCount >= maxCircuitReplyCount {
			continue
		}
		circuit.replyCount++
		c := circuit.client
		bundle := c.bundles[replies.HeaderHash]
		if bundle == nil {
			bundle = e.startBundle(c, replies, now)
		}
		bundle.message.Add(circuit.clientID, reply)
		bundle.hasLateReply = bundle.hasLateReply || replies.Height <= circuit.headAtOpen
		if bundle.deadline = now.Add(pushBundleTimeout); bundle.hasLateReply {
			bundle.deadline = now.Add(lateBundleTimeout)
		}
		circuit.replyMask |= 1 << (replies.Height - circuit.heights.First)
		if bundle.missingCount--; bundle.missingCount <= 0 {
			e.sendBundle(c, bundle, now)
		}
	}
}

func (e *entry) startBundle(c *client, replies *relayproto.Replies, now time.Time) *replyBundle {
	bundle := &replyBundle{message: repliesPool.Get().(*lightproto.Replies), startedAt: now}
	coveringCount := 0
	for _, circuit := range c.circuits {
		if circuit.heights.Contains(replies.Height) {
			coveringCount++
			bundle.missingCount += int(^circuit.replyMask >> (replies.Height - circuit.heights.First) & 1)
		}
	}
	if bundle.missingCount == 0 { // A second header for the height.
		bundle.missingCount = coveringCount
	}
	entries := slices.Grow(bundle.message.Entries[:0], bundle.missingCount*(2+replies.ReplySize))
	*bundle.message = lightproto.Replies{HeaderHash: replies.HeaderHash, ReplySize: replies.ReplySize, Entries: entries}
	c.bundles[replies.HeaderHash] = bundle
	e.waiting[c] = struct{}{}
	return bundle
}

func (e *entry) sendBundle(c *client, bundle *replyBundle, now time.Time) {
	if delete(c.bundles, bundle.message.HeaderHash); len(c.bundles) == 0 {
		delete(e.waiting, c)
	}
	c.outbox.send(bundle.message)
	e.runtime.ObserveStage("entry", now.Sub(bundle.startedAt))
}

func (e *entry) flushOverdueReplies() {
	now := time.Now()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for middleIndex := range e.links {
		link := &e.links[middleIndex]
		link.earlyReplies = slices.DeleteFunc(link.earlyReplies, func(early earlyReplies) bool {
			if e.clients.ensureAnnounced(early.replies.HeaderHash) {
				e.bundleReplies(middleIndex, early.replies)
				return true
			}
			e.hasReplies.notify()
			return now.After(early.deadline)
		})
	}
	for c := range e.waiting {
		for _, bundle := range c.bundles {
			if now.After(bundle.deadline) {
				e.sendBundle(c, bundle, now)
			}
		}
		e.hasReplies.notify()
	}
}

func getEntryReplySize(sampled header.Header) int {
	return sampled.Commitment.Geometry().SampleSize() + onion.ExitReplyOverhead + onion.MiddleReplyOverhead
}
