package relay

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
	"github.com/baltra/dasnet/internal/server/dispersal"
)

var entryHop = hopConfig{
	requestKind: relayproto.KindMiddleRequests, closeKind: relayproto.KindMiddleCloses, extensionCount: 2,
	minTimeout: 2 * time.Second, archiveTimeout: middleHop.archiveTimeout + 3*time.Second, nextHopTimeout: middleHop.minTimeout,
}

// entry serves the connections of light nodes. It knows which connection owns a
// circuit and the circuit's middle, but not its exit or its cells.
type entry struct {
	*peers
	monitor             *monitor
	uploads             *uploadRouter
	offerHeader         func(header.Header) error
	isOverRateLimit     func(header.Hash) bool
	maxSubscriberCount  int
	uncertifiedQuota    *rate.Limiter
	fraudNoticeQuota    *rate.Limiter
	maxSeriesProofBytes int
	proofs              proofCache

	replica          *dispersal.Replica
	linkChangeCounts []atomic.Uint64 // By relay index.

	sessionContext context.Context
	endSessions    context.CancelFunc
	sessions       sync.WaitGroup

	isReady      atomic.Bool
	outboxLimit  outboxLimit
	oldestHeight atomic.Uint64
	filter       *replyFilter
	gapQueries   missingHeightsQueries

	mutex                sync.Mutex
	clients              map[*client]struct{}
	pendingSubscriptions map[*client]uint64 // The heads of the clients whose Subscribe has no answer yet.
	subscribers          map[*subscriber]struct{}
	waitingClients       map[*client]struct{}  // See permitWaiting.
	reservations         map[*client]time.Time // The expiry times; see reservationLifetime.
	middles              *hop[entryState]
	// bundleSize counts the bytes of all bundles. bundledHeight is the height of the last one that was written.
	bundleSize    int
	bundledHeight uint64
	notices       noticeSchedule
	hints         queuedMessage
	// scheduled holds the tick at which each uncertified header is announced.
	scheduled map[header.Hash]int
	announced map[header.Hash]*announcedHeader
	// certifiedHeight trails the head until the head's replies are expected.
	certifiedHeight uint64
	// recentEvidence holds the headers of the last maxRecentEvidenceCount broadcasts, oldest first.
	recentEvidence []blockKey
	pollTable
}

func newEntry(links *peers, monitor *monitor, uploads *uploadRouter, replica *dispersal.Replica) *entry {
	e := &entry{
		peers: links, monitor: monitor, uploads: uploads, offerHeader: replica.OfferLostHeader, isOverRateLimit: replica.IsOverRateLimit,
		maxSubscriberCount:  Options{}.getMaxClientCount(),
		maxSeriesProofBytes: defaultMaxSeriesProofBytes,
		uncertifiedQuota:    rate.NewLimiter(uncertifiedRate, uncertifiedBurst),
		fraudNoticeQuota:    rate.NewLimiter(rate.Every(links.runtime.Network.MinBlockInterval/lightproto.NoticesPerInterval), lightproto.NoticeBurst),
		waitingClients:      map[*client]struct{}{},
		reservations:        map[*client]time.Time{},
		clients:             map[*client]struct{}{}, pendingSubscriptions: map[*client]uint64{}, subscribers: map[*subscriber]struct{}{},
		middles:   newHop[entryState](links, monitor, entryHop),
		scheduled: map[header.Hash]int{}, announced: map[header.Hash]*announcedHeader{}, certifiedHeight: links.getHead(),
		pollTable: pollTable{watches: map[*client]lightproto.Poll{}},
	}
	e.outboxLimit.isExceeded, e.outboxLimit.onOverflow = newSignal(), func() { links.runtime.CountDrop("client_not_reading") }
	e.replica, e.linkChangeCounts = replica, make([]atomic.Uint64, links.relayCount())
	e.recentEvidence = loadRecentEvidence(links.ledger)
	e.sessionContext, e.endSessions = context.WithCancel(context.Background())
	e.filter = newReplyFilter(links, relayproto.KindEntryReplies, blockKey.getMiddleReplySize, e.handleReplies)
	handleFrames(links, relayproto.KindEntryStatuses, relayproto.MaxBatchFrameSize, relayproto.DecodeStatuses, e.handleStatuses)
	links.runtime.Mesh.OnLinkChange(e.repeatUnlistedEvidence)
	monitor.subscribers = append(monitor.subscribers, e.handleRelayChange)
	e.registerCount("dasnet_relay_clients", "Light nodes whose entry is this relay.", func() int { return len(e.subscribers) })
	e.registerCount("dasnet_relay_max_clients", "The limit of dasnet_relay_clients.", func() int { return e.maxSubscriberCount })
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

func (e *entry) getProgress(key blockKey) (isCertified, isDelivered bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	isCertified, isDelivered = e.middles.blocks.getProgress(key)
	if announced := e.announced[key.hash]; !isCertified && announced != nil && announced.isCertified {
		// The block was too old to be tracked. Relays that did track it wait for this one's push.
		return true, true
	}
	return isCertified, isDelivered
}

func (e *entry) checkDeadlines(now roundTime) (hasDeadline bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	check := e.middles.checkDeadlines(now)
	for key, circuits := range check.expired {
		e.addDummies(circuits, key)
	}
	if e.notices.isDue(now) {
		e.sendNotices()
	}
	if check.lowestPushedHeight > 0 {
		e.reportDelivery(now, check.lowestPushedHeight-1)
	} else {
		e.reportDelivery(now, e.certifiedHeight)
	}
	return check.hasDeadline || e.notices.isPending || e.rounds.grace.isActive(now)
}

func (e *entry) queueFrames(s *step) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if !s.isTick {
		e.middles.queueRequests(e.getHead() + maxUnscheduledLead)
		return
	}
	e.middles.handleTick(func(c *entryCircuit) { e.endCircuit(c, lightproto.CircuitLost) })
	e.middles.queueRequests(math.MaxUint64)
	e.announceScheduled()
	for s := range e.subscribers {
		e.sendBundles(s, e.lacksCertificate)
	}
	if e.monitor.liveness.Load().isSelfExcluded {
		e.dismissSubscribers()
	}
}
