package relay

import (
	"slices"
	"time"
)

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
	// extensions have falling lengths and rising ends, so the first that has not ended is the longest.
	extensions []deadlineExtension
}

// deadlineExtension is the unit by which one latency extends a deadline, until endsAt.
type deadlineExtension struct {
	length time.Duration
	endsAt roundTime
}

// recordLatency notes that this relay, or most others, have not yet done what was due latency ago.
func (g *gracePeriod) recordLatency(now roundTime, latency time.Duration) {
	duration := min(graceRatio*(latency-normalLatency), maxGrace)
	length := latency + duration
	if latency <= normalLatency || g.getExtension(now+duration) >= length {
		return
	}
	g.extensions = slices.DeleteFunc(g.extensions, func(e deadlineExtension) bool { return now >= e.endsAt || e.length <= length })
	g.extensions = append(g.extensions, deadlineExtension{length: length, endsAt: now + duration})
}

// getExtension returns 0 if the period has ended at the time.
func (g *gracePeriod) getExtension(at roundTime) time.Duration {
	for _, extension := range g.extensions {
		if at < extension.endsAt {
			return extension.length
		}
	}
	return 0
}

func (g *gracePeriod) isActive(now roundTime) bool { return g.getExtension(now) > 0 }

// hasExpired reports whether deadline and extensionCount extensions have passed. Relays
// that are late on every block can renew the period forever, but not those extensions.
func (g *gracePeriod) hasExpired(now, deadline roundTime, extensionCount int) bool {
	return now-deadline >= time.Duration(extensionCount)*g.getExtension(now)
}
