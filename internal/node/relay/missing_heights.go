package relay

import (
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/store/ledger"
)

const (
	// missingHeightsInterval is the shortest time between two scans of the ledger, however many nodes ask.
	missingHeightsInterval = 5 * time.Second
	summaryPageSize        = 4096
)

// missingHeightsQueries holds the clients that wait for the next scan. A scan that began
// before a query could end below the head that its client knows, so no result is reused.
type missingHeightsQueries struct {
	mutex   sync.Mutex
	clients map[*client]struct{} // nil unless answerMissingHeightsQueries runs.
}

// queueMissingHeightsQuery does not block, so the connection's circuits do not wait for the scan.
func (e *entry) queueMissingHeightsQuery(c *client) {
	queries := &e.gapQueries
	queries.mutex.Lock()
	defer queries.mutex.Unlock()
	if queries.clients == nil {
		queries.clients = map[*client]struct{}{}
		e.sessions.Go(e.answerMissingHeightsQueries)
	}
	queries.clients[c] = struct{}{}
}

// takeClients returns the waiting clients. If there are none, the caller must end.
func (q *missingHeightsQueries) takeClients() map[*client]struct{} {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	clients := q.clients
	if q.clients = nil; len(clients) > 0 {
		q.clients = map[*client]struct{}{}
	}
	return clients
}

func (e *entry) answerMissingHeightsQueries() {
	for clients := e.gapQueries.takeClients(); len(clients) > 0; clients = e.gapQueries.takeClients() {
		retained := onion.HeightRange{First: max(e.ledger.Oldest(), 1), Last: e.getHead()}
		if ranges := listMissingHeights(retained, e.ledger.ListSummaries); len(ranges) > 0 {
			message := encodeSharedMessage(&lightproto.MissingHeights{Ranges: ranges})
			for c := range clients {
				c.outbox.enqueue(message)
				c.outbox.startFlush()
			}
		}
		if !timing.Sleep(e.sessionContext, missingHeightsInterval) {
			return
		}
	}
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
