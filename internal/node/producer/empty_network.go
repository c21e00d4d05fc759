package producer

import (
	"context"
	"errors"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/retrieval"
)

// defaultOfferTimeout is about twice the time in which a light node redials a relay that has become ready and offers its headers.
const defaultOfferTimeout = 6 * time.Second

var errAwaitingOffers = errors.New("no server knows a header; waiting briefly for light nodes to offer lost ones")

// waitForLatestOrOffers is waitForLatest, but waits up to offerTimeout if neither the disk nor a server knows a height.
// A network whose disks were all erased looks like a new one until light nodes have returned.
func (p *producer) waitForLatestOrOffers(ctx context.Context) (retrieval.Latest, bool) {
	latest, isFound := p.waitForLatest(ctx)
	deadline := time.Now().Add(p.options.offerTimeout)
	for isFound && p.nextHeight == 1 && p.getNetworkHeight(latest) == 0 && time.Now().Before(deadline) {
		p.runtime.SetUnreadyCause(errAwaitingOffers)
		if !timing.Sleep(ctx, heightPollInterval) {
			return latest, false
		}
		latest, isFound = p.waitForLatest(ctx)
	}
	return latest, isFound
}
