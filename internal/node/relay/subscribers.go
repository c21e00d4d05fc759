package relay

import (
	"bytes"
	"cmp"
	"sort"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/frontend"
	"github.com/baltra/dasnet/internal/node/relay/outbox"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/store/ledger"
)

const (
	// An entry reports lost circuits and admits subscribers once no circuit or relay has been lost for noticeDelay,
	// or after maxNoticeDelay. Relays that fail together then cost a light node one round of circuits.
	noticeDelay, maxNoticeDelay = 100 * time.Millisecond, 500 * time.Millisecond
)

// subscriber is a light node whose entry this relay is, and implements frontend.Subscription. Its fields are guarded by entry.mutex.
type subscriber struct {
	entry  *entry
	outbox *outbox.Outbox
	// subscribedAt is zero before the acceptance and after the end.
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

// subscribe accepts a light node with the next notices.
func (e *entry) subscribe(destination *outbox.Outbox, head uint64) frontend.Subscription {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	s := &subscriber{entry: e, outbox: destination}
	e.pendingSubscriptions[s] = head
	e.scheduleNotices(false)
	return s
}

// End leaves a departed node's circuits to expire at their middles and exits. All of its
// standbys see it disconnect, and could match the closes with the help of a colluding exit.
func (s *subscriber) End(isDeparture bool) {
	e := s.entry
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, removed := range s.circuits {
		e.middles.removeCircuit(removed)
		if !isDeparture {
			e.middles.queueClose(removed)
		}
	}
	for _, bundle := range s.bundles {
		e.bundleSize -= cap(bundle.message)
		bundle.buffer.Release()
	}
	delete(e.pendingSubscriptions, s)
	delete(e.subscribers, s)
	s.subscribedAt, s.circuits, s.bundles, s.endedCircuits = time.Time{}, nil, nil, nil
}

// sendNotices sends the statuses of ended circuits together with the hints that keep their
// replacements off the failed relays. Other subscribers get the hints with their next write.
func (e *entry) sendNotices() {
	hints := outbox.EncodeShared(&lightproto.Hints{Incarnations: e.monitor.liveness.Load().incarnations})
	hasNewHints := !bytes.Equal(hints.Data, e.hints.Data)
	e.hints = hints
	for s := range e.subscribers {
		if hasNewHints {
			s.outbox.Enqueue(hints)
		}
		if statuses := s.endedCircuits; statuses != nil {
			// The node ignores a reply that follows the end of its circuit. The lowest sample height sorts the statuses last.
			s.endedCircuits = nil
			e.queueBundles(s, func(*subscriber, *replyBundle) bool { return true })
			s.outbox.Enqueue(outbox.Message{Data: statuses, SampleHeight: 1})
			s.outbox.StartFlush()
		}
	}
	if len(e.pendingSubscriptions) > 0 {
		e.answerSubscriptions()
	}
}

func (e *entry) answerSubscriptions() {
	head := e.getHead()
	recent := e.listCertified(subtractHeights(head, recentHeightCount-1), head)
	ages := outbox.EncodeShared(e.catalog.GetCertificateAges())
	for s, clientHead := range e.pendingSubscriptions {
		firstHeight := clientHead + 1
		if clientHead == 0 { // A node without a head starts at the newest block.
			firstHeight = head
		}
		for _, message := range e.catalog.DescribeRecords(selectFromHeight(recent, firstHeight)...) {
			s.outbox.Enqueue(outbox.Encode(message))
		}
		s.subscribedAt = time.Now()
		e.subscribers[s] = struct{}{}
		s.outbox.Enqueue(ages)
		s.outbox.Enqueue(e.hints)
		s.outbox.StartFlush()
	}
	clear(e.pendingSubscriptions)
}

// selectFromHeight returns the records from firstHeight on. records are in ascending order of height.
func selectFromHeight(records []ledger.Record, firstHeight uint64) []ledger.Record {
	return records[sort.Search(len(records), func(index int) bool { return records[index].Header.Height >= firstHeight }):]
}
