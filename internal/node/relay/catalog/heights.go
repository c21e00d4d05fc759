package catalog

import (
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/store/ledger"
)

const summaryPageSize = 4096

// DescribeHeights answers GetHeaders. It reports unused heights only within known, where the relay has every record.
func (c *Catalog) DescribeHeights(heights, known onion.HeightRange) []lightproto.Message {
	records := c.ledger.List(heights.First, heights.Last, maxListedRecordCount)
	return append(c.DescribeRecords(records...), describeUnusedHeights(heights, known, records)...)
}

// DescribeUnusedHeights returns the lightproto.UnusedHeights of the result of DescribeHeights.
func (c *Catalog) DescribeUnusedHeights(heights, known onion.HeightRange) []lightproto.Message {
	return describeUnusedHeights(heights, known, c.ledger.List(heights.First, heights.Last, maxListedRecordCount))
}

func describeUnusedHeights(heights, known onion.HeightRange, records []ledger.Record) (messages []lightproto.Message) {
	if len(records) >= maxListedRecordCount {
		return nil
	}
	checked := onion.HeightRange{First: max(heights.First, known.First), Last: min(heights.Last, known.Last)}
	for _, unused := range lightproto.SplitIntoRanges(listUnusedHeights(checked, records)) {
		messages = append(messages, &lightproto.UnusedHeights{Heights: unused})
	}
	return messages
}

// listUnusedHeights omits a height with only a storage certificate, because relays have yet to certify its block.
func listUnusedHeights(heights onion.HeightRange, records []ledger.Record) (unused []uint64) {
	isUsed := map[uint64]bool{}
	for _, record := range records {
		if record.Certificate != nil || record.JointCertificate != nil || record.Rejected {
			isUsed[record.Header.Height] = true
		}
	}
	for height := heights.First; height <= heights.Last; height++ {
		if !isUsed[height] {
			unused = append(unused, height)
		}
	}
	return unused
}

// ListMissingHeights scans the whole ledger for the heights up to the head that have no certified block.
func (c *Catalog) ListMissingHeights() []onion.HeightRange {
	return listMissingHeights(onion.HeightRange{First: max(c.ledger.Oldest(), 1), Last: c.ledger.JointHead()}, c.ledger.ListSummaries)
}

// listMissingHeights returns the ranges within heights that have no certified block, in ascending order.
// Beyond lightproto.MaxMissingRangeCount it joins the lowest ones, because an omitted block would stay lost.
func listMissingHeights(heights onion.HeightRange, listSummaries func(first, last uint64, limit int) []ledger.Summary) (ranges []onion.HeightRange) {
	nextHeight := heights.First
	for pageStart := heights.First; pageStart <= heights.Last; {
		page := listSummaries(pageStart, heights.Last, summaryPageSize)
		for _, summary := range page {
			if !summary.IsCertifiedBlock() {
				continue
			}
			if summary.Height > nextHeight {
				ranges = append(ranges, onion.HeightRange{First: nextHeight, Last: summary.Height - 1})
			}
			nextHeight = summary.Height + 1
		}
		if len(page) < summaryPageSize {
			break
		}
		pageStart = max(page[len(page)-1].Height, pageStart+1) // The last height may have more records.
	}
	if nextHeight <= heights.Last {
		ranges = append(ranges, onion.HeightRange{First: nextHeight, Last: heights.Last})
	}
	if excessCount := len(ranges) - lightproto.MaxMissingRangeCount; excessCount > 0 {
		ranges[excessCount].First = ranges[0].First
		return ranges[excessCount:]
	}
	return ranges
}
