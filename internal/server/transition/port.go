package transition

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
	"github.com/baltra/dasnet/internal/transport/chainsync"
)

const (
	// publishRate bounds the pairing checks that anonymous clients cause, per second and at once.
	publishRate = 20

	// A server polls while no peer would notify it: at pollInterval, or at retiredPollInterval once a later epoch has started without it.
	pollInterval, retiredPollInterval = 2 * time.Second, 30 * time.Second
	// The delay between two offers doubles within these limits while they find no member that lacks a link.
	minOfferDelay, maxOfferDelay = 250 * time.Millisecond, 30 * time.Second
)

// servePort answers anybody's requests for links and identity keys, takes offered links, and passes proposals to the latest epoch.
func (s *Supervisor) servePort() {
	s.host.Port.HandleRequest(chainsync.KindGetUpdate, chainsync.ProgressSize, newUpdateHandler(s.host))
	identityKeys := []ed25519.PublicKey{s.host.Key.IdentityKey()}
	for _, key := range s.host.OtherKeys {
		identityKeys = append(identityKeys, key.IdentityKey())
	}
	chainsync.ServeKeys(s.host.Port, identityKeys)
	s.host.Port.HandleRequest(chainsync.KindOffer, chainsync.MaxOfferSize, func(_ context.Context, _ roster.NodeID, payload []byte) ([]byte, error) {
		err := s.host.Chain.AcceptOffer(payload)
		return s.host.Chain.GetProgress().Encode(), err
	})
	limiter := rate.NewLimiter(publishRate, publishRate)
	s.host.Port.HandleRequest(chainsync.KindPublish, chainsync.MaxPublishSize, func(ctx context.Context, _ roster.NodeID, payload []byte) ([]byte, error) {
		if !limiter.Allow() {
			return nil, transport.ErrBusy
		}
		proposal, err := chainsync.DecodePublishRequest(payload)
		if err != nil {
			return nil, transport.WithCode(chainsync.CodeInvalidProposal, err)
		}
		latestEpoch := s.host.Chain.GetProgress().LatestEpoch
		if proposal.Epoch != latestEpoch+1 {
			return nil, fmt.Errorf("the proposal is for epoch %d, and the latest epoch that this server knows is %d", proposal.Epoch, latestEpoch)
		}
		for _, runtime := range s.GetStatus().runtimes {
			if runtime.Network.Epoch == latestEpoch && runtime.Epoch.SubmitProposal != nil {
				return nil, runtime.Epoch.SubmitProposal(ctx, proposal)
			}
		}
		return nil, fmt.Errorf("this server is no storage node of epoch %d", latestEpoch)
	})
}

// pollChain asks other servers for links, unless this one reaches enough members of the latest epoch to be notified.
func (s *Supervisor) pollChain(ctx context.Context) {
	errorLog := rate.Sometimes{Interval: 10 * time.Minute}
	for delay := pollInterval; timing.Sleep(ctx, delay/2+rand.N(delay)); {
		state, _ := s.host.Chain.GetState()
		status := s.GetStatus()
		if len(state.Chain.Latest().Administrators.Keys) == 0 && status.StartedEpoch == status.LatestEpoch {
			return
		}
		if delay = pollInterval; status.isConnected() {
			continue
		}
		fetched, err := state.Fetch(ctx, s.host.Dial, 1)
		if err = cmp.Or(s.host.Chain.Merge(fetched), err); err != nil && ctx.Err() == nil {
			errorLog.Do(func() { s.host.Logger.Info("cannot fetch the chain of epochs", "error", err) })
		}
		if isLeaving := status.Membership == MembershipRetiring || status.Membership == MembershipRetired; isLeaving && status.StartedEpoch == status.LatestEpoch {
			delay = retiredPollInterval
		}
	}
}

// offerChain gives the links to random members of the latest epoch to which this server is not connected in it.
//
// Invariant: a member gets its link while any server that has it runs. Polls alone need an address that the member knows already.
func (s *Supervisor) offerChain(ctx context.Context) {
	var offers sync.WaitGroup
	defer offers.Wait()
	isNeeded := make(chan struct{}, 1)
	for delay := minOfferDelay; ; {
		state, changed := s.host.Chain.GetState()
		var due <-chan time.Time
		if state.Chain.Latest() != state.Chain.Root() {
			due = time.After(delay/2 + rand.N(delay))
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
			delay = minOfferDelay
		case <-isNeeded:
			delay = minOfferDelay
		case <-due:
			delay = min(2*delay, maxOfferDelay)
			if members := s.GetStatus().listUnconnected(state.Chain.Latest()); len(members) > 0 {
				offers.Go(func() { // A member that does not answer delays no other.
					if state.Offer(ctx, s.host.Dial, members[rand.N(len(members))].Address) {
						timing.SendSignal(isNeeded)
					}
				})
			}
		}
	}
}
