package ledger

import (
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
)

// isRenewedBy reports whether added restarts the retention window, because a receipt or a first "available" verdict may follow.
func (r Record) isRenewedBy(added Flags) bool {
	return added.Has(FlagCertified) || added.Has(FlagJointCertified) && !r.isVersion1
}

// mayBeCertified reports whether this node may have voted for an undecided header whose certificate it would
// still accept. Such a record does not expire, because the vote promises the block to a later certificate.
func (s Summary) mayBeCertified(current bounds) bool {
	isInWindow := s.Height > current.floor && (s.Height <= current.head+header.HeightWindow || current.head == 0)
	return isInWindow && s.Flags.Has(FlagVerified) && !s.Flags.Has(FlagCertified|FlagRejected|FlagRejectionCertified)
}

// IsExpired reports whether the retention window of a stored record has ended.
func (l *Ledger) IsExpired(record Record) bool { return !l.IsRetained(record, l.options.Retention) }

// IsRetained reports whether a store that keeps blocks for retention must still keep that of record.
func (l *Ledger) IsRetained(record Record, retention time.Duration) bool {
	return record.RetentionStart.After(l.getCutoff().Add(l.options.Retention-retention)) ||
		record.Summarize().mayBeCertified(l.getBounds())
}

func (l *Ledger) getCutoff() time.Time { return l.clock.GetCutoff(l.readClocks()) }

// GetAge returns the time since record's retention window started.
func (l *Ledger) GetAge(record Record) time.Duration {
	return l.clock.GetTimestamp(l.readClocks()).Sub(record.RetentionStart)
}

// RenewRetention restarts the retention window of the header with this hash, if it has a record.
func (l *Ledger) RenewRetention(hash header.Hash) {
	now := l.clock.GetTimestamp(l.readClocks())
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if current, found := l.findLocked(hash); found {
		current.record.RetentionStart = now
		l.storeLocked(hash, current)
	}
}

// RemoveTombstone makes Merge accept a pruned header again, unless it is at or below PrunedHeight.
func (l *Ledger) RemoveTombstone(hash header.Hash) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.tombstones = slices.DeleteFunc(l.tombstones, func(other header.Hash) bool { return other == hash })
}
