package chainsync

import (
	"context"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
)

const (
	// KindOffer gives a transport.Port an update, which may be empty. The reply is the server's Progress after it.
	KindOffer transport.Kind = 122
	// MaxOfferSize bounds that request.
	MaxOfferSize = maxUpdateSize

	// announceTimeout is how long a member that does not answer delays the end of Publish.
	announceTimeout = 3 * time.Second
)

// Offer gives the server at address what it lacks of s, and reports whether it took anything. It reaches a server that cannot
// pull them, because it knows no running member. A nil dial selects TCP.
func (s State) Offer(ctx context.Context, dial transport.DialFunc, address string) (isExtended bool) {
	ctx, cancel := context.WithTimeout(ctx, pullTimeout)
	defer cancel()
	var known Progress
	for update := EncodeUpdate(nil, Start{}); ; update = s.encodeUpdateAfter(known) {
		reply, err := transport.RequestPort(ctx, dial, address, KindOffer, update, ProgressSize)
		if err != nil {
			return isExtended
		}
		previous := known
		if known, err = DecodeProgress(reply); err != nil || !known.Exceeds(previous) || known.LatestEpoch < previous.LatestEpoch || known.StartedEpoch < previous.StartedEpoch {
			return isExtended
		}
		if isExtended = previous.LatestEpoch > 0; !s.GetProgress().Exceeds(known) || known.Exceeds(s.GetProgress()) {
			return isExtended
		}
	}
}

// announce offers s to the members of its latest epoch that outgoing does not list.
func (s State) announce(ctx context.Context, dial transport.DialFunc, outgoing *roster.Network) {
	ctx, cancel := context.WithTimeout(ctx, announceTimeout)
	defer cancel()
	var offers sync.WaitGroup
	defer offers.Wait()
	for _, member := range s.Chain.Latest().ListMembers() {
		if _, isMember := outgoing.FindNode(member.IdentityKey); !isMember {
			offers.Go(func() { s.Offer(ctx, dial, member.Address) })
		}
	}
}
