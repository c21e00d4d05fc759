package frontend

import (
	"maps"
	"runtime"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/baltra/dasnet/internal/node/relay/outbox"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
)

const (
	// These are the retry delays of a Refusal.
	notReadyRetryDelay, fullRetryDelay = time.Second, 30 * time.Second
	// reservationLifetime is how long a cancelled subscription counts toward the limit, so that
	// a node whose other relays are all full can return.
	reservationLifetime = 10 * time.Second
	// Refused nodes may wait only while the relay has at most waitingConnectionsPerClient connections
	// per subscriber of its limit. The rest of connectionsPerClient stays free for the standbys of admitted nodes.
	waitingConnectionsPerClient = connectionsPerClient - 1
)

// clientTable holds all connections, and decides which of them are subscribers.
// It calls subscribe and Subscription.End under its mutex.
type clientTable struct {
	subscribe func(*outbox.Outbox, uint64) Subscription
	countDrop func(reason string)
	sessions  sync.WaitGroup

	mutex              sync.Mutex
	isClosed           bool
	maxSubscriberCount int
	// requestTimes has every connection. The value is zero unless the node wants this relay as its entry, since that time.
	requestTimes  map[*client]time.Time
	subscriptions map[*client]Subscription
	reservations  map[*client]time.Time // The expiry times; see reservationLifetime.
	waiting       map[*client]struct{}  // See permitWaiting.
	joins         joinSchedule
}

func newClientTable(subscribe func(*outbox.Outbox, uint64) Subscription, countDrop func(string)) *clientTable {
	return &clientTable{
		subscribe: subscribe, countDrop: countDrop, maxSubscriberCount: Options{}.getMaxClientCount(),
		requestTimes: map[*client]time.Time{}, subscriptions: map[*client]Subscription{},
		reservations: map[*client]time.Time{}, waiting: map[*client]struct{}{}, joins: newJoinSchedule(runtime.GOMAXPROCS(0)),
	}
}

func (t *clientTable) registerMetrics(registry prometheus.Registerer) {
	registerCount := func(name, help string, getCount func() int) {
		registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			t.mutex.Lock()
			defer t.mutex.Unlock()
			return float64(getCount())
		}))
	}
	registerCount("dasnet_relay_clients", "Light nodes whose entry is this relay.", func() int { return len(t.subscriptions) })
	registerCount("dasnet_relay_max_clients", "The limit of dasnet_relay_clients.", func() int { return t.maxSubscriberCount })
	registerCount("dasnet_relay_connections", "Connections of light nodes.", func() int { return len(t.requestTimes) })
}

func (t *clientTable) setMaxSubscriberCount(count int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.maxSubscriberCount = count
}

// add returns false after closeAll. It closes one waiting client if c needs its slot.
func (t *clientTable) add(c *client) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isClosed {
		return false
	}
	t.sessions.Add(1)
	t.requestTimes[c] = time.Time{}
	if !t.hasSpareConnections() {
		for evicted := range t.waiting {
			delete(t.waiting, evicted)
			evicted.outbox.Close()
			break
		}
	}
	return true
}

func (t *clientTable) remove(c *client) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.endSubscription(c, true)
	t.joins.cancel(c)
	delete(t.reservations, c)
	delete(t.waiting, c)
	delete(t.requestTimes, c)
	t.sessions.Done()
}

// closeAll ends every session and waits for them.
func (t *clientTable) closeAll() {
	t.mutex.Lock()
	t.isClosed = true
	t.mutex.Unlock()
	for _, closed := range t.listOutboxes() {
		closed.Close()
	}
	t.sessions.Wait()
}

func (t *clientTable) listOutboxes() []*outbox.Outbox {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	outboxes := make([]*outbox.Outbox, 0, len(t.requestTimes))
	for c := range t.requestTimes {
		outboxes = append(outboxes, c.outbox)
	}
	return outboxes
}

// visitClients calls visit under the mutex for each connection, with its element of requestTimes.
func (t *clientTable) visitClients(visit func(c *client, requestedAt time.Time)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for c, requestedAt := range t.requestTimes {
		visit(c, requestedAt)
	}
}

// getSubscription returns nil unless c is a subscriber.
func (t *clientTable) getSubscription(c *client) Subscription {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.subscriptions[c]
}

func (t *clientTable) endSubscription(c *client, isDeparture bool) (wasSubscribed bool) {
	subscription := t.subscriptions[c]
	if subscription != nil {
		subscription.End(isDeparture)
		delete(t.subscriptions, c)
	}
	return subscription != nil
}

// handleSubscribe admits c within the relay's capacity, or tells it when to ask again.
func (t *clientTable) handleSubscribe(c *client, request *lightproto.Subscribe, isReady bool) {
	now := time.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	wasSubscribed := t.endSubscription(c, false)
	if request.IsCancelled {
		t.joins.cancel(c)
		if t.requestTimes[c] = (time.Time{}); wasSubscribed {
			t.reservations[c] = now.Add(reservationLifetime)
		}
		return
	}
	if t.requestTimes[c].IsZero() {
		t.requestTimes[c] = now
	}
	delete(t.reservations, c)
	delete(t.waiting, c)
	if !isReady {
		t.refuse(c, "client_refused_not_ready", lightproto.Refusal{RetryDelay: notReadyRetryDelay, Reason: lightproto.RefusalNotReady})
	} else if t.isFull(now) {
		t.joins.cancel(c)
		t.refuse(c, "client_refused_full", lightproto.Refusal{RetryDelay: fullRetryDelay, Reason: lightproto.RefusalFull, MayWait: t.permitWaiting(c)})
	} else if delay := t.joins.admit(c, now); delay > 0 {
		t.refuse(c, "client_refused_busy", lightproto.Refusal{RetryDelay: delay, Reason: lightproto.RefusalBusy})
	} else {
		t.subscriptions[c] = t.subscribe(c.outbox, request.Head)
	}
}

func (t *clientTable) isFull(now time.Time) bool {
	if len(t.subscriptions)+len(t.reservations) >= t.maxSubscriberCount {
		maps.DeleteFunc(t.reservations, func(_ *client, expiry time.Time) bool { return now.After(expiry) })
	}
	return len(t.subscriptions)+len(t.reservations) >= t.maxSubscriberCount
}

func (t *clientTable) hasSpareConnections() bool {
	return len(t.requestTimes) <= waitingConnectionsPerClient*t.maxSubscriberCount
}

// permitWaiting reports whether a refused client may stay connected. Each may
// download fraud proofs, so there are no more of them than subscribers.
func (t *clientTable) permitWaiting(c *client) bool {
	if !t.hasSpareConnections() || len(t.waiting) >= t.maxSubscriberCount {
		return false
	}
	t.waiting[c] = struct{}{}
	return true
}

func (t *clientTable) dismiss() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for c := range t.subscriptions {
		t.endSubscription(c, false)
		t.requestTimes[c] = time.Time{}
		t.refuse(c, "client_dismissed", lightproto.Refusal{RetryDelay: fullRetryDelay, Reason: lightproto.RefusalDismissed})
	}
}

func (t *clientTable) refuse(c *client, dropReason string, refusal lightproto.Refusal) {
	t.countDrop(dropReason)
	c.queueMessages(&refusal)
	c.outbox.StartFlush()
}
