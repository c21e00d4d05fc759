package relay

import "github.com/baltra/dasnet/internal/protocol/lightproto"

// pollTable holds what the answers to polls need. It is guarded by entry.mutex.
type pollTable struct {
	// deliveredHeight is the height up to which every reply on a settled circuit has arrived or ended.
	deliveredHeight uint64
	watches         map[*client]lightproto.Poll
	// unreportedHeight was delivered at unreportedAt, in a grace period.
	unreportedHeight uint64
	unreportedAt     roundTime
	// headAnnouncements is for the height announcedHead.
	headAnnouncements []queuedMessage
	announcedHead     uint64
}

func (e *entry) getStatus() *lightproto.Status {
	return &lightproto.Status{
		Head: e.getHead(), Oldest: e.oldestHeight.Load(), Pruned: e.replica.GetNetworkPrunedHeight(),
		Delivered: e.deliveredHeight, DownRelays: e.monitor.liveness.Load().downRelays,
	}
}

// handlePoll answers on the calling goroutine, unless the poll is a watch for a height that is not delivered yet.
func (e *entry) handlePoll(c *client, poll lightproto.Poll) {
	e.mutex.Lock()
	if poll.WatchedHeight > e.deliveredHeight {
		e.watches[c] = poll
		e.mutex.Unlock()
		return
	}
	e.queueAnswer(c, poll, e.getStatus())
	e.mutex.Unlock()
	c.outbox.flush()
}

func (e *entry) queueAnswer(c *client, poll lightproto.Poll, status *lightproto.Status) {
	if status.Head > poll.Head {
		for _, announcement := range e.getHeadAnnouncements(status.Head) {
			c.outbox.enqueue(announcement)
		}
	}
	c.outbox.enqueue(encodeMessage(status))
}

func (e *entry) getHeadAnnouncements(head uint64) []queuedMessage {
	if head == e.announcedHead && len(e.headAnnouncements) > 0 {
		return e.headAnnouncements
	}
	e.announcedHead, e.headAnnouncements = head, nil
	for _, record := range e.listCertified(head, head) {
		if isSampled(record) {
			e.headAnnouncements = append(e.headAnnouncements, encodeSharedMessage(newAnnouncement(record)))
		}
	}
	return e.headAnnouncements
}

// reportDelivery postpones the report of height in a grace period, so that light nodes do not leave the other entries.
func (e *entry) reportDelivery(now roundTime, height uint64) {
	switch {
	case !e.rounds.grace.isActive(now):
		e.advanceDeliveredHeight(height)
	case e.unreportedHeight <= e.deliveredHeight:
		e.unreportedHeight, e.unreportedAt = height, now
	case e.rounds.grace.hasExpired(now, e.unreportedAt, entryHop.extensionCount):
		e.advanceDeliveredHeight(e.unreportedHeight)
	}
}

// advanceDeliveredHeight answers the watches up to height.
func (e *entry) advanceDeliveredHeight(height uint64) {
	if height <= e.deliveredHeight {
		return
	}
	e.deliveredHeight = height
	status := e.getStatus()
	for c, poll := range e.watches {
		if poll.WatchedHeight <= height {
			delete(e.watches, c)
			e.queueAnswer(c, poll, status)
			c.outbox.startFlush()
		}
	}
}
