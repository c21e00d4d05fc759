package ledger

import "time"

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

// AdoptPrunedHeight raises PrunedHeight to height, which peers have pruned, but not to a height with a record.
func (l *Ledger) AdoptPrunedHeight(height uint64) {
	if height <= l.PrunedHeight() {
		return
	}
	if oldest := l.ListSummaries(l.PrunedHeight()+1, height, 1); len(oldest) > 0 {
		height = oldest[0].Height - 1
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if height > l.bounds.floor {
		l.bounds.floor = height
		l.sequence++
	}
}
