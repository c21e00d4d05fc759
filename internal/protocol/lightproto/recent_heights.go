package lightproto

import (
	"slices"
	"time"
)

// The newest RecentHeightCount heights are recent. So are up to MaxRecentHeightCount, from one that became the head
// within RecentDuration, because a failover during a burst would otherwise outlast them.
const (
	RecentHeightCount, MaxRecentHeightCount = 8, 16
	RecentDuration                          = 16 * time.Second
)

// RecentHeights selects the heights that relays and light nodes treat as live work, and not as a catch-up. Its zero value is ready to use.
type RecentHeights struct{ heads []datedHead }

type datedHead struct {
	height    uint64
	reachedAt time.Time
}

// RecordHead ignores a height that does not exceed the last one.
func (r *RecentHeights) RecordHead(height uint64, now time.Time) {
	if len(r.heads) == 0 || height > r.heads[len(r.heads)-1].height {
		r.heads = append(slices.DeleteFunc(r.heads, func(earlier datedHead) bool { return !earlier.isRecent(height, now) }), datedHead{height, now})
	}
}

func (d datedHead) isRecent(head uint64, now time.Time) bool {
	return d.height+MaxRecentHeightCount > head && now.Sub(d.reachedAt) < RecentDuration
}

// FindLowest returns the lowest recent height, which is 0 near the start of a network.
func (r *RecentHeights) FindLowest(head uint64, now time.Time) uint64 {
	lowest := max(head+1, RecentHeightCount) - RecentHeightCount
	for _, earlier := range r.heads {
		if earlier.isRecent(head, now) {
			return min(lowest, earlier.height)
		}
	}
	return lowest
}
