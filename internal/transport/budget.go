package transport

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/protocol/budget"
)

const (
	// reservedQueueBytes is the part of budget.SendQueues that is divided evenly among the queues to members.
	reservedQueueBytes = 16 << 20
	// maxLinkQueuedBytes bounds the two queues of one link, apart from their reserved bytes.
	maxLinkQueuedBytes = 64 << 20
	// queuedFrameOverhead is charged per frame, which bounds the frame count.
	queuedFrameOverhead = 512
	// slowReaderAge is how long a peer may leave a frame queued while others need its bytes.
	slowReaderAge = 2 * time.Second
)

// partKey identifies the memory of a payload part.
type partKey struct {
	firstByte *byte
	size      int
}

// sendBudget accounts for the memory of queued frames. A part that is queued on several links counts once.
// See journal/send-queues.md.
type sendBudget struct {
	// reservedSize is the backlog that each queue to a member may have whatever the other queues hold.
	reservedSize int64
	account      *budget.Account

	mutex           sync.Mutex // taken after sendQueues.mutex
	referenceCounts map[partKey]int
	links           map[*link]struct{}
}

func newSendBudget(memberCount int) *sendBudget {
	return &sendBudget{
		account:         budget.NewAccount(budget.SendQueueSize),
		reservedSize:    int64(reservedQueueBytes / (priorityCount * memberCount)),
		referenceCounts: make(map[partKey]int),
		links:           make(map[*link]struct{}),
	}
}

// addLink makes l a candidate of evictLink until remove is called.
func (b *sendBudget) addLink(l *link) (remove func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.links[l] = struct{}{}
	return func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		delete(b.links, l)
	}
}

// chargeFrame fails if frame exceeds the shared bytes and is not covered by its queue's reserved bytes.
func (b *sendBudget) chargeFrame(frame *queuedFrame, isReserved bool) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.addReferencesLocked(frame, 1)
	isAdmitted := isReserved || b.account.GetUsedSize() <= b.account.GetLimit()-reservedQueueBytes
	if !isAdmitted {
		b.addReferencesLocked(frame, -1)
	}
	return isAdmitted
}

func (b *sendBudget) releaseFrame(frame *queuedFrame) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.addReferencesLocked(frame, -1)
}

// addReferencesLocked adds delta, which is 1 or -1, to the reference count of each part of frame.
func (b *sendBudget) addReferencesLocked(frame *queuedFrame, delta int) {
	changedBytes := queuedFrameOverhead
	for _, part := range frame.parts {
		key := partKey{firstByte: &part[0], size: len(part)}
		previousCount := b.referenceCounts[key]
		b.referenceCounts[key] = previousCount + delta
		if previousCount+delta == 0 {
			delete(b.referenceCounts, key)
		}
		if min(previousCount, previousCount+delta) == 0 {
			changedBytes += len(part)
		}
	}
	b.account.AddUsedSize(delta * changedBytes)
}

// evictLink makes room for a frame of requester, and reports whether it did. It closes the link with the
// largest backlog among the slow ones, if that exceeds the backlog of requester. Peers control the volume
// of replies, so a message also evicts links with queued replies.
func (b *sendBudget) evictLink(requester *link, isMessage bool) bool {
	b.mutex.Lock()
	links := slices.Collect(maps.Keys(b.links))
	b.mutex.Unlock()
	var evicted *link
	largestBacklog := max(requester.queues.getQueuedBytes(), int(b.reservedSize))
	for _, l := range links {
		backlog := l.queues.getQueuedBytes()
		if backlog > largestBacklog && (l.queues.hasOverdueFrame() || isMessage && l.served.sumReplyBytes() > b.reservedSize) {
			evicted, largestBacklog = l, backlog
		}
	}
	if evicted != nil {
		evicted.evict("slow_reader")
	}
	return evicted != nil
}
