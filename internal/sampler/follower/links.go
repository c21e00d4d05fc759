package follower

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/sampler"
	"github.com/baltra/dasnet/internal/sampler/step"
)

const (
	// sourceRepeatDelay is the shortest time between two requests to one relay.
	sourceRepeatDelay = step.RepairDelay
	// A node whose connections may all collude asks one other relay for links per probeInterval without a block.
	probeInterval = time.Minute
	// missingLinkTimeout is how long the download of an announced link may take before it counts as an error.
	missingLinkTimeout = time.Minute
)

// linkSearch finds the link that follows the latest epoch.
type linkSearch struct {
	// announcers have sent its summary, and are asked in turn. refusers have refused the node's epoch, and are asked once.
	announcers, refusers []Relay
	askedAt              map[Relay]time.Time
	// summary is the verified one, or nil. No download precedes firstFetchAt, unless the join is due.
	summary               []byte
	firstFetchAt, fetchAt time.Time
	// probeAt is when the node next asks a random relay, unless the head moves from probedHead.
	probeAt    time.Time
	probedHead uint64
	// loadError says why the sampler of an epoch could not be created.
	loadError error
}

// handleSummary ends e at once, so that its keys certify nothing more while the node downloads the rest of the link.
func (f *Follower) handleSummary(e *epochState, relayIndex int, summary []byte) error {
	if e != f.getLatest() {
		return nil
	}
	if e.endHeight == 0 {
		endHeight, err := epoch.VerifySummary(e.network, summary)
		if err != nil && !errors.Is(err, epoch.ErrNoAdministrators) {
			return fmt.Errorf("link after epoch %d: %w", e.network.Epoch, err)
		} else if err == nil {
			e.setEndHeight(endHeight)
			f.scheduleJoin(e)
			// Verifying the link costs more than the join, so it is spread too. The other half of the time is for slow relays.
			f.links.summary, f.links.firstFetchAt = slices.Clone(summary), f.now.Add(e.successorJoin.joinAt.Sub(f.now)/2)
		}
	}
	if relay := (Relay{e.network.Epoch, relayIndex}); !slices.Contains(f.links.announcers, relay) {
		f.links.announcers = append(f.links.announcers, relay)
	}
	return nil
}

// HandleMismatch follows HandleDisconnect if relay does not serve the node's epoch. It may serve a later one.
func (f *Follower) HandleMismatch(relay Relay) {
	if f.canFollowLinks() && !slices.Contains(f.links.refusers, relay) {
		f.links.refusers = append(f.links.refusers, relay)
	}
}

func (f *Follower) canFollowLinks() bool { return len(f.chain.Latest().Administrators.Keys) > 0 }

// searchLinks asks one more relay per step.RetryInterval, without waiting for the earlier ones, which may be slow on purpose.
func (f *Follower) searchLinks() {
	search := &f.links
	if search.loadError != nil {
		search.loadError = f.followNewEpochs()
	}
	if !f.canFollowLinks() || f.IsIdle() {
		return
	}
	if !f.hasPassed(search.firstFetchAt) {
		if !f.isJoinDue(f.getLatest()) {
			f.scheduleTick(search.firstFetchAt)
			return
		}
		search.firstFetchAt = f.now
	}
	if f.probeOtherRelay(); len(search.announcers)+len(search.refusers) == 0 {
		return
	}
	isRecent := func(relay Relay) bool { return !f.hasPassed(search.askedAt[relay].Add(sourceRepeatDelay)) }
	search.refusers = slices.DeleteFunc(search.refusers, isRecent)
	sources := slices.DeleteFunc(slices.Concat(search.announcers, search.refusers), isRecent)
	if len(sources) > 0 && f.hasPassed(search.fetchAt) {
		source := slices.MinFunc(sources, func(a, b Relay) int { return search.askedAt[a].Compare(search.askedAt[b]) })
		if search.askedAt == nil {
			search.askedAt = map[Relay]time.Time{}
		}
		search.askedAt[source], search.fetchAt = f.now, f.now.Add(step.RetryInterval)
		f.output.LinkSources = append(f.output.LinkSources, source)
	}
	f.scheduleTick(search.fetchAt)
}

// probeOtherRelay keeps retired relays that hide a link from holding the node while an honest one still runs.
func (f *Follower) probeOtherRelay() {
	search, latest := &f.links, f.getLatest()
	if !f.hasPassed(search.probeAt) {
		return
	}
	summary := latest.getSummary()
	if !search.probeAt.IsZero() && summary.Head == search.probedHead && summary.HasAllConnections && !latest.sampler.HasHonestConnection() {
		f.HandleMismatch(Relay{latest.network.Epoch, f.config.Random.IntN(len(latest.network.Relays))})
	}
	search.probeAt, search.probedHead = f.now.Add(probeInterval), summary.Head
}

// HandleLink verifies a link that a relay has sent, and follows its epoch. A known link has no effect.
func (f *Follower) HandleLink(now time.Time, encoded []byte) error {
	if f.now = now; f.isTrustExpired() {
		return f.newTrustError()
	}
	previous := f.chain
	err := f.extendChain(encoded)
	if f.chain != previous {
		f.config.Logger.Info("the network has a new epoch", "epoch", f.chain.Latest().Epoch, "first_height", f.chain.Latest().FirstHeight)
		f.saveLinks(previous.Latest().Epoch)
		f.links = linkSearch{}
		f.links.loadError = f.followNewEpochs()
	}
	return err
}

func (f *Follower) extendChain(encoded []byte) error {
	link, err := epoch.DecodeLink(encoded)
	if err != nil {
		return err
	}
	extended, err := f.chain.ExtendAnnounced(link, f.links.summary)
	if err == nil {
		f.chain = extended
	}
	return err
}

// GetChainError returns why the node cannot follow the network into its next epoch, or nil.
func (f *Follower) GetChainError() error {
	latest := f.getLatest()
	switch {
	case f.isTrustExpired():
		return f.newTrustError()
	case f.links.loadError != nil:
		return f.links.loadError
	case !f.canFollowLinks() && 2*len(f.links.announcers) > sampler.GetConnectionCount(len(latest.network.Relays)):
		return fmt.Errorf("update required: relays announce epoch %d, but %w", latest.network.Epoch+1, epoch.ErrNoAdministrators)
	case latest.endHeight > 0 && f.hasPassed(f.links.firstFetchAt.Add(missingLinkTimeout)) && !f.IsIdle():
		return fmt.Errorf("no relay has sent the roster of epoch %d, which starts at height %d", latest.network.Epoch+1, latest.endHeight)
	}
	return nil
}
