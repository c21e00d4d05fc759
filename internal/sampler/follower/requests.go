package follower

import (
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/sampler/backlog"
	"github.com/baltra/dasnet/internal/sampler/step"
	"github.com/baltra/dasnet/internal/sampler/verdict"
)

// olderEpochDelay is how long a requested header may stay unknown before the node asks the relays of one more past epoch.
const olderEpochDelay = 3 * time.Second

// request names a height, or a header if height is 0. The Follower remembers it for the epochs that it learns of or tries later.
type request struct {
	height    uint64
	hash      header.Hash
	expiresAt time.Time
	// lowestIndex is the index of the oldest epoch that has the request. The one before it gets a hash at extendAt.
	lowestIndex int
	extendAt    time.Time
}

// RequestHeight makes the node sample height, anywhere in the network's retention, for backlog.RequestLifetime.
func (f *Follower) RequestHeight(now time.Time, height uint64) {
	if height >= 1 && height <= header.MaxHeight {
		f.addRequest(now, request{height: height})
	}
}

// RequestHeader is RequestHeight for the header with hash.
func (f *Follower) RequestHeader(now time.Time, hash header.Hash) {
	lowestIndex := slices.IndexFunc(f.epochs, (*epochState).isFollowed)
	f.addRequest(now, request{hash: hash, lowestIndex: lowestIndex, extendAt: now.Add(olderEpochDelay)})
}

func (f *Follower) addRequest(now time.Time, added request) {
	f.now = now
	index := slices.IndexFunc(f.requests, func(r request) bool { return r.height == added.height && r.hash == added.hash })
	if index < 0 {
		f.requests = step.AppendBounded(f.requests, added, verdict.MaxRequestCount)
		index = len(f.requests) - 1
	}
	f.requests[index].expiresAt = now.Add(backlog.RequestLifetime)
	f.sendRequest(&f.requests[index])
}

func (f *Follower) sendRequest(r *request) {
	if height := max(r.height, f.GetHeaderVerdict(r.hash).Height); height > 0 {
		e := f.findEpochAt(height)
		r.lowestIndex = slices.Index(f.epochs, e)
		f.sendRequestTo(e, r)
		return
	}
	for _, e := range f.epochs[r.lowestIndex:] {
		f.sendRequestTo(e, r)
	}
}

func (f *Follower) sendRequestTo(e *epochState, r *request) {
	if f.isEpochPruned(e) {
		return
	}
	if err := f.createSampler(e); err != nil {
		f.links.loadError = err
		return
	}
	if r.height > 0 {
		e.sampler.RequestHeight(f.now, r.height)
	} else {
		e.sampler.RequestHeader(f.now, r.hash)
	}
}

// replayRequests follows a new epoch, to which a requested block may belong.
func (f *Follower) replayRequests() {
	for index := range f.requests {
		if r := &f.requests[index]; !f.hasPassed(r.expiresAt) {
			f.sendRequest(r)
		}
	}
}

// forwardRequests ends the requests that are decided or expired, and passes those for unknown headers to older epochs.
func (f *Follower) forwardRequests() {
	f.requests = slices.DeleteFunc(f.requests, func(r request) bool {
		if r.height > 0 {
			return f.hasPassed(r.expiresAt) || f.GetVerdict(r.height).Status != verdict.StatusUnknown
		}
		return f.hasPassed(r.expiresAt) || f.GetHeaderVerdict(r.hash).Status != verdict.StatusUnknown
	})
	for index := range f.requests {
		r := &f.requests[index]
		if r.height > 0 || r.lowestIndex == 0 || f.GetHeaderVerdict(r.hash).Height > 0 {
			continue
		}
		if f.hasPassed(r.extendAt) {
			r.lowestIndex, r.extendAt = r.lowestIndex-1, f.now.Add(olderEpochDelay)
			f.sendRequestTo(f.epochs[r.lowestIndex], r)
		}
		f.scheduleTick(r.extendAt)
	}
}

// hasOlderRequest reports whether a request may concern an epoch before the latest.
func (f *Follower) hasOlderRequest() bool {
	return slices.ContainsFunc(f.requests, func(r request) bool { return r.lowestIndex < len(f.epochs)-1 })
}

// isEpochPruned reports whether the relays of a later epoch, whose retention is no shorter, have pruned its first block.
// Those of e have then stopped serving it, and can report nothing.
func (f *Follower) isEpochPruned(e *epochState) bool {
	return slices.ContainsFunc(f.epochs[slices.Index(f.epochs, e)+1:], func(later *epochState) bool {
		return later.sampler != nil && later.network.Retention >= e.network.Retention && later.sampler.IsPruned(later.network.FirstHeight)
	})
}
