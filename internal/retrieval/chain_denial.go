package retrieval

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport/chainsync"
)

// dissentTimeout is how long the servers outside a denial may take to supply a link, on their sessions and again on their ports.
const dissentTimeout = 2 * time.Second

// ConfirmLatest is Synchronize for a conclusion that cannot be revoked.
//
// Invariant: a false denial needs the keys that could certify a false block, and the silence of every other server of the epoch.
// So both quorums must deny a successor, the epoch must have a block, and all other servers are asked for the link.
func (c *ChainFetcher) ConfirmLatest(ctx context.Context) (*epoch.Chain, error) {
	for {
		chain := c.Chain.Get()
		fetcher := c.GetFetcher(chain.Latest())
		deniers, err := fetcher.collectDenials(ctx, c.Chain)
		switch {
		case c.Chain.Get() != chain:
		case err != nil:
			c.fetchLinks(ctx)
		default:
			err = cmp.Or(c.fetchLinksFromOthers(ctx, chain, deniers), fetcher.checkHasBlock(ctx))
		}
		if c.Chain.Get() == chain {
			return chain, cmp.Or(ctx.Err(), err)
		}
	}
}

// collectDenials asks every server. Unless it adds a link to chain, it returns nil only if both quorums deny one.
func (f *Fetcher) collectDenials(ctx context.Context, chain *epoch.Tracker) (roster.NodeSet, error) {
	search := successorSearch{network: f.network, chain: chain, deniers: roster.NodeSet{}}
	checkQuorums := func() error {
		return cmp.Or(f.network.CheckCount(roster.RoleStorage, f.network.Quorum(), search.deniers.Has), f.network.CheckRelayQuorum(search.deniers.Has))
	}
	_ = f.runQuery(withReadActivity(ctx), query{ // Its result follows from the quorums and from ctx.
		request: request{kind: KindGetEpochStatus}, maxReplySize: maxEpochStatusSize, initialCount: len(f.nodes),
		handleReply: func(node roster.NodeID, reply []byte) (bool, error) {
			_, err := search.addReply(node, reply)
			return search.isFound, err
		},
		isSufficient: func() bool { return checkQuorums() == nil }, gracePeriod: dissentTimeout,
	})
	if err := cmp.Or(search.unverifiable, checkQuorums()); err != nil {
		return nil, fmt.Errorf("%w: too few servers confirm that epoch %d is the latest: %w", ErrUnavailable, f.network.Epoch, err)
	}
	return search.deniers, nil
}

// checkHasBlock fails for an epoch without a certified block. Retired servers that have all lost their disks are such an epoch.
func (f *Fetcher) checkHasBlock(ctx context.Context) error {
	latest, err := f.FindLatest(ctx)
	if err == nil && !latest.Certified.IsCertified() && latest.ReportedHead < max(f.network.FirstHeight, 1) {
		return fmt.Errorf("%w: the servers of epoch %d know no block, so they may have lost a later link too", ErrUnavailable, f.network.Epoch)
	}
	return err
}

// fetchLinksFromOthers asks the ports of the servers that are not deniers, because one that has released the epoch answers only there.
// It fails if one of them has a certified link that chain cannot verify.
func (c *ChainFetcher) fetchLinksFromOthers(ctx context.Context, chain *epoch.Chain, deniers roster.NodeSet) error {
	latest := chain.Latest()
	ctx, cancel := context.WithTimeout(ctx, dissentTimeout)
	defer cancel()
	var fetches errgroup.Group
	for _, node := range slices.DeleteFunc(latest.ListNodes(roster.RoleStorage, roster.RoleRelay), deniers.Has) {
		member, _ := latest.GetMember(node)
		fetches.Go(func() error {
			extended, err := chainsync.FetchFrom(ctx, c.Dial, chain, member.Address)
			if errors.Is(err, epoch.ErrUnapprovedLink) {
				return fmt.Errorf("%w: %w", ErrUnavailable, err)
			}
			_ = c.Chain.Extend(extended.ListLinks(latest.Epoch)...) // Any other failure is equivalent to an absence of links.
			return nil
		})
	}
	return fetches.Wait()
}
