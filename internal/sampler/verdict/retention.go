package verdict

import (
	"cmp"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/sampler/connections"
	"github.com/baltra/dasnet/internal/sampler/step"
)

const (
	// liveTimeout is how long after its certificate a block that arrived live needs no evidence of retention.
	liveTimeout = time.Minute
	// MaxRequestCount bounds the blocks for which the user can ask at once.
	MaxRequestCount = 256
)

// retentionEvidence shows that honest servers still hold a block. A certificate proves only that they
// once did, and retries could lead a node to the few colluding exits that kept a pruned block.
type retentionEvidence struct {
	// prunedHeight is the highest height that most of the node's relays have pruned.
	prunedHeight uint64
	// expiredHeight is the highest height that all of them, and thus an honest one, have pruned.
	expiredHeight uint64
	// absentHeights holds the latest requested heights up to prunedHeight at which most relays have reported no block.
	absentHeights []uint64
	// liveHeight is the first recent height that was found available, or 0. Higher blocks are younger than that one.
	liveHeight uint64
	// hasLostCircuit is false while every path is a first random draw, which colluders cannot influence.
	hasLostCircuit bool
}

// liveAnchor is the highest recent block that was found available. Higher blocks are younger, so they are
// live until its liveTimeout ends on either clock, even if the node has lost all connections meanwhile.
type liveAnchor struct {
	height                   uint64
	expiresAt, wallExpiresAt time.Time
}

// recordLiveBlock precedes the verdict "available" on b.
func (t *Table) recordLiveBlock(b *Block) {
	if b.isOld {
		return
	}
	t.liveHeight = cmp.Or(t.liveHeight, b.Height)
	if b.Height > t.anchor.height {
		expiresAt := b.StartedAt.Add(liveTimeout)
		t.anchor = liveAnchor{b.Height, expiresAt, t.WallTime.Add(expiresAt.Sub(t.Now))}
	}
}

// ClearEvidence follows the end of the last connection.
func (t *Table) ClearEvidence() { t.retentionEvidence = retentionEvidence{} }

// RecordLostCircuit must precede every circuit that replaces another.
func (t *Table) RecordLostCircuit() { t.hasLostCircuit = true }

// RecordAbsentHeight ends MayBeRenewed for height.
func (t *Table) RecordAbsentHeight(height uint64) {
	t.absentHeights = step.AppendBounded(t.absentHeights, height, MaxRequestCount)
}

// PrunedHeights returns the highest heights that most and that all of the node's relays have pruned.
func (t *Table) PrunedHeights() (byMost, byAll uint64) { return t.prunedHeight, t.expiredHeight }

// UpdatePrunedHeights follows a Status. A missing connection counts as one that has pruned nothing.
func (t *Table) UpdatePrunedHeights() {
	heights := make([]uint64, t.connections.TargetCount, connections.MaxCount)
	for index, c := range t.connections.List() {
		heights[index] = c.PrunedHeight
	}
	slices.Sort(heights)
	t.prunedHeight, t.expiredHeight = heights[(len(heights)-1)/2], heights[0]
}

// DecidePending decides the blocks that only lacked evidence of their retention.
func (t *Table) DecidePending() {
	for _, b := range slices.Backward(t.pending) {
		t.decideVerdict(b)
	}
}

func (t *Table) isLiveHeight(height uint64) bool {
	return t.liveHeight > 0 && height >= max(t.liveHeight, t.hooks.GetScope().FirstHeight())
}

func (t *Table) isRecent(b *Block) bool {
	return !b.isOld && !t.HasPassed(b.StartedAt.Add(liveTimeout))
}

// isLive reports whether b is too young to be pruned. The servers' retention may be shorter than the node's, so that ends with liveTimeout.
func (t *Table) isLive(b *Block) bool {
	followsAnchor := b.Height > t.anchor.height && !t.HasPassed(t.anchor.expiresAt) && t.WallTime.Before(t.anchor.wallExpiresAt)
	return t.isRecent(b) && (followsAnchor || t.isLiveHeight(b.Height))
}

// MayBeRenewed reports whether the block at height may have outlived a higher one, after a late receipt or a refill:
// most relays have a record at or below height although they have pruned past it, and they have not reported it absent.
func (t *Table) MayBeRenewed(height uint64) bool {
	if height == 0 || height > min(t.prunedHeight, t.head) || slices.Contains(t.absentHeights, height) {
		return false
	}
	hasOlderRecord := func(c *connections.Connection) bool { return c.OldestHeight > 0 && c.OldestHeight <= height }
	return 2*step.CountElements(t.connections.List(), hasOlderRecord) > t.connections.TargetCount
}

// isRenewalCandidate limits the retries below the pruned height to requested blocks, whose queries reveal their absence.
func (t *Table) isRenewalCandidate(b *Block) bool {
	return t.MayBeRenewed(b.Height) && t.hooks.GetScope().IsRequested(b.Height, b.Hash)
}

// IsHeightPruned reports whether most of the node's relays say that height has left the network's retention.
// For a height that is above the head, or that the node samples as it arrives, all of them must.
func (t *Table) IsHeightPruned(height uint64) bool {
	if t.MayBeRenewed(height) {
		return false
	}
	if height > t.head || t.isLiveHeight(height) {
		return height <= t.expiredHeight
	}
	return height > 0 && height <= t.prunedHeight
}

// IsPruned reports whether the node has given up the pending block b. It lets first draws disprove a false report.
func (t *Table) IsPruned(b *Block) bool {
	return b.Height <= t.expiredHeight && t.hasLostCircuit && !t.isLive(b) && !t.isRenewalCandidate(b)
}

// countMissingVouchers returns how many more relays must vouch that b is retained. They must include an honest one, of those that forwarded the
// block's samples, which an honest relay does only within retention, and those that report it unpruned. TargetCount relays suffice
// only if they are a random draw: all connections, or first paths. After a retry colluders may have chosen them, so over a third must.
func (t *Table) countMissingVouchers(b *Block) int {
	if t.isLive(b) {
		return 0
	}
	relayIndices, relayCount := slices.Clone(b.servingRelays), len(t.Network.Relays)
	for _, c := range t.connections.List() {
		if c.IsOpen() && c.PrunedHeight < b.Height {
			relayIndices = append(relayIndices, c.RelayIndex)
		}
	}
	requiredCount := t.connections.TargetCount
	if reportCount := len(relayIndices) - len(b.servingRelays); t.hasLostCircuit && reportCount < requiredCount {
		requiredCount = connections.GetFaultLimit(relayCount) + 1
	}
	return max(0, requiredCount-wire.NewBitmap(relayCount, relayIndices).Count())
}

// requestThroughOtherRelays repeats as many classes of a block that has all samples as can add missingCount relays, two on each path.
// In a large roster, eight paths and the connections that do not lie are fewer than a third of the relays.
// It does not wait for missing connections, which busy relays may postpone for a minute.
func (t *Table) requestThroughOtherRelays(b *Block, missingCount int) {
	needsThird := t.hasLostCircuit && connections.GetFaultLimit(len(t.Network.Relays)) >= t.connections.TargetCount
	if !needsThird || b.Height <= t.prunedHeight && !t.isRecent(b) && !t.isRenewalCandidate(b) {
		return
	}
	b.lacksServingRelays = true
	for offset := range uint64(min((missingCount+1)/2, onion.ClassCount)) {
		class := onion.Class((b.Height + offset) % onion.ClassCount)
		b.verifiedShards &^= class.ShardMask()
		t.hooks.HandleResampling(b, class)
	}
}
