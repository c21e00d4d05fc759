package blocklimit

import (
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/budget"
	"github.com/baltra/dasnet/internal/store/ledger"
)

const (
	// The rows of all announced headers may arrive at once, however old those are. A relay therefore announces
	// only as many undecoded blocks as it can decode together: maxAnnouncedCount, within the dispersal window.
	maxAnnouncedCount = 24
	// The limits of lasting priority are higher, because servers differ in which headers they find paced.
	maxAwaitedCount, maxAwaitedWindowCount = 32, 2
)

// addAwaitedLocked gives the block of a paced header priority until it is decoded, if the limits above admit that.
// It reports whether the header may be announced.
func (l *Limiter) addAwaitedLocked(account *blockAccount) (isAnnounceable bool) {
	l.awaited = slices.DeleteFunc(l.awaited, func(other *blockAccount) bool {
		if other.isAdmitted {
			return true
		}
		record, found := l.ledger.Get(other.hash)
		return !found || record.Flags().Has(l.exemptFlag|ledger.FlagVerified|ledger.FlagRejected|ledger.FlagRejectionCertified)
	})
	decoderBytes := account.decoderSize
	for _, other := range l.awaited {
		decoderBytes += other.decoderSize
	}
	if len(l.awaited) == maxAwaitedCount || decoderBytes > maxAwaitedWindowCount*budget.DispersalWindow {
		return false
	}
	l.awaited = append(l.awaited, account)
	return len(l.awaited) <= maxAnnouncedCount && decoderBytes <= budget.DispersalWindow
}

// hasPriorityLocked reports whether the block of account takes its tokens even from empty buckets.
func (l *Limiter) hasPriorityLocked(account *blockAccount, now time.Time) bool {
	return now.Before(account.priorityExpiry) || slices.Contains(l.awaited, account)
}
