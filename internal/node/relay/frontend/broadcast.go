package frontend

import (
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/node/relay/outbox"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
)

const (
	// A broadcast reaches the subscribers within subscriberSpread, and the other connections within the following standbySpread.
	subscriberSpread, standbySpread = 500 * time.Millisecond, time.Second
	// A relay with more standbys than writeRatePerCore per second allows takes up to maxStandbySpread. Each light node
	// has 11 standbys, so these writes are most of the cost of a series of mis-encoded blocks, which then share them.
	writeRatePerCore, maxStandbySpread = 2000, 4 * time.Second
	// Further cores get ahead of that schedule. So does idleRateFactor between blocks, unless the evidence is part of a series.
	idleRateFactor = 2
	// Neither applies while the pacer's backlog exceeds maxLeadBacklog, so that nodes ask the relays that can answer soon.
	maxLeadBacklog = time.Second
	// It writes to at least minBroadcastWriteCount connections per broadcastInterval.
	minBroadcastWriteCount, broadcastInterval = 64, 50 * time.Millisecond
)

// Broadcast sends evidence on every connection. Neither the relay's load nor other headers
// postpone it. The message is queued at once, so it joins any write that is already scheduled.
func (f *Frontend) Broadcast(evidence lightproto.Message) {
	message := outbox.EncodeShared(evidence)
	previousAt := f.broadcastAt.Swap(new(time.Now()))
	isIsolated := previousAt == nil || time.Since(*previousAt) >= maxStandbySpread
	var subscribed, standby []*client
	standbyCount := 0
	f.clients.visitClients(func(c *client, requestedAt time.Time) {
		c.outbox.Enqueue(message)
		if !requestedAt.IsZero() {
			subscribed = append(subscribed, c)
		} else if standbyCount++; !c.isFlushScheduled.Swap(true) {
			standby = append(standby, c)
		}
	})
	go func() {
		// Relays obtain a proof at different times. A node asks the first that announces it, so the earliest relay would serve
		// many of its standbys too unless entries go first. That load grows with the number of nodes, and so does their lead.
		standbyAt := time.Now().Add(min(time.Duration(1+len(subscribed)/minBroadcastWriteCount)*broadcastInterval, subscriberSpread))
		f.spreadWrites(subscribed, getWriteDuration(len(subscribed)/f.coreCount, broadcastInterval, subscriberSpread), func() int { return 1 })
		timing.Sleep(f.sessionContext, time.Until(standbyAt))
		spread := getWriteDuration(standbyCount, standbySpread, maxStandbySpread)
		// The writes that are already scheduled come first, so that together they keep the rate.
		delay := spread * time.Duration(standbyCount-len(standby)) / time.Duration(max(standbyCount, writeRatePerCore))
		if delay == 0 || timing.Sleep(f.sessionContext, delay) {
			f.spreadWrites(standby, max(spread-delay, broadcastInterval), func() int { return f.getLeadFactor(spread, isIsolated) })
		}
	}()
}

// getWriteDuration returns the time of writeCount writes on one core, within the given bounds.
func getWriteDuration(writeCount int, minDuration, maxDuration time.Duration) time.Duration {
	return min(max(minDuration, time.Duration(writeCount)*time.Second/writeRatePerCore), maxDuration)
}

// getLeadFactor returns how many times faster than an even rate within spread the relay may write to standbys now.
func (f *Frontend) getLeadFactor(spread time.Duration, isIsolated bool) int {
	if spread <= standbySpread || f.outboxLimit.Pacer.GetBacklog() > maxLeadBacklog {
		return 1
	}
	factor := min(f.coreCount, int(spread/standbySpread))
	if isIsolated && !f.isDelivering() {
		return max(factor, idleRateFactor)
	}
	return factor
}

// spreadWrites flushes the outboxes of clients no later than an even rate within maxDuration would. A late step does not delay the later ones.
// It gets ahead of that schedule while getLeadFactor exceeds 1, and otherwise pauses until the lead is used up.
func (f *Frontend) spreadWrites(clients []*client, maxDuration time.Duration, getLeadFactor func() int) {
	groupSize := max(minBroadcastWriteCount, 1+len(clients)/int(maxDuration/broadcastInterval))
	stepAt, dueCount, writtenCount := time.Now(), 0, 0
	for writtenCount < len(clients) {
		dueCount += groupSize
		endIndex := max(dueCount, writtenCount)
		if factor := getLeadFactor(); factor > 1 {
			endIndex = writtenCount + factor*groupSize
		}
		for ; writtenCount < min(endIndex, len(clients)); writtenCount++ {
			clients[writtenCount].isFlushScheduled.Store(false)
			clients[writtenCount].outbox.StartFlush()
		}
		stepAt = stepAt.Add(broadcastInterval)
		if delay := time.Until(stepAt); delay > 0 && !timing.Sleep(f.sessionContext, delay) {
			return
		}
	}
}

func (f *Frontend) isDelivering() bool { return f.getHead() > f.deliveredHeight.Load() }

// SendSelected writes the result of selectMessages to each connection at once. subscribedAt is the time since
// which the node has wanted this relay as its entry, whether or not it was accepted, and zero for a standby.
func (f *Frontend) SendSelected(selectMessages func(subscribedAt time.Time) []outbox.Message) {
	f.clients.visitClients(func(c *client, requestedAt time.Time) {
		messages := selectMessages(requestedAt)
		for _, message := range messages {
			c.outbox.Enqueue(message)
		}
		if len(messages) > 0 {
			c.outbox.StartFlush()
		}
	})
}
