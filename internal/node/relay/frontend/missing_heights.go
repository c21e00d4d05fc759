package frontend

import (
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/node/relay/outbox"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
)

// missingHeightsInterval is the shortest time between two scans of the ledger, however many nodes ask.
const missingHeightsInterval = 5 * time.Second

// missingHeightsQueries holds the clients that wait for the next scan. A scan that began
// before a query could end below the head that its client knows, so no result is reused.
type missingHeightsQueries struct {
	mutex   sync.Mutex
	clients map[*client]struct{} // nil unless answerMissingHeightsQueries runs.
}

// queueMissingHeightsQuery does not block, so the connection's circuits do not wait for the scan.
func (f *Frontend) queueMissingHeightsQuery(c *client) {
	queries := &f.gapQueries
	queries.mutex.Lock()
	defer queries.mutex.Unlock()
	if queries.clients == nil {
		queries.clients = map[*client]struct{}{}
		f.clients.sessions.Go(f.answerMissingHeightsQueries)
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

func (f *Frontend) answerMissingHeightsQueries() {
	for clients := f.gapQueries.takeClients(); len(clients) > 0; clients = f.gapQueries.takeClients() {
		if ranges := f.catalog.ListMissingHeights(); len(ranges) > 0 {
			message := outbox.EncodeShared(&lightproto.MissingHeights{Ranges: ranges})
			for c := range clients {
				c.outbox.Enqueue(message)
				c.outbox.StartFlush()
			}
		}
		if !timing.Sleep(f.sessionContext, missingHeightsInterval) {
			return
		}
	}
}
