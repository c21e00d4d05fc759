package adversary

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/devnet/adversary/attack"
	"github.com/baltra/dasnet/internal/devnet/adversary/linkability"
	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/node/relay"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/server/voting"
	"github.com/baltra/dasnet/internal/transport"
	"github.com/baltra/dasnet/internal/transport/lightlink"
)

// colludingRelay runs an honest relay, and changes its traffic for the
// blocks that the producer attacks, or as the behavior of its group says.
type colludingRelay struct {
	timeline *scenario.Timeline
	relays   serverSet
	mesh     *censoredMesh
	entry    *colludingEntry
	middle   *colludingMiddle
	exit     *colludingExit
	voter    *colludingVoter
	steering *steering
	// exceedsFaultLimit is set on the colluders beyond the third of all relays that P3 tolerates.
	exceedsFaultLimit bool
	// unpublished maps a header.Hash to a chan struct{} that is closed when the producer publishes the header.
	unpublished sync.Map
}

// newColludingRelay wraps runtime.Mesh.
func newColludingRelay(runtime *service.Runtime, timeline *scenario.Timeline) *colludingRelay {
	relays := newServerSet(runtime.Network, timeline, roster.RoleRelay)
	mesh := &censoredMesh{Mesh: runtime.Mesh}
	r := &colludingRelay{
		timeline:          timeline,
		relays:            relays,
		mesh:              mesh,
		entry:             &colludingEntry{isTargetEntry: runtime.Self == relays.colluding[0], minBlockInterval: runtime.Network.MinBlockInterval},
		middle:            &colludingMiddle{Mesh: mesh},
		exit:              newColludingExit(runtime),
		voter:             &colludingVoter{runtime: runtime},
		steering:          &steering{colluders: relays.colluding},
		exceedsFaultLimit: slices.Index(relays.colluding, runtime.Self) >= timeline.Network.RelayCount/3,
	}
	runtime.Mesh = interceptedMesh{r.middle, map[transport.Kind]middleware{
		dispersalproto.KindRecord:    r.observeRecords,
		voting.KindRelayVote:         r.voter.captureHandler,
		relayproto.KindExitRequests:  r.exit.observeRequests,
		relayproto.KindMiddleReplies: r.steering.filterReplies,
		relayproto.KindEntryReplies:  r.steering.filterReplies,
	}}
	return r
}

// startInterference applies the behavior of the relay's group until ctx ends.
func (r *colludingRelay) startInterference(ctx context.Context, runtime *service.Runtime) error {
	interference, err := attack.NewInterference(findActiveGroup(r.timeline, convertNodeID(runtime.Self)))
	switch interference.Behavior {
	case attack.Obstruct:
		runtime.Mesh = newObstructingMesh(runtime.Mesh, interference)
		r.entry.forgeStatus(ctx, func(status *lightproto.Status) { status.Delivered = status.Head }) // Makes honest entries look late.
	case attack.Steer:
		r.steering.defaultMethod = interference.Method
	}
	if interference.FalseHints {
		// A light node leaves an entry that reports more than a third of the relays down.
		downCount := min(len(runtime.Network.Relays)/3, len(r.relays.honest))
		r.entry.forgeHints(ctx, r.relays.honest[:downCount])
		r.entry.forgeWeights(ctx, r.relays)
		r.entry.reportRelaysDown(ctx, r.relays)
	}
	return err
}

func runRelay(ctx context.Context, runtime *service.Runtime, options relay.Options, timeline *scenario.Timeline, logDirectory string) error {
	serve := func(ctx context.Context, honest *relay.Relay, serveClient func(lightlink.Conn)) error {
		return honest.Serve(ctx, options, serveClient)
	}
	if linkability.IsRecorded(timeline) {
		// The recorder is the innermost wrapper, so it also logs the frames that the attack drops on arrival.
		recorder, err := linkability.NewRecorder(runtime, options, logDirectory)
		if err != nil {
			return err
		}
		serve = recorder.Serve
	}
	r := newColludingRelay(runtime, timeline)
	if err := r.startInterference(ctx, runtime); err != nil {
		return err
	}
	extendRetention(runtime, timeline)
	handleNotices(r.mesh, func(received notice) ([]byte, error) { return nil, r.startAttack(ctx, received) })
	honest, err := relay.New(runtime)
	if err != nil {
		return err
	}
	return serve(ctx, honest, func(conn lightlink.Conn) { r.entry.serveClient(conn, honest.ServeClient) })
}

// startAttack returns once the attack is in force. It lasts for its Duration.
func (r *colludingRelay) startAttack(ctx context.Context, received notice) error {
	planned, err := attack.New(r.timeline, received.blockIndex)
	if err != nil {
		return err
	}
	r.voter.voteForRecords(received.records)
	if planned.SilentEntries && r.exceedsFaultLimit {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	time.AfterFunc(time.Duration(planned.Duration), cancel)
	attacked := received.records[0].Header
	switch planned.Block.Behavior {
	case attack.Equivocate, attack.HugeHeight, attack.HeaderFlood:
		r.entry.announceRecords(received.records)
		return nil
	case attack.ForgedFraudProof:
		r.entry.sendFraudProofs(attacked, received.forgedProofs)
		return nil
	case attack.DelayDelivery:
		r.entry.delayBlock(ctx, attacked.Hash())
		return nil
	case attack.Steer:
		r.discreditHonestRelays(ctx)
		r.steering.steerBlock(ctx, attacked.Hash(), planned.Method)
		return nil
	}
	if planned.Block.Behavior != attack.BadEncoding || received.records[0].Certificate != nil {
		return r.attackBlock(ctx, planned, attacked)
	}
	// Without a certificate, samples yield no verdict. The publication therefore does not wait for
	// the encoding, which can take a saturated relay longer than noticeTimeout.
	r.censorBlock(ctx, planned, attacked)
	published := r.expectPublication(attacked.Hash())
	go func() {
		encoding, err := planned.Encode(0)
		if err != nil {
			r.exit.runtime.Logger.Error("cannot encode the attacked block", "height", attacked.Height, "error", err)
			return
		}
		r.serveAfterPublication(ctx, published, newServedBlock(planned, attacked, encoding, r.timeline.Network))
	}()
	return nil
}

// attackBlock starts the attacks that need the block's encoding before its publication.
func (r *colludingRelay) attackBlock(ctx context.Context, planned attack.Attack, attacked header.Header) error {
	encoding, err := planned.Encode(0)
	if err != nil {
		return err
	}
	switch planned.Block.Behavior {
	case attack.OfferPruned:
		go r.offerPrunedBlock(ctx, newServedBlock(planned, attacked, encoding, r.timeline.Network))
		return nil
	case attack.SelectiveDisclosure:
		r.discreditHonestRelays(ctx)
		r.restrictAudience(ctx, attacked.Hash(), planned.Audience)
	}
	r.censorBlock(ctx, planned, attacked)
	block := newServedBlock(planned, attacked, encoding, r.timeline.Network)
	go r.serveAfterPublication(ctx, r.expectPublication(attacked.Hash()), block)
	return nil
}

// serveAfterPublication waits for the header, because an entry accepts few replies that precede theirs.
func (r *colludingRelay) serveAfterPublication(ctx context.Context, published <-chan struct{}, block *servedBlock) {
	select {
	case <-published:
	case <-ctx.Done():
	}
	r.exit.serveBlock(ctx, block)
}

func (r *colludingRelay) expectPublication(hash header.Hash) <-chan struct{} {
	published := make(chan struct{})
	r.unpublished.Store(hash, published)
	return published
}

func (r *colludingRelay) observeRecords(next transport.MessageHandler) transport.MessageHandler {
	return func(from roster.NodeID, payload []byte) error {
		if record, err := dispersalproto.DecodeRecord(payload); err == nil {
			if published, found := r.unpublished.LoadAndDelete(record.Header.Hash()); found {
				defer close(published.(chan struct{}))
			}
		}
		return next(from, payload)
	}
}

// discreditHonestRelays claims, as an entry and as a standby, that every honest relay is down.
func (r *colludingRelay) discreditHonestRelays(ctx context.Context) {
	r.entry.forgeHints(ctx, r.relays.honest)
	r.entry.forgeWeights(ctx, r.relays)
	r.entry.reportRelaysDown(ctx, r.relays)
}

func (r *colludingRelay) censorBlock(ctx context.Context, planned attack.Attack, attacked header.Header) {
	if planned.SilentEntries {
		r.entry.concealBlock(ctx, attacked)
		r.entry.reportRelaysDown(ctx, r.relays)
		go r.entry.sendFalseNotices(ctx, attacked, planned.Options)
	}
	// These two behaviors test the spread of a fraud proof, and recovery.
	isForwarded := planned.Block.Behavior == attack.BadEncoding || planned.Block.Behavior == attack.PartialDisclosure
	if !isForwarded || planned.SilentEntries {
		r.mesh.censorHeader(attacked)
	}
}

func (r *colludingRelay) restrictAudience(ctx context.Context, hash header.Hash, audience string) {
	r.entry.restrictAudience(ctx, hash, audience)
	switch audience {
	case attack.AudienceOneEntry, attack.AudienceVictim:
		r.middle.audiences.Store(hash, r.relays.colluding[:1])
	case attack.AudienceHeaderToFew:
		r.middle.audiences.Store(hash, r.relays.colluding)
	}
	context.AfterFunc(ctx, func() { r.middle.audiences.Delete(hash) })
}
