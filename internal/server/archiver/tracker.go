package archiver

import (
	"slices"
	"sync"

	"github.com/baltra/dasnet/internal/protocol/altda"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/store/archive"
)

// job is the running copy of a block.
type job struct {
	id altda.BlockID
	// isFirstAttempt means that the follower started the job.
	isFirstAttempt bool
}

// tracker owns the state of every height. It performs no I/O.
type tracker struct {
	mutex    sync.Mutex
	progress archive.Progress
	// jobs holds the newest job of each height, which alone decides the height's state.
	jobs map[uint64]*job
}

func newTracker(progress archive.Progress) *tracker {
	return &tracker{progress: progress, jobs: map[uint64]*job{}}
}

func (t *tracker) getProgress() archive.Progress {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return archive.Progress{NextHeight: t.progress.NextHeight, Gaps: slices.Clone(t.progress.Gaps)}
}

func (t *tracker) getNextHeight() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.progress.NextHeight
}

// getUntriedHeight returns the lowest height whose first attempt has not ended.
func (t *tracker) getUntriedHeight() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.getUntriedHeightLocked()
}

func (t *tracker) getUntriedHeightLocked() uint64 {
	lowest := t.progress.NextHeight
	for height, running := range t.jobs {
		if running.isFirstAttempt {
			lowest = min(lowest, height)
		}
	}
	return lowest
}

// countHeights counts the heights with one of states from firstHeight to below getUntriedHeight.
func (t *tracker) countHeights(firstHeight uint64, states ...archive.HeightState) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.progress.Gaps.CountHeights(firstHeight, t.getUntriedHeightLocked()-1, states...)
}

// getLowestWaitingHeight returns the lowest height that may have a retained block without an object.
func (t *tracker) getLowestWaitingHeight() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, gap := range t.progress.Gaps {
		if gap.State == archive.StateSkipped || gap.State == archive.StateCertified {
			return gap.First
		}
	}
	return t.progress.NextHeight
}

// advanceThrough makes the heights up to height known. Those that were not known become skipped.
func (t *tracker) advanceThrough(height uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.advanceThroughLocked(height)
}

func (t *tracker) advanceThroughLocked(height uint64) {
	t.progress.Gaps.Set(archive.Gap{First: t.progress.NextHeight, Last: height, State: archive.StateSkipped})
	t.progress.NextHeight = max(t.progress.NextHeight, height+1)
}

// rewindTo forgets the heights above head, and the jobs of those heights.
func (t *tracker) rewindTo(head uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.progress.Gaps.Set(archive.Gap{First: head + 1, Last: header.MaxHeight})
	t.progress.NextHeight = min(t.progress.NextHeight, head+1)
	for height := range t.jobs {
		if height > head {
			delete(t.jobs, height)
		}
	}
}

// beginJob returns nil if the block already has a job. A first attempt also advances the next height.
func (t *tracker) beginJob(id altda.BlockID, isFirstAttempt bool) *job {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if isFirstAttempt {
		t.advanceThroughLocked(id.Height)
	}
	t.setStateLocked(id.Height, archive.StateCertified)
	if running := t.jobs[id.Height]; running != nil && running.id == id {
		return nil
	}
	t.jobs[id.Height] = &job{id, isFirstAttempt}
	return t.jobs[id.Height]
}

func (t *tracker) hasFirstAttempt(id altda.BlockID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	running := t.jobs[id.Height]
	return running != nil && *running == job{id, true}
}

func (t *tracker) endJob(ended *job, isArchived bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if height := ended.id.Height; t.jobs[height] == ended {
		if delete(t.jobs, height); isArchived {
			t.setStateLocked(height, archive.StateArchived)
		}
	}
}

func (t *tracker) setStateLocked(height uint64, state archive.HeightState) {
	t.progress.Gaps.Set(archive.Gap{First: height, Last: min(height, t.progress.NextHeight-1), State: state})
}

// findGap returns the lowest range from firstHeight on whose heights have no job, and the same one of states.
func (t *tracker) findGap(firstHeight uint64, states ...archive.HeightState) (archive.Gap, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.findGapLocked(firstHeight, header.MaxHeight, states)
}

func (t *tracker) findGapLocked(first, last uint64, states []archive.HeightState) (archive.Gap, bool) {
	for gap := range t.progress.Gaps.Split(first, min(last, t.progress.NextHeight-1)) {
		if !slices.Contains(states, gap.State) {
			continue
		}
		for gap.First <= gap.Last && t.jobs[gap.First] != nil {
			gap.First++
		}
		for height := range t.jobs {
			if height > gap.First {
				gap.Last = min(gap.Last, height-1)
			}
		}
		if gap.First <= gap.Last {
			return gap, true
		}
	}
	return archive.Gap{}, false
}

// changeState applies target to those of its heights that have no job and one of the states from, and returns their number.
func (t *tracker) changeState(target archive.Gap, from ...archive.HeightState) (count uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for first := target.First; ; {
		gap, found := t.findGapLocked(first, target.Last, from)
		if !found {
			return count
		}
		gap.State, gap.DeniedAt = target.State, target.DeniedAt
		t.progress.Gaps.Set(gap)
		first, count = gap.Last+1, count+gap.CountHeights()
	}
}

func (t *tracker) getState(height uint64) archive.HeightState {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(t.progress.Gaps.Split(height, height))[0].State
}
