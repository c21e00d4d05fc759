package backlog

import (
	"maps"
	"slices"
)

// RemoveInvalidHeights follows a change of EndHeight.
func (t *Tracker) RemoveInvalidHeights() {
	t.queued = slices.DeleteFunc(t.queued, func(height uint64) bool { return !t.IsValidHeight(height) })
	t.requests = slices.DeleteFunc(t.requests, func(r *request) bool { return !t.IsValidHeight(r.height) })
	maps.DeleteFunc(t.openHeights, func(height uint64, _ *openHeight) bool { return !t.IsValidHeight(height) })
	maps.DeleteFunc(t.unusedHeights, func(height uint64, _ bool) bool { return !t.IsValidHeight(height) })
	t.firstHeight, t.availableThrough = min(t.firstHeight, t.EndHeight), min(t.availableThrough, t.EndHeight-1)
}

// IsFollowing reports whether the node has a first height, and samples every block from there on.
func (t *Tracker) IsFollowing() bool { return t.firstHeight > 0 && t.IsFollowed(t.firstHeight) }

// FollowWholeEpoch has no effect on a node that has a first height.
func (t *Tracker) FollowWholeEpoch() {
	if t.firstHeight == 0 {
		t.raiseFirstHeight(t.Network.FirstHeight)
	}
}

// InheritStartTime makes the node start at the lowest height that was certified since other started.
func (t *Tracker) InheritStartTime(other *Tracker) { t.followedSince = other.followedSince }

// SetIdleConnectionCount sets the number of connections of an on-demand node without a recent request.
func (t *Tracker) SetIdleConnectionCount(count int) { t.idleConnectionCount = count }
