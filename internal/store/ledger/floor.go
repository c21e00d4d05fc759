package ledger

import (
	"math"
	"slices"
	"time"
)

// raiseFloor ignores uncertified records: their heights must stay usable.
func (b *bounds) raiseFloor(pruned []Summary, retention time.Duration) {
	for _, summary := range pruned {
		if summary.Flags.Has(FlagCertified) {
			b.floor, b.floorRetention = max(b.floor, summary.Height), retention
		}
	}
}

// SetRefillFloor lets Merge accept the heights above height again if they were pruned under a shorter retention
// than the current one. That ends when a certified record is next pruned. PrunedHeight does not decrease.
func (l *Ledger) SetRefillFloor(height uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.refillFloor = height
}

// GetAdmissionFloor returns the height at or below which Merge refuses new headers.
func (l *Ledger) GetAdmissionFloor() uint64 {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.getAdmissionFloorLocked()
}

func (l *Ledger) getAdmissionFloorLocked() uint64 {
	if l.options.Retention > l.bounds.floorRetention {
		return min(l.bounds.floor, l.refillFloor)
	}
	return l.bounds.floor
}

// IsCertifiedBlock excludes a certificate without shard roots, which is no sign that a block is
// retained: the producer sends its latest one to each empty disk, even long after the block was pruned.
func (s Summary) IsCertifiedBlock() bool {
	return s.Flags.Has(FlagCertified) && s.Flags.Has(FlagShardRoots|FlagVerified)
}

// HasCertifiedBlock reports whether a record at height satisfies Summary.IsCertifiedBlock.
func (l *Ledger) HasCertifiedBlock(height uint64) bool {
	return slices.ContainsFunc(l.ListSummaries(height, height, math.MaxInt), Summary.IsCertifiedBlock)
}

// AdoptPrunedHeight raises PrunedHeight toward height, up to which peers have pruned all but the ascending retainedHeights.
// It stops below one of those that it lacks, and below any other record except the producer's latest certificate.
func (l *Ledger) AdoptPrunedHeight(height uint64, retainedHeights []uint64) {
	next := l.PrunedHeight() + 1
	for _, end := range append(slices.Clip(retainedHeights), height+1) {
		if end < next {
			continue
		}
		unexpected := slices.DeleteFunc(l.ListSummaries(next, end-1, 2), func(s Summary) bool {
			return s.Height == height && s.Flags.Has(FlagCertified) && !s.IsCertifiedBlock()
		})
		if len(unexpected) > 0 {
			end = unexpected[0].Height
		}
		if end > next {
			l.raisePrunedHeight(end - 1)
		}
		if len(unexpected) > 0 || !l.HasCertifiedBlock(end) {
			return
		}
		next = end + 1
	}
}

func (l *Ledger) raisePrunedHeight(height uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.bounds.floor = max(l.bounds.floor, height)
	if height > l.bounds.head { // The height limit must allow for the blocks that may have followed.
		l.bounds.head, l.bounds.headTime = height, l.options.Now().Add(-l.options.Retention)
	}
	l.sequence++
}
