package retrieval

import (
	"context"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
)

const (
	// watchTimeout is how long a server holds a KindWatchCertified request.
	watchTimeout = 2 * time.Second
	// subscribedCount servers are watched at once, so that a slow one delays nothing.
	subscribedCount = 2
	// rotationInterval bounds for how long two servers can withhold blocks. Each rotation may cost a handshake.
	rotationInterval = 15 * time.Second
)

// subscription learns of new certified headers from two servers, which answer when they have one. It stays with them,
// because a server keeps few links to readers and would otherwise spend its time on handshakes. It is not safe for concurrent use.
type subscription struct {
	fetcher *Fetcher
	// nodes holds the watched servers, the oldest first.
	nodes     []roster.NodeID
	rotatedAt time.Time
	// newest is the last verified entry, which the next reply repeats.
	newest Entry
	// nextRequestAt limits the rate of requests while servers answer at once without news.
	nextRequestAt time.Time
}

// subscribe returns a subscription. It holds no resources between calls.
func (f *Fetcher) subscribe() *subscription { return &subscription{fetcher: f, rotatedAt: time.Now()} }

// requestEntries is ListCertified from height on, but it waits up to about watchTimeout for an entry above height if kind is KindWatchCertified.
func (s *subscription) requestEntries(ctx context.Context, kind transport.Kind, height uint64) (Listing, error) {
	if !timing.Sleep(ctx, time.Until(s.nextRequestAt)) {
		return Listing{}, ctx.Err()
	}
	s.nextRequestAt = time.Now().Add(followInterval)
	restricted := s.getRestrictedFetcher()
	listing, err := restricted.mergeLists(ctx, request{kind: kind, height: height}, len(s.nodes), s.newest)
	if count := len(listing.Entries); count > 0 {
		if s.newest = listing.Entries[count-1]; s.newest.Header.Height > height {
			s.nextRequestAt = time.Time{}
		}
	}
	return listing, err
}

// getRestrictedFetcher returns a Fetcher that asks only the watched servers.
func (s *subscription) getRestrictedFetcher() *Fetcher {
	s.selectNodes()
	restricted := *s.fetcher
	restricted.nodes = s.nodes
	return &restricted
}

// selectNodes replaces the servers that have failed, and the oldest one after rotationInterval. Keeping
// the faster one instead would gather all readers at a few servers.
func (s *subscription) selectNodes() {
	s.nodes = slices.DeleteFunc(s.nodes, s.fetcher.health.isSuspect)
	previous := s.nodes
	if len(s.nodes) == subscribedCount {
		if time.Since(s.rotatedAt) < rotationInterval {
			return
		}
		s.nodes = s.nodes[1:]
	}
	s.rotatedAt = time.Now()
	others := slices.DeleteFunc(s.fetcher.health.orderRandomly(s.fetcher.nodes), func(node roster.NodeID) bool { return slices.Contains(previous, node) })
	if len(others) == 0 {
		s.nodes = previous
		return
	}
	s.nodes = append(s.nodes, others[:min(subscribedCount-len(s.nodes), len(others))]...)
}
