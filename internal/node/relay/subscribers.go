package relay

import (
	"bytes"
	"slices"
	"sort"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/store/ledger"
)

const (
	// noticeBatchDelay is how long an entry collects changes of hints, lost circuits and new
	// subscribers, so that relays that fail together cost a light node one round of circuits.
	noticeBatchDelay = 100 * time.Millisecond
	// maxNoticeDelayCount bounds the repetitions of that delay while further relays fail.
	maxNoticeDelayCount = 5
	// These are the retry delays of a Refusal.
	notReadyRetryDelay, fullRetryDelay = time.Second, 30 * time.Second
)

// subscriber is a client whose entry this relay is. Its fields are guarded by entry.mutex.
type subscriber struct {
	outbox       *outbox
	subscribedAt time.Time
	circuits     []*entryCircuit
	bundles      []*replyBundle
	// endedCircuits holds the encoded statuses that wait for the next notices.
	endedCircuits []byte
	// flushAt is when messages leave that wait for a complete bundle. It is zero if there are none.
	flushAt time.Time
}

func (e *entry) handleSubscribe(c *client, request *lightproto.Subscribe) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.cancelSubscription(c)
	if !request.IsCancelled {
		e.applicants[c] = request.Head
		e.hasNotices.notify()
	}
}

func (e *entry) cancelSubscription(c *client) {
	delete(e.applicants, c)
	if c.subscriber == nil {
		return
	}
	for _, circuit := range slices.Backward(c.subscriber.circuits) {
		e.removeCircuit(circuit)
	}
	delete(e.subscribers, c.subscriber)
	c.subscriber = nil
}

// flushNotices sends the statuses of ended circuits together with the hints that keep their
// replacements off the failed relays. Other subscribers get the hints with their next write.
func (e *entry) flushNotices() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.hasRelayFailure && e.noticeDelayCount < maxNoticeDelayCount {
		e.hasRelayFailure = false
		e.noticeDelayCount++
		e.hasNotices.notify()
		return
	}
	e.noticeDelayCount = 0
	hints := encodeSharedMessage(e.monitor.getHints())
	hasNewHints := !bytes.Equal(hints.data, e.hints.data)
	e.hints = hints
	for s := range e.subscribers {
		if hasNewHints {
			s.outbox.enqueue(hints)
		}
		if s.endedCircuits != nil {
			// The lowest sample height sorts the statuses after the last replies of their circuits.
			e.queueBundles(s)
			s.outbox.enqueue(queuedMessage{data: s.endedCircuits, sampleHeight: 1})
			s.outbox.startFlush()
			s.endedCircuits = nil
		}
	}
	if len(e.applicants) > 0 {
		e.answerApplicants()
	}
}

// answerApplicants admits subscribers up to the relay's capacity, and tells the others when to ask again.
func (e *entry) answerApplicants() {
	head := e.getHead()
	recent := e.listCertified(subtractHeights(head, recentHeightCount-1), head)
	for c, clientHead := range e.applicants {
		switch {
		case !e.isReady.Load():
			e.runtime.CountDrop("client_refused_not_ready")
			c.outbox.enqueue(encodeMessage(&lightproto.Refusal{RetryDelay: notReadyRetryDelay}))
		case len(e.subscribers) >= e.maxSubscriberCount:
			e.runtime.CountDrop("client_refused_full")
			c.outbox.enqueue(encodeMessage(&lightproto.Refusal{RetryDelay: fullRetryDelay}))
		default:
			// A node without a head starts at the newest block.
			if clientHead == 0 {
				e.queueRecords(c, selectFromHeight(recent, head))
			} else {
				e.queueRecords(c, selectFromHeight(recent, clientHead+1))
			}
			c.outbox.enqueue(e.hints)
			c.subscriber = &subscriber{outbox: &c.outbox, subscribedAt: time.Now()}
			e.subscribers[c.subscriber] = struct{}{}
		}
		c.outbox.startFlush()
	}
	clear(e.applicants)
}

// selectFromHeight returns the records from firstHeight on. records are in ascending order of height.
func selectFromHeight(records []ledger.Record, firstHeight uint64) []ledger.Record {
	return records[sort.Search(len(records), func(index int) bool { return records[index].Header.Height >= firstHeight }):]
}
