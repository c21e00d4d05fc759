package relay

import (
	"bytes"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
)

const (
	// An incomplete bundle is sent pushBundleTimeout after its last reply. It yields no verdict, and on a slow network a shorter
	// timeout multiplies the writes. A circuit opened after its block may supply the last sample, so its reply waits only
	// lateBundleTimeout, and as long again for each other such circuit.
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
	message *lightproto.Replies
	height  uint64
	// missingCount circuits have not replied, of which missingLateCount were opened after the block.
	missingCount, missingLateCount int
	hasLateReply                   bool
	startedAt, updatedAt           time.Time
}

// countMissing adds delta to the counts that circuit belongs to.
func (b *replyBundle) countMissing(circuit *entryCircuit, delta int) {
	if b.missingCount += delta; b.height <= circuit.headAtOpen {
		b.missingLateCount += delta
	}
}

func (b *replyBundle) isDue(now time.Time) bool {
	timeout := pushBundleTimeout
	if b.hasLateReply {
		timeout = min(timeout, time.Duration(1+b.missingLateCount)*lateBundleTimeout)
	}
	return b.missingCount <= 0 || now.Sub(b.updatedAt) > timeout
}

func (c *entryCircuit) awaitsReply(height uint64) bool {
	return c.heights.Contains(height) && c.replyMask>>(height-c.heights.First)&1 == 0
}

// adjustBundles accounts for a circuit that opens (delta 1) or ends (delta -1) while bundles are incomplete.
func (c *client) adjustBundles(circuit *entryCircuit, delta int) {
	for _, bundle := range c.bundles {
		if circuit.awaitsReply(bundle.height) {
			bundle.countMissing(circuit, delta)
		}
	}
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
	if record.Rejected {
		return
	}
	now := time.Now()
	for circuitID, reply := range replies.All() {
		circuit := e.links[middleIndex].circuits[circuitID]
		if circuit == nil || !circuit.heights.Contains(replies.Height) || circuit.replyCount >= maxCircuitReplyCount {
			continue
		}
		circuit.replyCount++
		bundle := e.getBundle(circuit.client, replies, now)
		bundle.message.Add(circuit.clientID, reply)
		bundle.updatedAt, bundle.hasLateReply = now, bundle.hasLateReply || replies.Height <= circuit.headAtOpen
		circuit.replyMask |= 1 << (replies.Height - circuit.heights.First)
		if bundle.countMissing(circuit, -1); bundle.missingCount <= 0 {
			e.sendDueBundles(circuit.client, now)
		}
	}
}

// getBundle starts a bundle if c has none for the block of replies.
func (e *entry) getBundle(c *client, replies *relayproto.Replies, now time.Time) *replyBundle {
	for _, bundle := range c.bundles {
		if bundle.message.HeaderHash == replies.HeaderHash {
			return bundle
		}
	}
	bundle := &replyBundle{message: repliesPool.Get().(*lightproto.Replies), height: replies.Height, startedAt: now}
	coveringCount := 0
	for _, circuit := range c.circuits {
		if circuit.awaitsReply(replies.Height) {
			bundle.countMissing(circuit, 1)
		} else if circuit.heights.Contains(replies.Height) {
			coveringCount++
		}
	}
	if bundle.missingCount == 0 { // A second header for the height.
		bundle.missingCount = coveringCount
	}
	entries := slices.Grow(bundle.message.Entries[:0], bundle.missingCount*(2+replies.ReplySize))
	*bundle.message = lightproto.Replies{HeaderHash: replies.HeaderHash, ReplySize: replies.ReplySize, Entries: entries}
	c.bundles, e.waiting[c] = append(c.bundles, bundle), struct{}{}
	return bundle
}

func (e *entry) sendDueBundles(c *client, now time.Time) {
	c.bundles = slices.DeleteFunc(c.bundles, func(bundle *replyBundle) bool {
		isDue := bundle.isDue(now)
		if isDue {
			e.clients.recordDelivery(bundle.message.HeaderHash)
			c.outbox.send(bundle.message)
			e.runtime.ObserveStage("entry", now.Sub(bundle.startedAt))
		}
		return isDue
	})
	if len(c.bundles) == 0 {
		delete(e.waiting, c)
	}
}

func (e *entry) discardBundles(hash header.Hash) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for c := range e.waiting {
		c.bundles = slices.DeleteFunc(c.bundles, func(bundle *replyBundle) bool { return bundle.message.HeaderHash == hash })
	}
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
		e.sendDueBundles(c, now)
		e.hasReplies.notify()
	}
}

func getEntryReplySize(sampled header.Header) int {
	return sampled.Commitment.Geometry().SampleSize() + onion.ExitReplyOverhead + onion.MiddleReplyOverhead
}
