package backlog

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/baltra/dasnet/internal/sampler/step"
	"github.com/baltra/dasnet/internal/sampler/store"
	"github.com/baltra/dasnet/internal/sampler/verdict"
)

const (
	progressKey, progressVersion = "progress", 2
	// skipKey holds a Skip that waits for an entry. Its value names firstHeight and the highest
	// followed block, so that it is void if the skip has taken effect, or the node has sampled since.
	skipKey, skipVersion = "skip", 2
)

// externalChanges holds what another node has changed in the store during a suspension, and this one has not adopted.
// The next start compares a stored skip with the store, and not with this node's memory.
type externalChanges struct {
	firstHeight uint64 // From progressKey, or 0 once this node has overwritten it.
	storedKeys  []string
}

// saveProgress omits the heights from firstHeight on. Only the records show which of those are available, because one may be damaged or missing.
func (t *Tracker) saveProgress() {
	t.external = externalChanges{}
	t.store.Put(progressKey, store.EncodeHeights(progressVersion, t.firstHeight, min(t.availableThrough, max(t.firstHeight, 1)-1)))
}

// Load continues from the stored progress, or from the lowest stored block if that is damaged. The blocks must be loaded.
func (t *Tracker) Load() error {
	value, err := t.store.Get(progressKey)
	if err != nil {
		return fmt.Errorf("read key %q: %w", progressKey, err)
	}
	if firstHeight, availableThrough, err := store.DecodeHeights(progressVersion, value); err == nil {
		t.firstHeight, t.availableThrough = firstHeight, min(availableThrough, max(firstHeight, 1)-1)
	} else if value != nil {
		t.Logger.Warn("replacing a damaged progress record", "error", err)
		if blocks := t.blocks.List(); len(blocks) > 0 {
			t.raiseFirstHeight(blocks[0].Height)
		}
	}
	if t.firstHeight > 0 {
		t.queueHeights(t.firstHeight, t.blocks.Head())
	}
	t.updateAvailableThrough()
	// After an unreadable or damaged value the node catches up.
	if t.storedSkip, _ = t.store.Get(skipKey); bytes.Equal(t.storedSkip, t.encodePendingSkip()) {
		t.Skip()
	}
	return nil
}

// LoadExternalChanges follows a reload of the blocks, which has found the sorted storedKeys.
// It ignores an unreadable or damaged progress, after which a stored skip may be void.
func (t *Tracker) LoadExternalChanges(storedKeys []string) {
	t.external = externalChanges{}
	progress, _ := t.store.Get(progressKey)
	if firstHeight, _, err := store.DecodeHeights(progressVersion, progress); err == nil && firstHeight > t.firstHeight {
		t.external = externalChanges{firstHeight, storedKeys}
	}
	if value, err := t.store.Get(skipKey); err == nil && !bytes.Equal(value, t.storedSkip) && t.isSkipPending() {
		t.storedSkip = []byte{0} // No valid value, so TakeSkipWrites returns a write.
	}
}

func (t *Tracker) encodePendingSkip() []byte {
	var followedHeight uint64
	for b := range t.blocks.All() {
		if !b.IsAvailable() || b.IsRequested || b.Height <= followedHeight {
			continue
		}
		if _, isStored := slices.BinarySearch(t.external.storedKeys, store.GetBlockKey(b.Hash)); isStored || b.Height >= t.external.firstHeight {
			followedHeight = b.Height
		}
	}
	return store.EncodeHeights(skipVersion, max(t.firstHeight, t.external.firstHeight), followedHeight)
}

// HasSkip reports whether a skip is pending or stored.
func (t *Tracker) HasSkip() bool { return t.isSkipPending() || t.storedSkip != nil }

// TakeSkipWrites returns the write that brings the stored skip up to date, if any.
func (t *Tracker) TakeSkipWrites() []store.Write {
	var value []byte
	if t.isSkipPending() && t.firstHeight > 0 {
		value = t.encodePendingSkip()
	}
	if bytes.Equal(value, t.storedSkip) {
		return nil
	}
	t.storedSkip = value
	return []store.Write{{Key: skipKey, Value: value}}
}

// PruneBlocks removes the expired blocks if that is due. It first passes the verdicts of records that have become readable to handleVerdict.
// A catch-up starts with the newest block, whose expiry would give up the rest, so its blocks stay until it ends.
func (t *Tracker) PruneBlocks(handleVerdict func(*verdict.Block)) {
	if !t.store.IsPruningDue() {
		return
	}
	cutoff, previousHead := t.store.StartPruning(t.blocks.FindNewestTimestamp()), t.blocks.Head()
	for _, b := range t.blocks.LoadUnreadableBlocks() {
		handleVerdict(b)
	}
	if head := t.blocks.Head(); t.firstHeight > 0 && t.IsFollowed(head) {
		t.queueHeights(previousHead+1, head)
	}
	catchUpHeight, firstHeight := t.findCatchUpHeight(), t.firstHeight
	var expired []*verdict.Block
	for b := range t.blocks.All() {
		if b.FirstSeen.Before(cutoff) && b.Height < catchUpHeight {
			if expired = append(expired, b); b.IsAvailable() || b.IsAwaitingSamples() {
				firstHeight = max(firstHeight, b.Height+1)
			}
		}
	}
	t.raiseFirstHeight(firstHeight)
	slices.SortFunc(expired, func(a, b *verdict.Block) int { return bytes.Compare(a.Hash[:], b.Hash[:]) })
	for _, b := range expired {
		t.blocks.RemoveBlock(b)
	}
}

// findCatchUpHeight returns the lowest of the newest maxBacklog heights that awaits a verdict. It returns
// math.MaxUint64 if there is none, or if the node has been connected for step.OldBlockTimeout without progress.
func (t *Tracker) findCatchUpHeight() uint64 {
	lowest := uint64(math.MaxUint64)
	if t.connections.IsConnected() && !t.catchUpAt.IsZero() && t.HasPassed(t.catchUpAt.Add(step.OldBlockTimeout)) {
		return lowest
	}
	for _, height := range slices.AppendSeq(slices.Clone(t.queued), maps.Keys(t.openHeights)) {
		if t.awaitsVerdict(height) && height+maxBacklog > t.blocks.Head() {
			lowest = min(lowest, height)
		}
	}
	return lowest
}
