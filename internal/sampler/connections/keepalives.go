package connections

import (
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/sampler/step"
)

const (
	// PollInterval separates the keepalives of two standbys. MaxCount - 1 of them fit in lightproto.KeepaliveInterval.
	PollInterval = 4500 * time.Millisecond
	// The network is idle after minIdleTimeout, plus up to one keepalive interval, without a block.
	// The random part keeps all nodes from sending their keepalives together.
	minIdleTimeout = 4 * PollInterval
	// Keepalives leave pollPhase after a multiple of pollResolution on the wall clock, so that one wake-up of a relay
	// serves the polls of many nodes, between its ticks. pollResolution divides PollInterval.
	pollResolution, pollPhase = 500 * time.Millisecond, 250 * time.Millisecond
	// silenceTimeout without any message after a poll, the next keepalive leaves early, by up to maxEarlyCount intervals.
	silenceTimeout, maxEarlyCount = time.Second, 6
	// maxHalvingCount bounds the polls that failing standbys can cause.
	maxHalvingCount = 2
)

// keepaliveState sends polls at a constant rate, whether blocks are regular, late or withheld.
// They keep NATs from dropping the connections, and their answers reveal a block that the entry hides.
type keepaliveState struct {
	// pollAt is when the next standby is polled, unless idleAt has passed. keepaliveAt is the next time with any work.
	pollAt, idleAt, keepaliveAt time.Time
	idleTimeout                 time.Duration
	// halvingCount adapts the interval to a NAT or proxy that drops idle connections early. Such a NAT spares the
	// entry's connection, which carries every block, and leaves the node without the standbys that reveal a concealed fraud.
	halvingCount int
	// lossTimes holds when standbys ended with an unanswered request, within the last interval.
	lossTimes []time.Time
}

func (t *Table) getKeepaliveInterval() time.Duration {
	return lightproto.KeepaliveInterval >> t.halvingCount
}

func (t *Table) getPollInterval() time.Duration {
	return min(PollInterval, PollInterval*(MaxCount-1)/time.Duration(t.TargetCount-1)>>t.halvingCount)
}

// alignPoll returns the permitted time of a keepalive that is nearest to pollAt.
func (t *Table) alignPoll(pollAt time.Time) time.Time {
	return t.Now.Add(t.WallTime.Add(pollAt.Sub(t.Now)-pollPhase).Round(pollResolution).Sub(t.WallTime) + pollPhase)
}

func (t *Table) startKeepalives() {
	t.idleTimeout = minIdleTimeout + t.DrawDuration(lightproto.KeepaliveInterval)
	t.RecordBlock()
}

// RecordBlock follows a new head or a rejection.
func (t *Table) RecordBlock() {
	if t.HasPassed(t.idleAt) { // All nodes learn of a block together, and must not poll together.
		t.pollAt = t.alignPoll(t.Now.Add(t.DrawDuration(PollInterval)))
	}
	t.idleAt = t.Now.Add(t.idleTimeout)
}

// Poll asks the relay of c for a Status, and for the announcement of its head if that is above the node's.
func (t *Table) Poll(c *Connection) {
	c.unansweredCount++
	c.polledAt, c.unansweredAt = t.Now, step.SelectEarlier(c.unansweredAt, t.Now)
	t.SendRequest(c, &lightproto.Poll{Head: t.hooks.GetHead()})
}

// PollOnce is Poll, unless the relay still owes a Status.
func (t *Table) PollOnce(c *Connection) {
	if !t.OwesStatusFor(c, 0) {
		t.Poll(c)
	}
}

// PollAll polls every open connection.
func (t *Table) PollAll() {
	for _, c := range t.connections {
		if c.isOpen {
			t.Poll(c)
		}
	}
}

// PollNextStandby sends the next keepalive now, unless the last one was early too. It does not raise the rate.
func (t *Table) PollNextStandby() {
	if t.pollAt.Sub(t.Now) <= t.getPollInterval() {
		t.sendNextKeepalive()
	}
}

// findSilenceTime returns when the next keepalive leaves early because no relay has been heard since the last one, or zero.
// The standbys that would report the entry may have failed with it. The later keepalives wait as much longer, so the rate stays constant.
func (t *Table) findSilenceTime() time.Time {
	var heardAt, askedAt time.Time
	hasUnaskedStandby := false
	for _, c := range t.connections {
		if heardAt = step.SelectLater(heardAt, c.heardAt); t.IsStandby(c) {
			askedAt, hasUnaskedStandby = step.SelectLater(askedAt, c.askedAt), hasUnaskedStandby || c.askedAt.IsZero()
		}
	}
	if !askedAt.After(heardAt) || !hasUnaskedStandby {
		return time.Time{}
	}
	return step.SelectLater(askedAt.Add(silenceTimeout+t.GetReadDelay()), t.pollAt.Add(-maxEarlyCount*t.getPollInterval()))
}

func (t *Table) sendNextKeepalive() {
	t.pollAt = t.alignPoll(step.SelectLater(t.pollAt, t.Now).Add(t.getPollInterval()))
	var next *Connection
	for _, c := range t.connections {
		if t.IsStandby(c) && c.askedAt.IsZero() && (next == nil || c.polledAt.Before(next.polledAt)) {
			next = c
		}
	}
	if next != nil {
		t.Poll(next)
	}
}

// SendKeepalives polls one standby per PollInterval, and every connection at least once per keepalive interval.
// While the network is idle the polls leave together, so that a phone's radio can sleep.
func (t *Table) SendKeepalives() {
	isIdle, interval := t.HasPassed(t.idleAt), t.getKeepaliveInterval()
	isRotating := !isIdle && t.HasEntry()
	if isRotating && t.HasPassed(step.SelectEarlier(t.pollAt, t.findSilenceTime())) {
		t.sendNextKeepalive()
	}
	isDue := func(c *Connection) bool { return c.isOpen && t.HasPassed(c.polledAt.Add(interval)) }
	areAllDue := isIdle && slices.ContainsFunc(t.connections, isDue)
	t.keepaliveAt = time.Time{}
	for _, c := range t.connections {
		if c.isOpen && areAllDue || isDue(c) {
			t.Poll(c)
		}
		if c.isOpen {
			t.keepaliveAt = step.SelectEarlier(t.keepaliveAt, c.polledAt.Add(interval))
		}
		// If the entry has been quiet too, the node's own network may be down.
		if t.HasEntry() && t.IsSilentFor(c, step.EntryTimeout) && t.entry.askedAt.IsZero() && !t.entry.heardAt.After(c.askedAt) && t.entry.polledAt.Before(c.askedAt) {
			t.Poll(t.entry)
			t.entry.askedAt = c.askedAt
		}
	}
	if isRotating {
		t.keepaliveAt = step.SelectEarlier(t.keepaliveAt, step.SelectEarlier(t.pollAt, t.findSilenceTime()))
	}
}

// adaptKeepalives halves the interval if c, which is being closed, completes a majority of standbys that ignored a keepalive.
func (t *Table) adaptKeepalives(c *Connection) {
	if !t.IsStandby(c) || c.askedAt.IsZero() || !t.IsConnected() {
		return
	}
	isStale := func(lostAt time.Time) bool { return t.HasPassed(lostAt.Add(t.getKeepaliveInterval())) }
	if t.lossTimes = append(slices.DeleteFunc(t.lossTimes, isStale), t.Now); len(t.lossTimes) > (t.TargetCount-1)/2 {
		t.halvingCount, t.lossTimes, t.isBootstrapping = min(t.halvingCount+1, maxHalvingCount), nil, true
	}
}
