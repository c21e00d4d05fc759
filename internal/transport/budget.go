package transport

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/memorylimit"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

const (
	// maxQueuedBytes bounds the send queues of all links of a Node or Reader. See journal/send-queues.md.
	maxQueuedBytes = memorylimit.SendQueues
	// maxProducerQueuedBytes replaces it for the producer, which queues the rows of a whole window. It holds those anyway.
	maxProducerQueuedBytes = 2 * maxQueuedBytes
	// reservedQueueBytes is the part of maxQueuedBytes that is divided evenly among the queues to members.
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
type sendBudget struct {
	// reservedSize is the backlog that each queue to a member may have whatever the other queues hold.
	reservedSize int64
	maxBytes     int64

	mutex           sync.Mutex // taken after sendQueues.mutex
	usedBytes       int64
	referenceCounts map[partKey]int
	links           map[*link]struct{}
}

func newSendBudget(role roster.Role, memberCount int) *sendBudget {
	maxBytes := int64(maxQueuedBytes)
	if role == roster.RoleProducer {
		maxBytes = maxProducerQueuedBytes
	}
	return &sendBudget{
		maxBytes:        maxBytes,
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
	isAdmitted := isReserved || b.usedBytes <= b.maxBytes-reservedQueueBytes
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
	b.usedBytes += int64(delta * changedBytes)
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
