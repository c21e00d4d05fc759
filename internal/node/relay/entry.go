package relay

import (
	"math"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/node/relay/catalog"
	"github.com/baltra/dasnet/internal/node/relay/frontend"
	"github.com/baltra/dasnet/internal/node/relay/outbox"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
)

var entryHop = hopConfig{
	requestKind: relayproto.KindMiddleRequests, closeKind: relayproto.KindMiddleCloses, extensionCount: 2,
	minTimeout: 2 * time.Second, archiveTimeout: middleHop.archiveTimeout + 3*time.Second, nextHopTimeout: middleHop.minTimeout,
}

// entry carries the circuits of its subscribers. It knows which subscriber owns a
// circuit and the circuit's middle, but not its exit or its cells.
type entry struct {
	*peers
	monitor          *monitor
	catalog          *catalog.Catalog
	frontend         *frontend.Frontend
	uncertifiedQuota *rate.Limiter
	filter           *replyFilter

	mutex                sync.Mutex
	pendingSubscriptions map[*subscriber]uint64 // The heads of the nodes whose Subscribe has no answer yet.
	subscribers          map[*subscriber]struct{}
	middles              *hop[entryState]
	// bundleSize counts the bytes of all bundles. bundledHeight is the height of the last one that was written.
	bundleSize    int
	bundledHeight uint64
	notices       noticeSchedule
	hints         outbox.Message
	// scheduled holds the tick at which each uncertified header is announced.
	scheduled map[header.Hash]int
	announced map[header.Hash]*announcedHeader
	// certifiedHeight trails the head until the head's replies are expected.
	certifiedHeight uint64
	// deliveredHeight is the height up to which every reply on a settled circuit has arrived or ended.
	deliveredHeight uint64
	// unreportedHeight was delivered at unreportedAt, in a grace period.
	unreportedHeight uint64
	unreportedAt     roundTime
}

func newEntry(links *peers, monitor *monitor, records *catalog.Catalog) *entry {
	e := &entry{
		peers: links, monitor: monitor, catalog: records, uncertifiedQuota: rate.NewLimiter(uncertifiedRate, uncertifiedBurst),
		pendingSubscriptions: map[*subscriber]uint64{}, subscribers: map[*subscriber]struct{}{},
		middles:   newHop[entryState](links, monitor, entryHop),
		scheduled: map[header.Hash]int{}, announced: map[header.Hash]*announcedHeader{}, certifiedHeight: links.getHead(),
	}
	e.filter = newReplyFilter(links, relayproto.KindEntryReplies, blockKey.getMiddleReplySize, e.handleReplies)
	handleFrames(links, relayproto.KindEntryStatuses, relayproto.MaxBatchFrameSize, relayproto.DecodeStatuses, e.handleStatuses)
	monitor.subscribers = append(monitor.subscribers, e.handleRelayChange)
	return e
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
	if s.isTick && e.monitor.liveness.Load().isSelfExcluded {
		e.frontend.Dismiss(math.MaxInt)
	}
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
}

// reportDelivery postpones the report of height in a grace period, so that light nodes do not leave the other entries.
func (e *entry) reportDelivery(now roundTime, height uint64) {
	switch {
	case !e.rounds.grace.isActive(now):
		e.deliveredHeight = max(e.deliveredHeight, height)
	case e.unreportedHeight <= e.deliveredHeight:
		e.unreportedHeight, e.unreportedAt = height, now
	case e.rounds.grace.hasExpired(now, e.unreportedAt, entryHop.extensionCount):
		e.deliveredHeight = e.unreportedHeight
	}
	e.frontend.SetDelivered(e.deliveredHeight)
}
