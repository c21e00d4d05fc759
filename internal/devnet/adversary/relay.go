package adversary

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/devnet/adversary/attack"
	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/node/relay"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/dispersal"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/server/voting"
	"github.com/baltra/dasnet/internal/transport"
	"github.com/baltra/dasnet/internal/transport/lightlink"
)

// steeringDelay is long enough for a light node to replace the delayed circuits.
const steeringDelay = 3 * time.Second

// colludingRelay runs an honest relay, and changes its traffic only for the
// blocks that the producer attacks.
type colludingRelay struct {
	timeline *scenario.Timeline
	relays   serverSet
	mesh     *censoredMesh
	entry    *colludingEntry
	middle   *colludingMiddle
	exit     *colludingExit
	voter    *colludingVoter
	// exceedsFaultLimit is set on the colluders beyond the third of all relays that P3 tolerates.
	exceedsFaultLimit bool
	// steeringMethods maps a header.Hash to an attack.Options.Method.
	steeringMethods sync.Map
	// unpublished maps a header.Hash to a chan struct{} that is closed when the producer publishes the header.
	unpublished sync.Map
}

// colludingMiddle keeps a block's samples from the entries outside an audience.
type colludingMiddle struct {
	transport.Mesh
	// audiences maps a header.Hash to a []roster.NodeID of entries.
	audiences sync.Map
}

func (m *colludingMiddle) Send(to roster.NodeID, kind transport.Kind, priority transport.Priority, parts ...[]byte) bool {
	if kind == relayproto.KindEntryReplies { // The frame starts with the header hash.
		if entries, found := m.audiences.Load(header.Hash(parts[0])); found && !slices.Contains(entries.([]roster.NodeID), to) {
			return true
		}
	}
	return m.Mesh.Send(to, kind, priority, parts...)
}

func runRelay(ctx context.Context, runtime *service.Runtime, timeline *scenario.Timeline) error {
	relays := newServerSet(runtime.Network, timeline, roster.RoleRelay)
	r := &colludingRelay{
		timeline: timeline, relays: relays, mesh: &censoredMesh{Mesh: runtime.Mesh},
		entry: &colludingEntry{isTargetEntry: runtime.Self == relays.colluding[0]}, exit: newColludingExit(runtime),
		exceedsFaultLimit: slices.Index(relays.colluding, runtime.Self) >= timeline.Network.RelayCount/3,
	}
	r.voter = &colludingVoter{runtime: runtime}
	r.middle = &colludingMiddle{Mesh: r.mesh}
	runtime.Mesh = interceptedMesh{r.middle, map[transport.Kind]middleware{
		dispersal.KindRecord:         r.observeRecords,
		voting.KindRelayVote:         r.voter.captureHandler,
		relayproto.KindExitRequests:  r.exit.observeRequests,
		relayproto.KindMiddleReplies: r.obstructHonestRelays,
		relayproto.KindEntryReplies:  r.obstructHonestRelays,
	}}
	handleNotices(r.mesh, func(received notice) ([]byte, error) { return nil, r.startAttack(ctx, received) })
	honest, err := relay.New(runtime)
	if err != nil {
		return err
	}
	return honest.Serve(ctx, relay.Options{}, func(conn lightlink.Conn) { r.entry.serveClient(conn, honest.ServeClient) })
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
	case attack.DelayDelivery:
		r.entry.delayBlock(ctx, attacked.Hash())
		return nil
	case attack.Steer:
		r.discreditHonestRelays(ctx)
		r.steeringMethods.Store(attacked.Hash(), planned.Method)
		context.AfterFunc(ctx, func() { r.steeringMethods.Delete(attacked.Hash()) })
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
	case attack.ForgedFraudProof:
		proofs, err := planned.ForgeFraudProofs(encoding)
		r.entry.sendFraudProofs(attacked, proofs)
		return err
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
		if record, err := dispersal.DecodeRecord(payload); err == nil {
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
	r.entry.reportRelaysDown(ctx, r.relays)
}

func (r *colludingRelay) censorBlock(ctx context.Context, planned attack.Attack, attacked header.Header) {
	if planned.SilentEntries {
		r.entry.concealBlock(ctx, attacked)
		r.entry.reportRelaysDown(ctx, r.relays)
		go r.entry.sendFalseNotices(ctx, attacked)
	}
	if planned.Block.Behavior != attack.BadEncoding || planned.SilentEntries {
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

// obstructHonestRelays drops or delays the replies that arrive from honest
// exits and middles, so that only circuits through colluders appear to work.
func (r *colludingRelay) obstructHonestRelays(next transport.MessageHandler) transport.MessageHandler {
	return func(from roster.NodeID, payload []byte) error {
		replies, err := relayproto.DecodeReplies(payload)
		if err != nil {
			return err
		}
		method, isSteered := r.steeringMethods.Load(replies.HeaderHash)
		if !isSteered || slices.Contains(r.relays.colluding, from) {
			return next(from, payload)
		}
		if method == attack.MethodDelay {
			delayed := bytes.Clone(payload)
			time.AfterFunc(steeringDelay, func() { _ = next(from, delayed) }) // The frame decoded above.
		}
		return nil
	}
}
