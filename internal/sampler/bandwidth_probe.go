package sampler

import (
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
)

const (
	// probeHeaderCount announcements have about 5 KB.
	probeHeaderCount = 4
	// In probeDelayFactor times the duration of a probe that shares it with the entry, a link
	// carries the recent heights and the initial window of the largest blocks.
	probeDelayFactor = 25
)

// bandwidthProbe is a download from a standby. It shows whether the node's own link is slow, or only its entry.
type bandwidthProbe struct {
	standby *connection
	sentAt  time.Time
	// headerDuration is the lowest mean time per header since sentAt. It is valid if receivedCount is positive.
	headerDuration time.Duration
	receivedCount  int
}

// probeBandwidth asks one more standby per retryInterval, because the first ones may collude with the entry.
// It asks each at most once per rebalanceInterval.
func (s *Sampler) probeBandwidth() {
	state := &s.entry.congestion
	state.probes = slices.DeleteFunc(state.probes, func(p bandwidthProbe) bool { return s.hasPassed(p.sentAt.Add(rebalanceInterval)) })
	index := slices.IndexFunc(s.connections, func(c *connection) bool {
		return c != s.entry.connection && s.isResponsive(c) && state.findProbe(c) == nil
	})
	if index < 0 || !s.hasPassed(state.probeAt) {
		return
	}
	state.probes = append(state.probes, bandwidthProbe{standby: s.connections[index], sentAt: s.now})
	state.probeAt = s.now.Add(retryInterval)
	heights := onion.HeightRange{First: max(s.head, probeHeaderCount) - probeHeaderCount + 1, Last: s.head}
	s.sendMessage(s.connections[index], &lightproto.GetHeaders{Heights: heights})
}

func (c *congestionState) findProbe(standby *connection) *bandwidthProbe {
	if index := slices.IndexFunc(c.probes, func(p bandwidthProbe) bool { return p.standby == standby }); index >= 0 {
		return &c.probes[index]
	}
	return nil
}

// recordProbeHeader counts any announcement from c, because each has crossed the link.
func (s *Sampler) recordProbeHeader(c *connection) {
	p := s.entry.congestion.findProbe(c)
	if p == nil || p.receivedCount == probeHeaderCount {
		return
	}
	p.receivedCount++
	if duration := s.now.Sub(p.sentAt) / time.Duration(p.receivedCount); p.receivedCount == 1 || duration < p.headerDuration {
		p.headerDuration = duration
	}
}

// getMaxQueueDelay returns the longest delay of a block that the fastest probe leaves plausible.
func (c *congestionState) getMaxQueueDelay() time.Duration {
	delay := oldBlockTimeout
	for _, p := range c.probes {
		if p.receivedCount > 0 {
			delay = min(delay, probeDelayFactor*probeHeaderCount*p.headerDuration)
		}
	}
	return delay
}
