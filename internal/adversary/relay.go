package adversary

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/adversary/attack"
	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/lightlink"
	"github.com/baltra/dasnet/internal/relay"
	"github.com/baltra/dasnet/internal/relayproto"
	"github.com/baltra/dasnet/internal/roster"
	"github.com/baltra/dasnet/internal/service"
	"github.com/baltra/dasnet/internal/transport"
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
	exit     *colludingExit
	// steeringMethods maps a header.Hash to an attack.Options.Method.
	steeringMethods sync.Map
}

func runRelay(ctx context.Context, runtime *service.Runtime, timeline *scenario.Timeline) error {
	relays := newServerSet(runtime.Network, timeline, roster.RoleRelay)
	r := &colludingRelay{
		timeline: timeline, relays: relays, mesh: &censoredMesh{Mesh: runtime.Mesh},
		entry: &colludingEntry{isTargetEntry: runtime.Self == relays.colluding[0]}, exit: newColludingExit(runtime),
	}
	runtime.Mesh = interceptedMesh{r.mesh, map[transport.Kind]middleware{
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
		r.entry.forgeHints(ctx, r.relays.honest)
		r.steeringMethods.Store(attacked.Hash(), planned.Method)
		context.AfterFunc(ctx, func() { r.steeringMethods.Delete(attacked.Hash()) })
		return nil
	}
	encoding, err := planned.Encode(0)
	if err != nil {
		return err
	}
	switch {
	case planned.Block.Behavior == attack.ForgedFraudProof:
		proofs, err := planned.ForgeFraudProofs(encoding)
		r.entry.sendFraudProofs(attacked, proofs)
		return err
	case planned.Block.Behavior == attack.SelectiveDisclosure:
		r.entry.forgeHints(ctx, r.relays.honest)
		r.entry.restrictAudience(ctx, attacked.Hash(), planned.Audience)
	case planned.SilentEntries:
		r.entry.concealBlock(ctx, attacked.Hash())
	}
	if planned.Block.Behavior != attack.BadEncoding || planned.SilentEntries {
		r.mesh.censorHeader(attacked)
	}
	r.exit.serveBlock(ctx, newServedBlock(planned, attacked, encoding, r.timeline.Network))
	return nil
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
