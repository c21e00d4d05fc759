package circuit

import (
	"math"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/node/relay/outbox"
	"github.com/baltra/dasnet/internal/node/relay/peers"
	"github.com/baltra/dasnet/internal/node/relay/rounds"
	"github.com/baltra/dasnet/internal/protocol/budget"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
)

var entryHop = hopConfig{
	requestKind: relayproto.KindMiddleRequests, closeKind: relayproto.KindMiddleCloses,
	minTimeout: 2 * time.Second, maxLag: middleHop.maxLag + 5*time.Second, archiveTimeout: middleHop.archiveTimeout + 3*time.Second,
}

// entry carries the circuits of its subscribers. It knows which subscriber owns a
// circuit and the circuit's middle, but not its exit or its cells.
type entry struct {
	*Config
	uncertifiedQuota, weightQuota *rate.Limiter
	filter                        *replyFilter

	mutex                sync.Mutex
	pendingSubscriptions map[*subscriber]uint64 // The heads of the nodes whose Subscribe has no answer yet.
	subscribers          map[*subscriber]struct{}
	middles              *hop[entryState]
	// departures holds the circuits of each node that has disconnected, until they are closed or have run out.
	departures [][]*entryCircuit
	// bundleSize counts the bytes of all bundles. bundledHeight is the height of the last one that was written.
	bundleSize    *budget.Account
	bundledHeight uint64
	// unflushed holds the subscribers whose next write waits for a further block, the first of them since unflushedAt.
	unflushed     map[*subscriber]struct{}
	unflushedAt   rounds.Time
	notices       noticeSchedule
	hints         outbox.Message
	hintedWeights []uint8
	// scheduled holds the tick in which each uncertified header arrived.
	scheduled map[header.Hash]int
	announced map[header.Hash]*announcedHeader
	// certifiedHeight trails the head until the head's replies are expected.
	certifiedHeight uint64
	// deliveredHeight was delivered at deliveredAt. It exceeds reportedHeight until that is reported.
	deliveredHeight, reportedHeight uint64
	deliveredAt                     rounds.Time
}

func newEntry(config *Config) *entry {
	e := &entry{
		Config: config, uncertifiedQuota: rate.NewLimiter(uncertifiedRate, uncertifiedBurst), middles: newHop[entryState](config, entryHop),
		weightQuota:          rate.NewLimiter(rate.Every(weightInterval), 1),
		bundleSize:           config.Runtime.Budgets.Get(budget.Bundles),
		pendingSubscriptions: map[*subscriber]uint64{}, subscribers: map[*subscriber]struct{}{}, unflushed: map[*subscriber]struct{}{},
		scheduled: map[header.Hash]int{}, announced: map[header.Hash]*announcedHeader{}, certifiedHeight: config.GetHead(),
	}
	e.filter = newReplyFilter(config, relayproto.KindEntryReplies, blockKey.getMiddleReplySize, e.handleReplies)
	peers.HandleFrames(e.Links, relayproto.KindEntryStatuses, relayproto.MaxBatchFrameSize, relayproto.DecodeStatuses, e.handleStatuses)
	e.Monitor.OnChange(e.handleRelayChange)
	return e
}

func (e *entry) isCertified(key blockKey) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	announced := e.announced[key.hash]
	return announced != nil && announced.isCertified
}

// CheckDeadlines implements rounds.Participant.
func (e *entry) CheckDeadlines(now rounds.Time) (hasDeadline bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	check := e.middles.checkDeadlines(now)
	for key, circuits := range check.expired {
		e.addDummies(circuits, key)
	}
	if e.notices.isDue(now) {
		e.sendNotices()
	}
	if !e.notices.isPending && e.hasNewWeights() {
		e.updateHints()
	}
	e.checkUnflushed(now)
	if check.lowestPushedHeight > 0 {
		e.reportDelivery(now, check.lowestPushedHeight-1)
	} else {
		e.reportDelivery(now, e.certifiedHeight)
	}
	return check.hasDeadline || e.notices.isPending || len(e.unflushed) > 0
}

// reportDelivery postpones a report by as much as the other entries' deadlines are stretched, so that light nodes do not leave those.
func (e *entry) reportDelivery(now rounds.Time, height uint64) {
	e.Monitor.SetDeliveredHeight(height)
	delay := e.Monitor.StretchLag(entryHop.minTimeout, entryHop.maxLag) - entryHop.minTimeout
	if height > e.deliveredHeight && (e.deliveredHeight == e.reportedHeight || delay == 0) {
		e.deliveredHeight, e.deliveredAt = height, now
		e.Monitor.RecordDelivery(height)
	}
	if e.deliveredHeight > e.reportedHeight && now-e.deliveredAt >= delay {
		e.reportedHeight = e.deliveredHeight
		e.SetDelivered(e.reportedHeight)
	}
}

// QueueFrames implements rounds.Participant.
func (e *entry) QueueFrames(s *rounds.Step) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if s.IsTick {
		e.closeDepartedCircuits()
	}
	for middleIndex := range e.middles.links {
		e.middles.queueCloses(middleIndex)
	}
	if !s.IsTick {
		e.middles.queueRequests(e.GetTip() + maxUnscheduledLead)
		return
	}
	e.middles.handleTick(func(c *entryCircuit) { e.endCircuit(c, lightproto.CircuitLost) })
	e.middles.queueRequests(math.MaxUint64)
	e.announceScheduled()
	for s := range e.subscribers {
		e.sendBundles(s, e.lacksCertificate)
	}
}
