package transport

import (
	"slices"
	"sync"

	"github.com/baltra/dasnet/internal/base/netsource"
)

const (
	maxAnonymousLinks          = 1024
	maxAnonymousLinksPerSource = 256
)

// anonymousLimits are the quotas of one class of anonymous links.
type anonymousLimits struct {
	linkCount, sourceLinkCount int
	requests                   requestLimits
}

var (
	readerLimits = anonymousLimits{maxAnonymousLinks, maxAnonymousLinksPerSource, anonymousRequestLimits}
	// A client of RequestPort sends one request, which may be large, and disconnects.
	portClientLimits = anonymousLimits{32, 16, requestLimits{handlerCount: 2, pendingCount: 32, linkPendingCount: 1, replyBytes: 16 << 20}}
)

// anonymousLinks enforces the quotas of anonymous readers. It evicts idle or
// slow links instead of refusing new ones, so holding connections open denies
// nobody service.
type anonymousLinks struct {
	limits anonymousLimits
	pool   *requestPool

	mutex   sync.Mutex
	sources map[*link]netsource.Source
}

func newAnonymousLinks(limits anonymousLimits) *anonymousLinks {
	a := &anonymousLinks{
		limits:  limits,
		pool:    newRequestPool(limits.requests),
		sources: make(map[*link]netsource.Source),
	}
	a.pool.reclaimReplyBytes = a.evictSlowReaders
	return a
}

// runLink serves l until it closes.
func (a *anonymousLinks) runLink(l *link) {
	a.addLink(l)
	_ = l.run()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	delete(a.sources, l)
}

// addLink registers added. At a quota it evicts the link with the oldest last
// request.
func (a *anonymousLinks) addLink(added *link) {
	addedSource := netsource.FromAddress(added.conn.RemoteAddr())
	a.mutex.Lock()
	defer a.mutex.Unlock()
	var all, sameSource []*link
	for l, source := range a.sources {
		all = append(all, l)
		if source == addedSource {
			sameSource = append(sameSource, l)
		}
	}
	if len(sameSource) >= a.limits.sourceLinkCount {
		a.evictLink(findLeastRecentlyUsed(sameSource), "anonymous_link_quota")
	} else if len(all) >= a.limits.linkCount {
		a.evictLink(findLeastRecentlyUsed(all), "anonymous_link_quota")
	}
	a.sources[added] = addedSource
}

func findLeastRecentlyUsed(links []*link) *link {
	return slices.MinFunc(links, func(left, right *link) int {
		return left.served.getLastRequestTime().Compare(right.served.getLastRequestTime())
	})
}

func (a *anonymousLinks) evictSlowReaders() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for l := range a.sources {
		if l.queues.hasOverdueFrame() {
			a.evictLink(l, "slow_reader")
		}
	}
}

// evictLink requires a.mutex.
func (a *anonymousLinks) evictLink(l *link, reason string) {
	l.evict(reason)
	l.served.releaseAllReplies()
	delete(a.sources, l)
}

func (a *anonymousLinks) countLinks() int {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return len(a.sources)
}
