package light

import (
	"context"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/sampler"
	"github.com/baltra/dasnet/internal/sampler/follower"
	"github.com/baltra/dasnet/internal/transport/lightlink"
)

// offerInterval bounds the uploads that a relay can cause by naming an earlier epoch.
const offerInterval = 10 * time.Minute

// epochLinks holds what the node's connections need from its chain of epochs. It requires stepMutex.
type epochLinks struct {
	chain   *epoch.Chain
	dialers map[uint32]*lightlink.Dialer // By epoch.
	// offerAt is the earliest time of the next offer of links.
	offerAt time.Time
	// fetchContext ends the transfers of links. It is nil before the first.
	fetchContext context.Context
	endFetches   context.CancelFunc
}

func (e *epochLinks) setChain(chain *epoch.Chain) {
	if chain != e.chain {
		e.chain, e.dialers = chain, map[uint32]*lightlink.Dialer{}
	}
}

func (e *epochLinks) getFetchContext() context.Context {
	if e.fetchContext == nil {
		e.fetchContext, e.endFetches = context.WithCancel(context.Background())
	}
	return e.fetchContext
}

func (e *epochLinks) cancelFetches() {
	if e.fetchContext != nil {
		e.endFetches()
		e.fetchContext = nil
	}
}

// mayLackAllRelays reports whether failureCount dials in a row suggest that the network has replaced the relays that the node knows.
func (e *epochLinks) mayLackAllRelays(failureCount int) bool {
	latest := e.chain.Latest()
	return len(latest.Administrators.Keys) > 0 && failureCount >= 2*sampler.GetConnectionCount(len(latest.Relays))
}

// getDialer returns the Dialer of an epoch, which reaches each relay at its newest address. It requires stepMutex.
func (n *Node) getDialer(epochNumber uint32) *lightlink.Dialer {
	e := &n.epochs
	if len(e.chain.Networks()) == 1 {
		return n.dialer
	}
	if e.dialers[epochNumber] == nil {
		network, _ := e.chain.GetNetwork(epochNumber)
		moved := *network
		for relayIndex, relay := range network.Relays {
			if newest, _ := e.chain.FindMember(relay.IdentityKey); newest.LightURL != relay.LightURL && newest.LightURL != "" {
				moved.Relays = slices.Clone(moved.Relays)
				moved.Relays[relayIndex].LightURL = newest.LightURL
			}
		}
		e.dialers[epochNumber] = n.dialer.WithNetwork(&moved)
	}
	return e.dialers[epochNumber]
}

// findSharedConn returns a session of another epoch with the same relay, or nil. It requires stepMutex.
func (n *Node) findSharedConn(relay follower.Relay) lightlink.Conn {
	getLinkKey := func(relay follower.Relay) [32]byte {
		network, _ := n.epochs.chain.GetNetwork(relay.Epoch)
		return network.Relays[relay.Index].LinkKey
	}
	for other, l := range n.links {
		if other.Epoch != relay.Epoch && getLinkKey(other) == getLinkKey(relay) {
			if conn := l.getOpenConn(); conn != nil {
				return conn
			}
		}
	}
	return nil
}

// startFetch downloads the links that follow the node's chain from source. It requires stepMutex.
func (n *Node) startFetch(source follower.Relay) {
	e := &n.epochs
	ctx, dialer, afterEpoch := e.getFetchContext(), n.getDialer(source.Epoch), e.chain.Latest().Epoch
	n.goroutines.Go(func() {
		err := dialer.FetchLinks(ctx, source.Index, afterEpoch, func(encoded []byte) error {
			err := context.Canceled // A paused node runs no step.
			n.runStep(nil, func(now time.Time) { err = n.follower.HandleLink(now, encoded) })
			return err
		})
		if err != nil {
			n.config.Logger.Debug("download of links failed", "epoch", source.Epoch, "relay", source.Index, "error", err)
		}
	})
}

// offerLinks sends the links after relayEpoch to a relay that has refused a later epoch, because every server may have lost them. It requires stepMutex.
func (n *Node) offerLinks(now time.Time, target follower.Relay, relayEpoch uint32) {
	e := &n.epochs
	if relayEpoch < e.chain.Root().Epoch || relayEpoch >= target.Epoch || now.Before(e.offerAt) {
		return
	}
	e.offerAt = now.Add(offerInterval)
	ctx, dialer, links := e.getFetchContext(), n.getDialer(target.Epoch), e.chain.ListLinks(relayEpoch)
	n.goroutines.Go(func() {
		for _, link := range links {
			if err := dialer.OfferLink(ctx, target.Index, link.Encode()); err != nil {
				n.config.Logger.Debug("offer of a link failed", "epoch", link.Epoch(), "relay", target.Index, "error", err)
				return
			}
		}
	})
}
