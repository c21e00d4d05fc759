package retrieval

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
)

// A ChainSubscription polls for the next link after watchTimeout without a new block, and otherwise after linkPollInterval.
const linkPollInterval = 15 * time.Second

// ListRetained is Fetcher.ListRetained within the epoch of firstHeight. Its LowestHeight is at most the next epoch's first height.
func (c *ChainFetcher) ListRetained(ctx context.Context, firstHeight uint64) (Listing, error) {
	for {
		chain := c.Chain.Get()
		network := chain.GetNetworkAt(firstHeight)
		listing, err := c.listEpoch(ctx, network, firstHeight)
		if err == nil && len(listing.Entries) == 0 && listing.HasQuorum && network == c.Chain.Get().Latest() {
			_, synchronizeErr := c.Synchronize(ctx)
			listing.HasQuorum = synchronizeErr == nil
		}
		if c.Chain.Get() == chain {
			return listing, err
		}
	}
}

// listEpoch describes an expired epoch as its servers would, which may have been switched off.
func (c *ChainFetcher) listEpoch(ctx context.Context, network *roster.Network, firstHeight uint64) (Listing, error) {
	if !c.IsExpired(network) {
		listing, err := c.GetFetcher(network).ListRetained(ctx, firstHeight)
		cause := err
		if err == nil && !listing.HasQuorum && len(listing.Entries) == 0 {
			cause = ErrUnavailable
		}
		if !c.checkExpiry(ctx, network, cause) {
			return c.clipListing(network, listing), err
		}
	}
	lastHeight := c.Chain.Get().GetLastHeight(network.Epoch)
	return Listing{LowestHeight: lastHeight + 1, HasQuorum: true, PrunedHeight: lastHeight, MaxPrunedHeight: lastHeight}, nil
}

// clipListing removes what listing claims about the heights after the epoch of network.
func (c *ChainFetcher) clipListing(network *roster.Network, listing Listing) Listing {
	if chain := c.Chain.Get(); network != chain.Latest() {
		lastHeight := chain.GetLastHeight(network.Epoch)
		listing.Entries = slices.DeleteFunc(listing.Entries, func(entry Entry) bool { return entry.Header.Height > lastHeight })
		listing.LowestHeight = min(listing.LowestHeight, lastHeight+1)
		listing.PrunedHeight, listing.MaxPrunedHeight = min(listing.PrunedHeight, lastHeight), min(listing.MaxPrunedHeight, lastHeight)
	}
	return listing
}

// IterateRetained yields the results of ListRetained for the heights [first, last]. If the loop continues after an error, it repeats the request.
func (c *ChainFetcher) IterateRetained(ctx context.Context, first, last uint64) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		for height := first; height <= last; {
			listing, err := c.ListRetained(ctx, height)
			if err != nil && !yield(Entry{}, err) {
				return
			}
			if chain := c.Chain.Get(); err == nil && len(listing.Entries) == 0 {
				network := chain.GetNetworkAt(height)
				if network == chain.Latest() {
					return
				}
				height = chain.GetLastHeight(network.Epoch) + 1
			}
			for _, entry := range listing.Entries {
				if entry.Header.Height > last || !yield(entry, nil) {
					return
				}
				height = entry.Header.Height + 1
			}
		}
	}
}

// ChainSubscription learns of new certified headers in every epoch. It is not safe for concurrent use.
type ChainSubscription struct {
	fetcher       *ChainFetcher
	subscriptions map[*roster.Network]*subscription
	// polledAt is the time of the last poll for a link, and advancedAt that of the last new block.
	polledAt, advancedAt time.Time
}

// Subscribe returns a ChainSubscription. It holds no resources between calls.
func (c *ChainFetcher) Subscribe() *ChainSubscription {
	return &ChainSubscription{fetcher: c, subscriptions: map[*roster.Network]*subscription{}, polledAt: time.Now()}
}

func (s *ChainSubscription) getSubscription(network *roster.Network) *subscription {
	if s.subscriptions[network] == nil {
		s.subscriptions[network] = s.fetcher.GetFetcher(network).subscribe()
	}
	return s.subscriptions[network]
}

// WaitForEntries is Fetcher.ListCertified from height on, but it waits up to about watchTimeout for an entry above height.
// It waits at the epoch of the next height, unless a later one has a block. Without news it asks the later ones, because an epoch may leave its last heights unused.
func (s *ChainSubscription) WaitForEntries(ctx context.Context, height uint64) (Listing, error) {
	c := s.fetcher
	if sincePoll := time.Since(s.polledAt); sincePoll >= linkPollInterval || min(sincePoll, time.Since(s.advancedAt)) >= watchTimeout {
		s.polledAt = time.Now()
		// The failure of these servers makes the watch fail too.
		_ = s.getSubscription(c.Chain.Get().Latest()).getRestrictedFetcher().pollSuccessor(ctx, c.Chain)
	}
	networks := slices.DeleteFunc(c.ListRetainedEpochs(), func(network *roster.Network) bool {
		return network != c.Chain.Get().Latest() && c.Chain.Get().GetLastHeight(network.Epoch) <= height
	})
	kind := KindWatchCertified
	if networks[0].Epoch < c.startedEpoch.Load() {
		kind = KindListCertified
	}
	listing, err := s.getSubscription(networks[0]).requestEntries(ctx, kind, height)
	if listing = c.clipListing(networks[0], listing); hasEntryAbove(listing, height) {
		s.advancedAt = time.Now()
		return listing, nil
	}
	c.checkExpiry(ctx, networks[0], err)
	for _, network := range networks[1:] {
		later, _ := s.getSubscription(network).getRestrictedFetcher().ListCertified(ctx, height)
		if later = c.clipListing(network, later); hasEntryAbove(later, height) {
			c.startedEpoch.Store(max(network.Epoch, c.startedEpoch.Load()))
			return later, nil
		}
	}
	return listing, err
}

func hasEntryAbove(listing Listing, height uint64) bool {
	return len(listing.Entries) > 0 && listing.Entries[len(listing.Entries)-1].Header.Height > height
}
