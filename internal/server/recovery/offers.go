package recovery

import (
	"math"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/store/ledger"
)

const (
	// One scan for offered headers reads scanHeightCount heights of the ledger.
	scanHeightCount = 4096
	scanInterval    = 500 * time.Millisecond
)

// offerScanner finds the offered headers that no download reports as unavailable,
// because a server holds far fewer downloads than light nodes retain blocks.
type offerScanner struct {
	ledger *ledger.Ledger
	// nextHeight is where the descending scan continues. At 0 it starts again from the highest record.
	nextHeight uint64
	dueTime    time.Time
}

// listOffers returns the records of the next heights that consist of a header alone, or nothing if no scan is due.
func (s *offerScanner) listOffers(now time.Time) (records []ledger.Record) {
	if now.Before(s.dueTime) {
		return nil
	}
	s.dueTime = now.Add(scanInterval)
	lastHeight := s.nextHeight
	if lastHeight == 0 {
		lastHeight = s.ledger.FindHeightBelow(math.MaxUint64)
	}
	// Empty heights are skipped, so that scattered headers of a malicious producer cannot prolong the scan.
	for readCount := 0; lastHeight > 0 && readCount < scanHeightCount; {
		firstHeight := lastHeight - min(lastHeight, scanHeightCount) + 1
		summaries := s.ledger.ListSummaries(firstHeight, lastHeight, math.MaxInt)
		for _, summary := range slices.Backward(summaries) {
			if summary.Flags != ledger.FlagHeader {
				continue
			}
			if record, found := s.ledger.Get(summary.Hash); found {
				records = append(records, record)
			}
		}
		lastHeight, readCount = s.ledger.FindHeightBelow(firstHeight), readCount+len(summaries)
	}
	s.nextHeight = lastHeight
	return records
}

// queueOffers starts the recovery of scanned headers. It scans only while offered blocks are known to be unavailable.
func (r *Recoverer) queueOffers(scanner *offerScanner) {
	r.lock.Lock()
	hasOffers := false
	for _, entry := range r.jobs {
		hasOffers = hasOffers || entry.class == classOffered || r.replica.WasCertified(entry.hash)
	}
	r.lock.Unlock()
	if !hasOffers {
		return
	}
	for _, record := range scanner.listOffers(time.Now()) {
		if r.countJobs() < r.getJobLimit() && NeedsBlock(r.replica, record.Header.Hash()) {
			r.StartRecovery(record)
		}
	}
}

// getJobLimit gives each certified offer its own job. Anybody can replay old certificates, which must evict no other block.
func (r *Recoverer) getJobLimit() int { return maxJobCount + r.replica.CountCertifiedOffers() }

func (r *Recoverer) countJobs() int {
	r.lock.Lock()
	defer r.lock.Unlock()
	return len(r.jobs)
}

// exemptOfferedBlock lets the rebuilt block of entry pass the rate limits. A certified one needs no exemption.
func (r *Recoverer) exemptOfferedBlock(entry *job) {
	if entry.class == classOffered {
		r.replica.ExemptRecoveredBlock(entry.header)
	}
}
