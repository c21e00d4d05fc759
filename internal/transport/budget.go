package transport

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/protocol/budget"
	"github.com/baltra/dasnet/internal/protocol/roster"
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
	// outlierFactor is how far the backlog of a peer that still reads must exceed the median of its role.
	outlierFactor = 4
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

// evictLink makes room for a frame of requester, and reports whether it did.
func (b *sendBudget) evictLink(requester *link, isMessage bool) bool {
	b.mutex.Lock()
	links := slices.Collect(maps.Keys(b.links))
	b.mutex.Unlock()
	evicted := b.findStalledLink(links, requester)
	if evicted == nil {
		evicted = b.findOutlierLink(links, requester, isMessage)
	}
	if evicted != nil {
		evicted.evict("slow_reader")
	}
	return evicted != nil
}

// findStalledLink returns the link whose peer has taken nothing of a backlog for longest, if that exceeds slowReaderAge.
func (b *sendBudget) findStalledLink(links []*link, requester *link) (stalled *link) {
	longestStall := slowReaderAge
	for _, l := range links {
		if stall := l.getStallDuration(); l != requester && stall > longestStall && l.queues.getQueuedBytes() > int(b.reservedSize) {
			stalled, longestStall = l, stall
		}
	}
	return stalled
}

// findOutlierLink returns the slow link with the largest backlog, if that exceeds the backlog of requester. A backlog that most
// links of a role have is this node's or the network's, and closing one would only add work. Peers control
// the volume of replies, so for a message the links with queued replies qualify too.
func (b *sendBudget) findOutlierLink(links []*link, requester *link, isMessage bool) (outlier *link) {
	backlogs := map[roster.Role][]int{}
	for _, l := range links {
		backlogs[l.peer.Role] = append(backlogs[l.peer.Role], l.queues.getQueuedBytes())
	}
	for _, sizes := range backlogs {
		slices.Sort(sizes)
	}
	largestBacklog := max(requester.queues.getQueuedBytes(), int(b.reservedSize))
	for _, l := range links {
		backlog, sizes := l.queues.getQueuedBytes(), backlogs[l.peer.Role]
		isOutlier := l.peerRoleSize == 0 || backlog > outlierFactor*sizes[(len(sizes)-1)/2]
		if backlog > largestBacklog && (isOutlier && l.queues.hasOverdueFrame() || isMessage && l.served.sumReplyBytes() > b.reservedSize) {
			outlier, largestBacklog = l, backlog
		}
	}
	return outlier
}

// getStallDuration returns how long a due frame has waited without the writer taking any bytes of its queue. A wait for the pacer is no stall.
func (l *link) getStallDuration() (longest time.Duration) {
	for priority := range Priority(priorityCount) {
		if frame, _ := l.queues.peek(priority); frame != nil && (priority == PriorityHigh || !l.reservation.isPending.Load()) {
			longest = max(longest, min(time.Since(frame.dueTime), time.Since(l.createdAt)-time.Duration(l.progressTimes[priority].Load())))
		}
	}
	return longest
}
