package circuits

import (
	"cmp"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/sampler/connections"
	"github.com/baltra/dasnet/internal/sampler/step"
	"github.com/baltra/dasnet/internal/sampler/verdict"
)

const (
	// blockTransferTime is how long the slowest link that can follow the network takes for one block.
	blockTransferTime = 4 * time.Second
	// drainTimePerReply is the time in which a link with a quarter of spare capacity makes up for one queued reply.
	drainTimePerReply = 4 * blockTransferTime / onion.ClassCount
	// probeHeaderCount announcements have about 5 KB.
	probeHeaderCount = 4
	// In probeDelayFactor times the duration of a probe that shares it with the entry, a link
	// carries the recent heights and the initial window of the largest blocks.
	probeDelayFactor = 25
)

// congestionState shows whether new blocks are queued behind other replies on the link to one entry.
type congestionState struct {
	// repliedAt is the time of the last valid reply.
	repliedAt, congestedUntil time.Time
	// probeAt is the earliest time for the next of probes.
	probeAt time.Time
	probes  []*probe
}

// probe is a download from a standby. It shows whether the node's own link is slow, or only its entry.
type probe struct {
	standby *connections.Connection
	sentAt  time.Time
	// headerDuration is the lowest mean time per header since sentAt.
	headerDuration time.Duration
	receivedCount  int
}

// recordReplyDelay follows a valid reply of c for b. Its delay is known only if b was certified when c opened.
func (t *Table) recordReplyDelay(c *circuit, b *verdict.Block) {
	state := &t.congestion
	state.repliedAt = t.Now
	if b.IsAwaitingSamples() && !c.openedAt.Before(b.StartedAt) && t.backlog.RecordReply(b, t.Now.Sub(c.openedAt)) {
		state.congestedUntil = t.Now.Add(min(max(state.congestedUntil.Sub(t.Now), 0)+drainTimePerReply, step.OldBlockTimeout))
	}
}

// IsCongested reports whether replies that the node asked for explain the entry's delay since delayedAt. A failover would discard
// them and request them again over the same link. An entry can feign that, so it probes standbys, whose downloads bound the excused delay.
func (t *Table) IsCongested(delayedAt time.Time) bool {
	state, awaitedCount, requestedCount, requestedAt := &t.congestion, 0, 0, t.Now
	for _, b := range t.blocks.Pending() {
		if c := t.findOwing(b); c != nil {
			if awaitedCount++; !c.openedAt.Before(b.StartedAt) && b.FaultScore == 0 {
				requestedCount, requestedAt = requestedCount+1, step.SelectEarlier(requestedAt, c.openedAt)
			}
		}
	}
	maxDelay := step.OldBlockTimeout
	for _, p := range state.probes {
		maxDelay = min(maxDelay, probeDelayFactor*probeHeaderCount*p.headerDuration)
	}
	// A relay joins queued replies into one message, so the first late one may arrive with the last.
	isUnmeasured := requestedCount >= verdict.RecentHeightCount && t.backlog.WindowSize() < requestedCount
	silenceTimeout := min(time.Duration(awaitedCount+1)*blockTransferTime, step.OldBlockTimeout/2)
	isCongested := (isUnmeasured || !t.HasPassed(state.congestedUntil)) && !t.HasPassed(cmp.Or(state.repliedAt, requestedAt).Add(silenceTimeout)) &&
		!t.HasPassed(delayedAt.Add(maxDelay)) && !t.failover.IsEntryReportedDown()
	if isCongested && t.HasPassed(state.probeAt) {
		t.probeBandwidth()
	}
	return isCongested
}

// probeBandwidth asks one more standby per step.RetryInterval, because the first ones may collude with the entry.
// It asks each at most once per step.RebalanceInterval.
func (t *Table) probeBandwidth() {
	state, head := &t.congestion, t.blocks.Head()
	state.probes = slices.DeleteFunc(state.probes, func(p *probe) bool { return t.HasPassed(p.sentAt.Add(step.RebalanceInterval)) })
	for _, c := range t.connections.List() {
		if c != t.connections.Entry() && t.connections.IsResponsive(c) && !slices.ContainsFunc(state.probes, func(p *probe) bool { return p.standby == c }) {
			state.probes = append(state.probes, &probe{standby: c, sentAt: t.Now, headerDuration: step.OldBlockTimeout})
			state.probeAt = t.Now.Add(step.RetryInterval)
			t.connections.SendMessage(c, &lightproto.GetHeaders{Heights: onion.HeightRange{First: max(head, probeHeaderCount) - probeHeaderCount + 1, Last: head}})
			return
		}
	}
}

// RecordAnnouncement counts any announcement from c toward its probe, because each has crossed the link.
func (t *Table) RecordAnnouncement(c *connections.Connection) {
	for _, p := range t.congestion.probes {
		if p.standby == c && p.receivedCount < probeHeaderCount {
			p.receivedCount++
			p.headerDuration = min(p.headerDuration, t.Now.Sub(p.sentAt)/time.Duration(p.receivedCount))
		}
	}
}
