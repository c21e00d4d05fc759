package catalog

import (
	"slices"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/store/ledger"
)

// scanTestLedger gives each height from 1 to head two uncertified records, and then a certified one unless isMissing.
func scanTestLedger(head uint64, isMissing func(height uint64) bool) []onion.HeightRange {
	return listMissingHeights(onion.HeightRange{First: 1, Last: head}, func(first, last uint64, limit int) (page []ledger.Summary) {
		for height := first; height <= last; height++ {
			page = append(page, ledger.Summary{Height: height}, ledger.Summary{Height: height, Flags: ledger.FlagShardRoots})
			if !isMissing(height) {
				page = append(page, ledger.Summary{Height: height, Flags: ledger.FlagCertified | ledger.FlagShardRoots})
			}
		}
		return page[:min(len(page), limit)]
	})
}

func TestMissingHeightsAreExactAcrossPages(t *testing.T) {
	expected := []onion.HeightRange{{First: 1, Last: 2}, {First: 7, Last: 7}, {First: 5000, Last: 9000}, {First: 12000, Last: 12000}}
	ranges := scanTestLedger(12000, func(height uint64) bool {
		return slices.ContainsFunc(expected, func(heights onion.HeightRange) bool { return heights.Contains(height) })
	})
	if !slices.Equal(ranges, expected) {
		t.Errorf("ranges = %v, expected %v", ranges, expected)
	}
}

func TestExcessRangesOfMissingHeightsAreJoined(t *testing.T) {
	ranges := scanTestLedger(2*(lightproto.MaxMissingRangeCount+3), func(height uint64) bool { return height%2 == 0 })
	if expected := (onion.HeightRange{First: 2, Last: 8}); len(ranges) != lightproto.MaxMissingRangeCount || ranges[0] != expected {
		t.Errorf("ranges = %v, expected %d that begin with %v", ranges, lightproto.MaxMissingRangeCount, expected)
	}
}
