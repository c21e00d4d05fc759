package relay

import "time"

const (
	// normalLatency is the most time from a block's certificate to the pushes of half of the exits in a network with slack.
	normalLatency = 400 * time.Millisecond
	// A relay whose share of a backlog takes up to graceRatio+1 times as long as that of the median relay is not faulty.
	graceRatio = 4
	maxGrace   = 30 * time.Second
)

// gracePeriod extends all deadlines while the whole network is late, and for a while afterwards.
// Replacing a relay that is only the last to clear a backlog would renew the backlog.
type gracePeriod struct{ endsAt roundTime }

// recordLatency notes that this relay, or most others, have not yet done what was due latency ago.
func (g *gracePeriod) recordLatency(now roundTime, latency time.Duration) {
	if latency > normalLatency {
		g.endsAt = max(g.endsAt, now+min(graceRatio*(latency-normalLatency), maxGrace))
	}
}

func (g *gracePeriod) isActive(now roundTime) bool { return now < g.endsAt }
