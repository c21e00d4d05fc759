package follower

import (
	"slices"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/sampler"
	"github.com/baltra/dasnet/internal/sampler/verdict"
)

// GetVerdict is that of the epoch of height.
func (f *Follower) GetVerdict(height uint64) sampler.Verdict {
	e := f.findEpochAt(height)
	found := sampler.Verdict{Height: height, Reason: sampler.ReasonTooOld}
	if e.sampler != nil {
		found = e.sampler.GetVerdict(height)
	}
	if found.Status == verdict.StatusUnknown && f.isEpochPruned(e) {
		found.Reason = sampler.ReasonPruned
	}
	return found
}

// GetHeaderVerdict returns the verdict on the header with hash. Height is 0 if the header is not known.
func (f *Follower) GetHeaderVerdict(hash header.Hash) sampler.Verdict {
	current := f.findCurrent()
	for _, e := range f.epochs {
		if e.sampler == nil || e == current {
			continue
		}
		if found := e.sampler.GetHeaderVerdict(hash); found.Height > 0 {
			return found
		}
	}
	return current.sampler.GetHeaderVerdict(hash)
}

// ListVerdicts returns the verdict on every header that the node holds, in ascending order of height.
func (f *Follower) ListVerdicts() (verdicts []sampler.Verdict) {
	for _, e := range f.epochs {
		if e.sampler != nil {
			verdicts = append(verdicts, e.sampler.ListVerdicts()...)
		}
	}
	return verdicts
}

// IsPruned reports whether most of the node's relays say that height has left the network's retention.
func (f *Follower) IsPruned(height uint64) bool {
	e := f.findEpochAt(height)
	return height > 0 && (e.sampler != nil && e.sampler.IsPruned(height) || f.isEpochPruned(e))
}

// findCurrent returns the followed epoch in which the next block is expected. That is
// a later one than the head suggests if only the later one's relays can be reached.
func (f *Follower) findCurrent() *epochState {
	current := f.getLatest()
	if len(f.epochs) == 1 {
		return current
	}
	for _, previous := range slices.Backward(f.epochs[:len(f.epochs)-1]) {
		summary, previousSummary := current.getSummary(), previous.getSummary()
		hasEnded := summary.Head > 0 || previousSummary.Head+1 == previous.endHeight || summary.HasConnection && !previousSummary.HasConnection
		if !previous.isFollowed() || hasEnded {
			break
		}
		current = previous
	}
	return current
}

// GetCurrentEpoch returns the Epoch of GetProgress.
func (f *Follower) GetCurrentEpoch() uint32 { return f.findCurrent().network.Epoch }

// Progress is that of all epochs together. Its connections are those of Epoch.
type Progress struct {
	sampler.Progress
	Epoch uint32
}

// GetProgress returns the current Progress.
func (f *Follower) GetProgress() Progress {
	current := f.findCurrent()
	merged := Progress{current.sampler.GetProgress(), current.network.Epoch}
	if len(f.epochs) == 1 {
		return merged
	}
	merged.FirstHeight, merged.AvailableThrough, merged.Backlog = 0, 0, 0
	// isBlocked is set once the run ends at a height that may still become available.
	isBlocked := false
	for _, e := range f.epochs {
		if e.sampler == nil {
			continue
		}
		progress := e.sampler.GetProgress()
		merged.Head, merged.Backlog = max(merged.Head, progress.Head), merged.Backlog+progress.Backlog
		if isBlocked || progress.FirstHeight == 0 {
			continue
		}
		nextHeight := max(merged.AvailableThrough+1, merged.FirstHeight)
		if merged.FirstHeight == 0 || nextHeight != progress.FirstHeight {
			merged.FirstHeight = progress.FirstHeight
		}
		merged.AvailableThrough = max(merged.AvailableThrough, progress.AvailableThrough)
		isBlocked = e.isFollowed() && max(merged.AvailableThrough+1, merged.FirstHeight) != e.endHeight
	}
	return merged
}
