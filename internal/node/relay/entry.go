package relay

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
)

// entry serves the connections of light nodes. It knows which connection owns a
// circuit and the circuit's middle, but not its exit or its cells.
type entry struct {
	*peers
	monitor            *monitor
	uploads            *uploadRouter
	offerHeader        func(header.Header) error
	maxSubscriberCount int
	uncertifiedQuota   *rate.Limiter
	proofs             proofCache

	sessionContext context.Context
	endSessions    context.CancelFunc
	sessions       sync.WaitGroup

	isReady      atomic.Bool
	outboxSize   atomic.Int64
	oldestHeight atomic.Uint64
	// promptAt is the last time at which measureLoad found no block that most circuits await.
	promptAt atomic.Pointer[time.Time]
	// drainedAt is when the slowest relays are expected to have cleared a backlog of blocks.
	drainedAt atomic.Pointer[time.Time]

	hasRequests, hasRenewals, hasNotices signal

	mutex       sync.Mutex
	measuredAt  time.Time
	clients     map[*client]struct{}
	applicants  map[*client]uint64 // The heads of the clients whose Subscribe has no answer yet.
	subscribers map[*subscriber]struct{}
	links       []middleLink // By middle index.
	circuitIDs  []uint64     // The last ID used toward each middle.
	hints       queuedMessage
	// hasRelayFailure is set by each failure of a relay, and noticeDelayCount counts the flushes that it has postponed.
	hasRelayFailure  bool
	noticeDelayCount int
	scheduled        map[header.Hash]time.Time
	announced        map[header.Hash]*announcedHeader
}

func newEntry(links *peers, monitor *monitor, uploads *uploadRouter, offerHeader func(header.Header) error) *entry {
	e := &entry{
		peers: links, monitor: monitor, uploads: uploads, offerHeader: offerHeader,
		maxSubscriberCount: Options{}.getMaxClientCount(),
		uncertifiedQuota:   rate.NewLimiter(uncertifiedRate, uncertifiedBurst),
		hasRequests:        newSignal(), hasRenewals: newSignal(), hasNotices: newSignal(),
		clients: map[*client]struct{}{}, applicants: map[*client]uint64{}, subscribers: map[*subscriber]struct{}{},
		links: make([]middleLink, links.relayCount()), circuitIDs: newCircuitIDs(links.relayCount()),
		scheduled: map[header.Hash]time.Time{}, announced: map[header.Hash]*announcedHeader{},
	}
	e.sessionContext, e.endSessions = context.WithCancel(context.Background())
	e.promptAt.Store(&time.Time{})
	e.drainedAt.Store(&time.Time{})
	for index := range e.links {
		e.links[index].circuits = map[uint64]*entryCircuit{}
	}
	handleFrames(links, relayproto.KindEntryStatuses, relayproto.MaxBatchFrameSize, relayproto.DecodeStatuses, e.handleStatuses)
	handleFrames(links, relayproto.KindEntryReplies, relayproto.MaxRepliesFrameSize, relayproto.DecodeReplies, e.handleReplies)
	monitor.subscribers = append(monitor.subscribers, e.handleRelayChange)
	e.registerCount("dasnet_relay_clients", "Light nodes whose entry is this relay.", func() int { return len(e.subscribers) })
	e.registerCount("dasnet_relay_connections", "Connections of light nodes.", func() int { return len(e.clients) })
	return e
}

func (e *entry) registerCount(name, help string, getCount func() int) {
	e.registerGauge(name, help, func() int {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		return getCount()
	})
}

func (e *entry) listTasks() []task {
	return []task{
		pacedTask(e.hasRequests, requestBatchDelay, e.flushRequests),
		batchTask(e.hasRenewals, renewalBatchDelay, e.hasRequests.notify),
		batchTask(e.hasNotices, noticeBatchDelay, e.flushNotices),
		repeatTask(sweepInterval, e.flushOverdue),
		repeatTask(expiryInterval, e.expireCircuits),
		e.newCallTask(),
	}
}
