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
type gracePeriod struct {
	endsAt roundTime
	// extension is the unit by which the period extends one deadline. It follows
	// from the highest latency, and a lower one replaces it from extensionEndsAt on.
	extension       time.Duration
	extensionEndsAt roundTime
}

// recordLatency notes that this relay, or most others, have not yet done what was due latency ago.
func (g *gracePeriod) recordLatency(now roundTime, latency time.Duration) {
	if latency <= normalLatency {
		return
	}
	duration := min(graceRatio*(latency-normalLatency), maxGrace)
	g.endsAt = max(g.endsAt, now+duration)
	if latency+duration >= g.extension || now >= g.extensionEndsAt {
		g.extension, g.extensionEndsAt = latency+duration, now+duration
	}
}

func (g *gracePeriod) isActive(now roundTime) bool { return now < g.endsAt }

// hasExpired reports whether deadline and extensionCount extensions have passed. Relays
// that are late on every block can renew the period forever, but not those extensions.
func (g *gracePeriod) hasExpired(now, deadline roundTime, extensionCount int) bool {
	return now >= deadline && (!g.isActive(now) || now-deadline >= time.Duration(extensionCount)*g.extension)
}
