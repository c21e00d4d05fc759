package voting

import (
	"cmp"
	"math"
	"slices"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/store/ledger"
)

// scanPageHeightCount is the number of heights that one step of a repairScan reads from the ledger.
const scanPageHeightCount = 1024

// repairScan cycles through the records that need a joint certificate, from the head downward.
// It returns to the head whenever a new height needs one.
type repairScan struct {
	ledger *ledger.Ledger
	// isVerified selects the blocks that this relay has verified, or else the others.
	isVerified bool
	// previousHead is the head argument of the previous call of findNextRecord.
	previousHead uint64
	// nextHeight is the last height of the next page, or 0 if that page ends at the head.
	nextHeight uint64
	// page holds the remaining headers of the current page, in ascending order of height.
	page []header.Hash
}

// findNextRecord returns false if the current page has no further record that needs a joint certificate.
func (s *repairScan) findNextRecord(head uint64) (ledger.Record, bool) {
	if head > s.previousHead+scanPageHeightCount || len(s.listIncompleteHeaders(s.previousHead+1, head)) > 0 {
		s.page = nil
		s.nextHeight = 0
	}
	s.previousHead = head
	if len(s.page) == 0 {
		s.loadPage(cmp.Or(s.nextHeight, head))
	}
	for index, hash := range slices.Backward(s.page) {
		s.page = s.page[:index]
		if record, found := s.ledger.Get(hash); found && s.isSelected(record.Flags()) {
			return record, true
		}
	}
	return ledger.Record{}, false
}

func (s *repairScan) loadPage(lastHeight uint64) {
	firstHeight := lastHeight - min(lastHeight, scanPageHeightCount) + 1
	s.page = s.listIncompleteHeaders(firstHeight, lastHeight)
	s.nextHeight = s.ledger.FindHeightBelow(firstHeight)
}

func (s *repairScan) listIncompleteHeaders(firstHeight, lastHeight uint64) (hashes []header.Hash) {
	for _, summary := range s.ledger.ListSummaries(firstHeight, lastHeight, math.MaxInt) {
		if s.isSelected(summary.Flags) {
			hashes = append(hashes, summary.Hash)
		}
	}
	return hashes
}

func (s *repairScan) isSelected(flags ledger.Flags) bool {
	return flags.NeedsJointCertificate() && flags.Has(ledger.FlagVerified) == s.isVerified
}
