package frontend

import (
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/node/relay/outbox"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
)

const (
	// A broadcast reaches the subscribers within subscriberSpread, which paces their requests for a proof,
	// and the other connections within the following standbySpread.
	subscriberSpread, standbySpread = 500 * time.Millisecond, time.Second
	// A relay with more standbys than maxStandbyWriteRate per second allows takes up to maxStandbySpread. Each light node
	// has 11 standbys, so these writes are most of the cost of a series of mis-encoded blocks, which then share them.
	maxStandbyWriteRate, maxStandbySpread = 2000, 4 * time.Second
	// Without earlier writes to share, the rate is isolatedRateFactor times as high, so that they end before the next block.
	isolatedRateFactor = 2
	// It writes to at least minBroadcastWriteCount connections per broadcastInterval.
	minBroadcastWriteCount, broadcastInterval = 64, 50 * time.Millisecond
)

// Broadcast sends evidence on every connection. Neither the relay's load nor other headers
// postpone it. The message is queued at once, so it joins any write that is already scheduled.
func (f *Frontend) Broadcast(evidence lightproto.Message) {
	message := outbox.EncodeShared(evidence)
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
		// Even a relay without subscribers lets entries go first, so that a node asks only its entry for a proof.
		if f.spreadWrites(subscribed, subscriberSpread); len(subscribed) == 0 {
			timing.Sleep(f.sessionContext, broadcastInterval)
		}
		spread := time.Duration(standbyCount) * time.Second / maxStandbyWriteRate
		if len(standby) == standbyCount {
			spread /= isolatedRateFactor
		}
		spread = min(max(standbySpread, spread), maxStandbySpread)
		// The writes that are already scheduled come first, so that together they keep the rate.
		delay := spread * time.Duration(standbyCount-len(standby)) / time.Duration(max(standbyCount, maxStandbyWriteRate))
		if delay == 0 || timing.Sleep(f.sessionContext, delay) {
			f.spreadWrites(standby, max(spread-delay, broadcastInterval))
		}
	}()
}

// spreadWrites flushes the outboxes of clients at an even rate within maxDuration. A late step does not delay the later ones.
func (f *Frontend) spreadWrites(clients []*client, maxDuration time.Duration) {
	stepAt := time.Now()
	for group := range slices.Chunk(clients, max(minBroadcastWriteCount, 1+len(clients)/int(maxDuration/broadcastInterval))) {
		for _, c := range group {
			c.isFlushScheduled.Store(false)
			c.outbox.StartFlush()
		}
		stepAt = stepAt.Add(broadcastInterval)
		if delay := time.Until(stepAt); delay > 0 && !timing.Sleep(f.sessionContext, delay) {
			return
		}
	}
}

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
