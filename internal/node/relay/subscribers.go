package relay

import (
	"bytes"
	"cmp"
	"maps"
	"sort"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/store/ledger"
)

const (
	// An entry reports lost circuits and admits subscribers once no circuit or relay has been lost for noticeDelay,
	// or after maxNoticeDelay. Relays that fail together then cost a light node one round of circuits.
	noticeDelay, maxNoticeDelay = 100 * time.Millisecond, 500 * time.Millisecond
	// These are the retry delays of a Refusal.
	notReadyRetryDelay, fullRetryDelay = time.Second, 30 * time.Second
	// reservationLifetime is how long a cancelled subscription counts toward the limit, so that
	// a node whose other relays are all full can return.
	reservationLifetime = 10 * time.Second
)

// subscriber is a client whose entry this relay is. Its fields are guarded by entry.mutex.
type subscriber struct {
	outbox       *outbox
	subscribedAt time.Time
	circuits     []*entryCircuit
	bundles      []*replyBundle
	// endedCircuits holds the encoded statuses that wait for the next notices.
	endedCircuits []byte
}

// noticeSchedule decides when entry.sendNotices runs.
type noticeSchedule struct {
	isPending, hasNewLoss bool
	dueAt, deadline       roundTime
}

// isDue resets the schedule when it returns true.
func (n *noticeSchedule) isDue(now roundTime) bool {
	if n.hasNewLoss {
		n.deadline = cmp.Or(n.deadline, now+maxNoticeDelay)
		n.dueAt, n.hasNewLoss = min(now+noticeDelay, n.deadline), false
	}
	if !n.isPending || now < n.dueAt {
		return false
	}
	*n = noticeSchedule{}
	return true
}

func (e *entry) scheduleNotices(hasLoss bool) {
	if !e.notices.isPending {
		e.rounds.wakeUp.notify()
	}
	e.notices.isPending, e.notices.hasNewLoss = true, e.notices.hasNewLoss || hasLoss
}

func (e *entry) handleSubscribe(c *client, request *lightproto.Subscribe) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if c.subscriber != nil {
		e.reservations[c] = time.Now().Add(reservationLifetime)
	}
	e.closeSubscription(c)
	if !request.IsCancelled {
		e.pendingSubscriptions[c] = request.Head
		e.scheduleNotices(false)
	}
}

// closeSubscription is removeSubscription, and tells the middles.
func (e *entry) closeSubscription(c *client) {
	if c.subscriber != nil {
		for _, closed := range c.subscriber.circuits {
			e.middles.queueClose(closed)
		}
	}
	e.removeSubscription(c)
}

// removeSubscription leaves the circuits to expire at their middles and exits. All of a node's
// standbys see it disconnect, and could match the closes with the help of a colluding exit.
func (e *entry) removeSubscription(c *client) {
	delete(e.pendingSubscriptions, c)
	s := c.subscriber
	if s == nil {
		return
	}
	for _, removed := range s.circuits {
		e.middles.removeCircuit(removed)
	}
	for _, bundle := range s.bundles {
		e.bundleSize -= cap(bundle.message)
		bundle.buffer.Release()
	}
	delete(e.subscribers, s)
	*s, c.subscriber = subscriber{}, nil
}

// dismissSubscribers sends all subscribers to other entries.
func (e *entry) dismissSubscribers() {
	for c := range e.clients {
		if c.subscriber != nil {
			e.closeSubscription(c)
			e.refuseClient(c, "client_dismissed", lightproto.Refusal{RetryDelay: fullRetryDelay})
		}
	}
}

func (e *entry) refuseClient(c *client, dropReason string, refusal lightproto.Refusal) {
	e.runtime.CountDrop(dropReason)
	c.outbox.enqueue(encodeMessage(&refusal))
	c.outbox.startFlush()
}

// sendNotices sends the statuses of ended circuits together with the hints that keep their
// replacements off the failed relays. Other subscribers get the hints with their next write.
func (e *entry) sendNotices() {
	hints := encodeSharedMessage(&lightproto.Hints{Incarnations: e.monitor.liveness.Load().incarnations})
	hasNewHints := !bytes.Equal(hints.data, e.hints.data)
	e.hints = hints
	for s := range e.subscribers {
		if hasNewHints {
			s.outbox.enqueue(hints)
		}
		if statuses := s.endedCircuits; statuses != nil {
			// The node ignores a reply that follows the end of its circuit. The lowest sample height sorts the statuses last.
			s.endedCircuits = nil
			e.queueBundles(s, func(*subscriber, *replyBundle) bool { return true })
			s.outbox.enqueue(queuedMessage{data: statuses, sampleHeight: 1})
			s.outbox.startFlush()
		}
	}
	if len(e.pendingSubscriptions) > 0 {
		e.answerSubscriptions()
	}
}

func (e *entry) isFull() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return len(e.subscribers) >= e.maxSubscriberCount
}

// answerSubscriptions admits subscribers up to the relay's capacity, and tells the others when to ask again.
func (e *entry) answerSubscriptions() {
	head := e.getHead()
	recent := e.listCertified(subtractHeights(head, recentHeightCount-1), head)
	getAges := sync.OnceValue(func() queuedMessage { return e.encodeCertificateAges(head) })
	now := time.Now()
	maps.DeleteFunc(e.reservations, func(_ *client, expiry time.Time) bool { return now.After(expiry) })
	for c, clientHead := range e.pendingSubscriptions {
		delete(e.reservations, c)
		delete(e.waitingClients, c)
		hasAskedToWait := c.hasAskedToWait.Swap(false)
		switch {
		case !e.isReady.Load():
			e.refuseClient(c, "client_refused_not_ready", lightproto.Refusal{RetryDelay: notReadyRetryDelay})
		case len(e.subscribers)+len(e.reservations) >= e.maxSubscriberCount:
			if hasAskedToWait {
				e.permitWaiting(c)
			}
			e.refuseClient(c, "client_refused_full", lightproto.Refusal{RetryDelay: fullRetryDelay, IsFull: true})
		default:
			// A node without a head starts at the newest block.
			if clientHead == 0 {
				e.queueRecords(c, selectFromHeight(recent, head))
			} else {
				e.queueRecords(c, selectFromHeight(recent, clientHead+1))
			}
			c.subscriber = &subscriber{outbox: &c.outbox, subscribedAt: time.Now()}
			e.subscribers[c.subscriber] = struct{}{}
			if c.hasAskedRevision.Load() {
				c.outbox.enqueue(getAges())
			}
			c.outbox.enqueue(e.hints)
			c.outbox.startFlush()
		}
	}
	clear(e.pendingSubscriptions)
}

// selectFromHeight returns the records from firstHeight on. records are in ascending order of height.
func selectFromHeight(records []ledger.Record, firstHeight uint64) []ledger.Record {
	return records[sort.Search(len(records), func(index int) bool { return records[index].Header.Height >= firstHeight }):]
}
