package circuit

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/catalog"
	"github.com/baltra/dasnet/internal/node/relay/frontend"
	"github.com/baltra/dasnet/internal/node/relay/outbox"
	"github.com/baltra/dasnet/internal/node/relay/rounds"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/store/ledger"
)

const (
	// An entry reports lost circuits and admits subscribers once no circuit or relay has been lost for noticeDelay,
	// or after maxNoticeDelay. Relays that fail together then cost a light node one round of circuits.
	noticeDelay, maxNoticeDelay = 100 * time.Millisecond, 500 * time.Millisecond
	// Hints that differ only in weights join the next write at once if one has fallen, and otherwise at most once per weightInterval.
	weightInterval = 16 * time.Second
	// minDepartureCount is the least number of disconnected nodes whose circuits are closed together.
	minDepartureCount = 64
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
	dueAt, deadline       rounds.Time
}

// isDue resets the schedule when it returns true.
func (n *noticeSchedule) isDue(now rounds.Time) bool {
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
		e.Rounds.WakeUp()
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

// End implements frontend.Subscription.
func (s *subscriber) End(isDeparture bool) {
	e := s.entry
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, removed := range s.circuits {
		e.middles.removeCircuit(removed)
		if !isDeparture {
			e.middles.addClose(removed)
		}
	}
	if isDeparture && len(s.circuits) > 0 {
		e.departures = append(e.departures, s.circuits)
	}
	for _, bundle := range s.bundles {
		e.bundleSize.Release(cap(bundle.message))
		bundle.buffer.Release()
	}
	delete(e.pendingSubscriptions, s)
	delete(e.subscribers, s)
	delete(e.unflushed, s)
	s.subscribedAt, s.circuits, s.bundles, s.endedCircuits = time.Time{}, nil, nil, nil
}

// closeDepartedCircuits waits for minDepartureCount nodes that still have circuits. All of a
// node's standbys see it disconnect, and could match a smaller batch with the help of a colluding exit.
func (e *entry) closeDepartedCircuits() {
	head := e.GetHead()
	e.departures = slices.DeleteFunc(e.departures, func(circuits []*entryCircuit) bool {
		return !slices.ContainsFunc(circuits, func(c *entryCircuit) bool { return c.needsClose(head) })
	})
	if len(e.departures) < minDepartureCount {
		return
	}
	for _, c := range slices.Concat(e.departures...) {
		e.middles.addClose(c)
	}
	e.departures = nil
}

// hasNewWeights needs no quota for a decrease, which the slow rise of a weight bounds.
func (e *entry) hasNewWeights() bool {
	weights := e.Monitor.GetTable().Weights
	for relayIndex, hinted := range e.hintedWeights {
		if weights[relayIndex] < hinted {
			return true
		}
	}
	return e.hintedWeights != nil && !slices.Equal(weights, e.hintedWeights) && e.weightQuota.Allow()
}

// updateHints queues changed hints for each subscriber's next write.
func (e *entry) updateHints() {
	table := e.Monitor.GetTable()
	e.hintedWeights = table.Weights
	hints := &lightproto.Hints{Incarnations: table.Incarnations}
	if slices.Min(table.Weights) < lightproto.FullWeight {
		hints.Weights = table.Weights
	}
	if encoded := outbox.EncodeShared(hints); !bytes.Equal(encoded.Data, e.hints.Data) {
		for s := range e.subscribers {
			s.outbox.ReplaceShared(e.hints, encoded)
		}
		e.hints = encoded
	}
}

// sendNotices sends the statuses of ended circuits together with the hints that keep their
// replacements off the failed relays. Other subscribers get the hints with their next write.
func (e *entry) sendNotices() {
	e.updateHints()
	for s := range e.subscribers {
		if statuses := s.endedCircuits; statuses != nil {
			// The node ignores a reply that follows the end of its circuit. The lowest sample height sorts the statuses last.
			s.endedCircuits = nil
			e.queueBundles(s, func(*subscriber, *replyBundle) bool { return true })
			s.outbox.Enqueue(outbox.Message{Data: statuses, SampleHeight: 1})
			e.flushOutbox(s)
		}
	}
	if len(e.pendingSubscriptions) > 0 {
		e.answerSubscriptions()
	}
}

func (e *entry) answerSubscriptions() {
	head := e.GetHead()
	recent := catalog.ListCertified(e.Ledger, max(e.History.FindLowestRecentHeight(), 1), head)
	ages := outbox.EncodeShared(e.Catalog.GetCertificateAges())
	for s, clientHead := range e.pendingSubscriptions {
		firstHeight := clientHead + 1
		if clientHead == 0 { // A node without a head starts at the newest block.
			firstHeight = head
		}
		for _, message := range e.Catalog.DescribeRecords(selectFromHeight(recent, firstHeight)...) {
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
