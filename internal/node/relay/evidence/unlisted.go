package evidence

import (
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

// The delay between the repetitions of unlisted evidence on one link doubles within these bounds.
const minUnlistedRepeatDelay, maxUnlistedRepeatDelay = 2 * time.Second, time.Minute

// repeatUnlistedEvidence gives a newly linked relay the recent rejections that anti-entropy omits. It does not block.
// It repeats them while the link lasts, because the peer's rate limits admit only some at a time.
func (b *Broadcaster) repeatUnlistedEvidence(peer roster.NodeID, isConnected bool) {
	if peer.Role != roster.RoleRelay {
		return
	}
	changeCount := &b.linkChangeCounts[peer.Index]
	if initialCount := changeCount.Add(1); isConnected {
		go func() {
			delay := minUnlistedRepeatDelay
			for changeCount.Load() == initialCount && b.announceUnlistedEvidence(peer) && timing.Sleep(b.lifetime, delay) {
				delay = min(2*delay, maxUnlistedRepeatDelay)
			}
		}()
	}
}

func (b *Broadcaster) announceUnlistedEvidence(peer roster.NodeID) (hasUnlisted bool) {
	for _, hash := range b.catalog.ListBroadcasts() {
		hasUnlisted = b.replica.AnnounceUnlisted(peer, hash) || hasUnlisted
	}
	return hasUnlisted
}
