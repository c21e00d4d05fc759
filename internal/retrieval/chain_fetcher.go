package retrieval

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
	"github.com/baltra/dasnet/internal/transport/chainsync"
)

// linkFetchTimeout bounds the delay that the search for links adds to a read from servers that do not answer.
const linkFetchTimeout = 5 * time.Second

// ChainConfig holds the inputs of NewChainFetcher.
type ChainConfig struct {
	// Chain receives the links that the ChainFetcher finds.
	Chain *epoch.Tracker
	// Dial opens anonymous connections. Nil selects TCP.
	Dial transport.DialFunc
	// Nodes restricts requests to these servers of the root epoch, in every epoch that lists them. Nil allows all.
	Nodes []roster.NodeID
	// GetRequester, if it is set and its result is not nil, replaces the anonymous connections to the servers of network.
	GetRequester func(network *roster.Network) transport.Requester
	// FetchLinks returns an extension of chain from servers that no longer run its latest epoch. Nil selects chainsync.Fetch.
	FetchLinks func(ctx context.Context, chain *epoch.Chain) (*epoch.Chain, error)
}

// ChainFetcher reads each height from the servers of its epoch, and follows the chain of epochs. It reports a block
// as absent only after a storage quorum has denied an epoch that could have it. It is safe for concurrent use.
type ChainFetcher struct {
	ChainConfig
	linkFetches singleflight.Group
	// startedEpoch has a certified block, so a subscription waits for no block of an earlier epoch.
	startedEpoch atomic.Uint32

	mutex    sync.Mutex
	fetchers map[*roster.Network]epochFetcher
	readers  []*transport.Reader
	isClosed bool
	// settledHeaders have been certified for gapTimeout, so no later call of Follow waits for the heights directly below one.
	settledHeaders []header.Header
	// lowestRetainedEpoch is the highest value that the storage nodes of a latest epoch have reported.
	lowestRetainedEpoch uint32
}

// epochFetcher is a Fetcher that has seen no other addresses than those of chain.
type epochFetcher struct {
	*Fetcher
	chain *epoch.Chain
}

// NewChainFetcher returns a ChainFetcher that connects on demand.
func NewChainFetcher(config ChainConfig) *ChainFetcher {
	if config.Dial == nil {
		config.Dial = transport.DialTCP
	}
	if config.FetchLinks == nil {
		config.FetchLinks = func(ctx context.Context, chain *epoch.Chain) (*epoch.Chain, error) {
			return chainsync.Fetch(ctx, config.Dial, chain)
		}
	}
	return &ChainFetcher{ChainConfig: config, fetchers: map[*roster.Network]epochFetcher{}}
}

// Close closes the anonymous connections, and fails their pending and later requests.
func (c *ChainFetcher) Close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isClosed = true
	for _, reader := range c.readers {
		reader.Close()
	}
}

// CountReceivedBytes returns the bytes that the anonymous connections have received.
func (c *ChainFetcher) CountReceivedBytes() (byteCount uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, reader := range c.readers {
		byteCount += reader.CountReceivedBytes()
	}
	return byteCount
}

// GetFetcher returns the Fetcher of network, which is an epoch of c.Chain. After a member has moved it
// returns a new one, because the old one remembers the failures at the previous address.
func (c *ChainFetcher) GetFetcher(network *roster.Network) *Fetcher {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cached, chain := c.fetchers[network], c.Chain.Get()
	if cached.Fetcher == nil || cached.chain != chain && hasMovedMember(network, cached.chain, chain) {
		cached.Fetcher = NewFetcher(c.connectLocked(network), network, Options{Nodes: c.translateNodes(network)})
	}
	c.fetchers[network] = epochFetcher{cached.Fetcher, chain}
	return cached.Fetcher
}

func hasMovedMember(network *roster.Network, before, after *epoch.Chain) bool {
	return slices.ContainsFunc(network.ListMembers(), func(member roster.Member) bool {
		previous, _ := before.FindMember(member.IdentityKey)
		current, _ := after.FindMember(member.IdentityKey)
		return previous.Address != current.Address
	})
}

func (c *ChainFetcher) connectLocked(network *roster.Network) transport.Requester {
	if c.GetRequester != nil {
		if requester := c.GetRequester(network); requester != nil {
			return requester
		}
	}
	reader := transport.NewReader(network, func(ctx context.Context, protocol, address string) (net.Conn, error) {
		address, err := c.Chain.Get().ResolveAddress(network, address)
		if err != nil {
			return nil, err
		}
		return c.Dial(ctx, protocol, address)
	})
	if c.readers = append(c.readers, reader); c.isClosed {
		reader.Close()
	}
	return reader
}

// translateNodes returns the IDs that c.Nodes have in network.
func (c *ChainFetcher) translateNodes(network *roster.Network) []roster.NodeID {
	if c.Nodes == nil {
		return nil
	}
	nodes := []roster.NodeID{}
	for _, rootID := range c.Nodes {
		member, _ := c.Chain.Get().Root().GetMember(rootID)
		if id, isListed := network.FindNode(member.IdentityKey); isListed {
			nodes = append(nodes, id)
		}
	}
	return nodes
}

// Synchronize extends c.Chain until a storage quorum of its latest epoch denies a successor, and returns that chain.
// The denial is younger than the call. An error wraps ErrUnavailable or is that of ctx.
func (c *ChainFetcher) Synchronize(ctx context.Context) (*epoch.Chain, error) {
	for {
		chain := c.Chain.Get()
		lowestRetainedEpoch, err := c.GetFetcher(chain.Latest()).findSuccessor(ctx, c.Chain)
		if err != nil && c.Chain.Get() == chain {
			c.fetchLinks(ctx)
		}
		if c.Chain.Get() != chain {
			continue
		}
		if err != nil {
			return nil, err
		}
		c.mutex.Lock()
		c.lowestRetainedEpoch = max(c.lowestRetainedEpoch, lowestRetainedEpoch)
		c.mutex.Unlock()
		return chain, nil
	}
}

// fetchLinks extends c.Chain if it can. A failure is equivalent to an absence of links. Concurrent
// calls share one attempt, which during an outage dials every server.
func (c *ChainFetcher) fetchLinks(ctx context.Context) {
	chain := c.Chain.Get()
	if len(chain.Root().Administrators.Keys) == 0 || c.Nodes != nil || ctx.Err() != nil {
		return
	}
	select {
	case <-ctx.Done():
	case <-c.linkFetches.DoChan("", func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), linkFetchTimeout)
		defer cancel()
		extended, err := c.FetchLinks(ctx, chain)
		if extended != nil {
			err = c.Chain.Extend(extended.ListLinks(chain.Latest().Epoch)...)
		}
		return nil, err
	}):
	}
}

// IsExpired reports whether a call of Synchronize has shown that the retention of every block of network has ended.
func (c *ChainFetcher) IsExpired(network *roster.Network) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return network.Epoch < c.lowestRetainedEpoch
}

// ListRetainedEpochs returns the known epochs for which IsExpired is false, in ascending order. It is never empty.
func (c *ChainFetcher) ListRetainedEpochs() []*roster.Network {
	return slices.DeleteFunc(slices.Clone(c.Chain.Get().Networks()), c.IsExpired)
}

// checkExpiry reports whether the epoch of network has expired, after its servers failed with err.
func (c *ChainFetcher) checkExpiry(ctx context.Context, network *roster.Network, err error) bool {
	if !errors.Is(err, ErrUnavailable) || errors.Is(err, ErrNotCertified) {
		return false
	}
	if network == c.Chain.Get().Latest() {
		c.fetchLinks(ctx)
	}
	if network != c.Chain.Get().Latest() && !c.IsExpired(network) {
		_, _ = c.Synchronize(ctx) // Without a quorum the expiry stays unknown.
	}
	return c.IsExpired(network)
}

// FindHeaderNetwork is epoch.Chain.GetHeaderNetwork. It returns epoch.ErrUnknownEpoch only after a successful Synchronize.
func (c *ChainFetcher) FindHeaderNetwork(ctx context.Context, h header.Header) (*roster.Network, error) {
	network, err := c.Chain.Get().GetHeaderNetwork(h)
	if !errors.Is(err, epoch.ErrUnknownEpoch) {
		return network, err
	}
	_, synchronizeErr := c.Synchronize(ctx)
	if network, err = c.Chain.Get().GetHeaderNetwork(h); errors.Is(err, epoch.ErrUnknownEpoch) && synchronizeErr != nil {
		return nil, fmt.Errorf("find the link to epoch %d: %w", h.Epoch, synchronizeErr)
	}
	return network, err
}
