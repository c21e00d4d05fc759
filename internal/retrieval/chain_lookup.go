package retrieval

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/square"
)

// FindByHeight is Fetcher.FindByHeight for a height of any epoch.
func (c *ChainFetcher) FindByHeight(ctx context.Context, height uint64) (Entry, error) {
	for {
		chain := c.Chain.Get()
		network := chain.GetNetworkAt(height)
		entry, err := c.findInEpoch(ctx, network, height)
		if !errors.Is(err, ErrPruned) && (errors.Is(err, ErrNotFound) || errors.Is(err, ErrNotCertified)) && network == c.Chain.Get().Latest() {
			if _, synchronizeErr := c.Synchronize(ctx); synchronizeErr != nil && errors.Is(err, ErrNotFound) {
				err = fmt.Errorf("height %d: %w", height, synchronizeErr)
			}
		}
		if c.Chain.Get() == chain || err == nil && network == c.Chain.Get().GetNetworkAt(height) {
			return entry, err
		}
	}
}

// findInEpoch asks the servers of network for height, unless they may have been switched off.
func (c *ChainFetcher) findInEpoch(ctx context.Context, network *roster.Network, height uint64) (Entry, error) {
	if !c.IsExpired(network) {
		if entry, err := c.GetFetcher(network).FindByHeight(ctx, height); !c.checkExpiry(ctx, network, err) {
			return entry, err
		}
	}
	return Entry{}, fmt.Errorf("height %d: %w", height, ErrPruned)
}

// FindByHash is Fetcher.FindByHash for a header of any epoch.
func (c *ChainFetcher) FindByHash(ctx context.Context, hash header.Hash) (Entry, error) {
	return c.findHash(ctx, hash, false)
}

// FindSignedHeader is like FindByHash but requires no certificate.
func (c *ChainFetcher) FindSignedHeader(ctx context.Context, hash header.Hash) (header.Header, error) {
	entry, err := c.findHash(ctx, hash, true)
	return entry.Header, err
}

// findHash asks the latest epoch, and after that each other one that is retained, the newest first.
func (c *ChainFetcher) findHash(ctx context.Context, hash header.Hash, acceptsUncertified bool) (Entry, error) {
	chain := c.Chain.Get()
	first := chain.Latest()
	entry, firstErr := c.GetFetcher(first).findHash(ctx, hash, acceptsUncertified)
	if firstErr == nil || errors.Is(firstErr, ErrNotCertified) {
		return c.checkEpochEnd(entry, firstErr)
	}
	_, undecidedErr := c.Synchronize(ctx)
	for _, network := range slices.Backward(c.ListRetainedEpochs()) {
		err := firstErr
		if network != first || c.Chain.Get() != chain {
			entry, err = c.GetFetcher(network).findHash(ctx, hash, acceptsUncertified)
		}
		if err == nil || errors.Is(err, ErrNotCertified) {
			return c.checkEpochEnd(entry, err)
		}
		if !errors.Is(err, ErrNotFound) {
			undecidedErr = err
		}
	}
	return Entry{}, cmp.Or(undecidedErr, fmt.Errorf("header %s: %w", hash, ErrNotFound))
}

// checkEpochEnd passes on the result of a lookup, unless retired keys have signed entry.
func (c *ChainFetcher) checkEpochEnd(entry Entry, err error) (Entry, error) {
	if err != nil {
		return Entry{}, err
	}
	if _, err := c.Chain.Get().GetHeaderNetwork(entry.Header); err != nil {
		return Entry{}, fmt.Errorf("%w: %w", ErrNotFound, err)
	}
	return entry, nil
}

// FindLatest is Fetcher.FindLatest for the newest epoch that has a certified block.
func (c *ChainFetcher) FindLatest(ctx context.Context) (latest Latest, err error) {
	chain, err := c.Synchronize(ctx)
	if err != nil {
		return Latest{}, err
	}
	for _, network := range slices.Backward(chain.Networks()) {
		if c.IsExpired(network) {
			latest.ReportedHead = chain.GetLastHeight(network.Epoch)
			break
		}
		if latest, err = c.GetFetcher(network).FindLatest(ctx); err != nil {
			return Latest{}, err
		}
		if latest.Certified.Header.Height > chain.GetLastHeight(network.Epoch) {
			return Latest{}, fmt.Errorf("%w: a server of epoch %d lists a block after the end of that epoch", ErrUnavailable, network.Epoch)
		}
		if latest.Certified.IsCertified() || latest.ReportedHead >= network.FirstHeight {
			break
		}
	}
	return latest, nil
}

// CheckConnectivity returns nil if at least one caught-up server answers. It also polls for a new link.
func (c *ChainFetcher) CheckConnectivity(ctx context.Context) (err error) {
	if c.GetFetcher(c.Chain.Get().Latest()).pollSuccessor(ctx, c.Chain) != nil {
		c.fetchLinks(ctx)
	}
	for _, network := range slices.Backward(c.ListRetainedEpochs()) {
		if err = c.GetFetcher(network).CheckConnectivity(ctx); err == nil {
			break
		}
	}
	return err
}

// readFromEpoch calls read with the Fetcher of the epoch of h, and again if a new link may have moved its servers.
func readFromEpoch[T any](ctx context.Context, c *ChainFetcher, h header.Header, read func(*Fetcher) (T, error)) (zero T, _ error) {
	network, err := c.FindHeaderNetwork(ctx, h)
	if err != nil {
		return zero, err
	}
	chain := c.Chain.Get()
	value, err := read(c.GetFetcher(network))
	if errors.Is(err, ErrUnavailable) {
		if c.fetchLinks(ctx); hasMovedMember(network, chain, c.Chain.Get()) {
			return read(c.GetFetcher(network))
		}
	}
	return value, err
}

// FetchSquare is Fetcher.FetchSquare for a verified header of any epoch.
func (c *ChainFetcher) FetchSquare(ctx context.Context, h header.Header) (*square.Square, error) {
	return readFromEpoch(ctx, c, h, func(f *Fetcher) (*square.Square, error) { return f.FetchSquare(ctx, h) })
}

// FetchBlock is Fetcher.FetchBlock for a verified header of any epoch.
func (c *ChainFetcher) FetchBlock(ctx context.Context, h header.Header) ([]byte, error) {
	return readFromEpoch(ctx, c, h, func(f *Fetcher) ([]byte, error) { return f.FetchBlock(ctx, h) })
}

// FetchRange is Fetcher.FetchRange for a verified header of any epoch.
func (c *ChainFetcher) FetchRange(ctx context.Context, h header.Header, offset, length int) ([]byte, error) {
	return readFromEpoch(ctx, c, h, func(f *Fetcher) ([]byte, error) { return f.FetchRange(ctx, h, offset, length) })
}

// FetchProvenRange is Fetcher.FetchProvenRange for a verified header of any epoch.
func (c *ChainFetcher) FetchProvenRange(ctx context.Context, h header.Header, offset, length int) ([]byte, error) {
	return readFromEpoch(ctx, c, h, func(f *Fetcher) ([]byte, error) { return f.FetchProvenRange(ctx, h, offset, length) })
}

// FetchProvenCells is Fetcher.FetchProvenCells for a verified header of any epoch.
func (c *ChainFetcher) FetchProvenCells(ctx context.Context, h header.Header, offset, length int) ([]byte, error) {
	network, err := c.FindHeaderNetwork(ctx, h)
	if err != nil {
		return nil, err
	}
	return c.GetFetcher(network).FetchProvenCells(ctx, h, offset, length)
}

// FindPrunedHeight returns the Listing.PrunedHeight of network from a storage quorum, or its last height if it has expired.
func (c *ChainFetcher) FindPrunedHeight(ctx context.Context, network *roster.Network) (uint64, error) {
	listing, err := c.listEpoch(ctx, network, header.MaxHeight)
	if err == nil && !listing.HasQuorum {
		err = fmt.Errorf("%w: no storage quorum of epoch %d answered", ErrUnavailable, network.Epoch)
	}
	return listing.PrunedHeight, err
}
