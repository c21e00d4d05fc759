package sampler

import "time"

// exemptionLifetime is the longest time for which the node awaits the answer to a query before it repeats it.
const exemptionLifetime = repairDelay

// noticeExemptions counts the fraud notices that may answer the recent queries on one connection, oldest first.
type noticeExemptions []noticeExemption

type noticeExemption struct {
	count     int
	expiresAt time.Time
}

func (e *noticeExemptions) addNotices(now time.Time, count int) {
	if e.removeExpired(now); count > 0 {
		*e = append(*e, noticeExemption{count, now.Add(exemptionLifetime)})
	}
}

// takeNotice reports whether one more notice is exempt.
func (e *noticeExemptions) takeNotice(now time.Time) bool {
	if e.removeExpired(now); len(*e) == 0 {
		return false
	}
	(*e)[0].count--
	return true
}

// removeExpired also removes the exemptions whose count is 0.
func (e *noticeExemptions) removeExpired(now time.Time) {
	for len(*e) > 0 && ((*e)[0].count == 0 || now.After((*e)[0].expiresAt)) {
		*e = (*e)[1:]
	}
}
