// Package circuit implements the three hops of light nodes' circuits. Every relay is the entry of its
// subscribers, and a middle and an exit of other nodes' circuits. The three share no circuit state.
package circuit

import (
	"context"
	"sync"

	"github.com/baltra/dasnet/internal/node/relay/catalog"
	"github.com/baltra/dasnet/internal/node/relay/frontend"
	"github.com/baltra/dasnet/internal/node/relay/history"
	"github.com/baltra/dasnet/internal/node/relay/liveness"
	"github.com/baltra/dasnet/internal/node/relay/outbox"
	"github.com/baltra/dasnet/internal/node/relay/peers"
	"github.com/baltra/dasnet/internal/node/relay/rounds"
	"github.com/baltra/dasnet/internal/protocol/budget"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
)

// Limits bounds the memory of circuits. Sizes are in bytes.
type Limits struct {
	// LinkCircuitCount bounds the circuits of one relay at another.
	LinkCircuitCount int
	// An exit has WindowSize of replies in flight, or else one round of blocks with up to RoundSize, or one block.
	WindowSize, RoundSize int
	// An exit starts no round while over QueuedSize of replies are queued for relays that are up, and answers no new circuit
	// beyond twice that. The backlog of the slower links would otherwise fill the send queues, which closes those links.
	QueuedSize int
	// SquareSize bounds the cells of the blocks that wait for a round, and those of a round, unless they are one block's.
	SquareSize int
	// An entry writes replies one by one while its bundles hold more than BundledSize.
	BundledSize int
}

// GetDefaultLimits returns the limits for a roster of relayCount relays.
func GetDefaultLimits(relayCount int, sizes budget.Sizes) Limits {
	return Limits{
		LinkCircuitCount: min(relayproto.MaxLinkCircuitCount, maxCircuitCount/relayCount),
		WindowSize:       budget.ReplyWindowSize, RoundSize: budget.ReplyRoundSize,
		QueuedSize: sizes[budget.SendQueues] * 3 / 16, SquareSize: sizes[budget.ExitSquares], BundledSize: sizes[budget.Bundles],
	}
}

// Config holds what the hops need of the rest of the relay.
type Config struct {
	*peers.Links
	Limits
	Monitor *liveness.Monitor
	History *history.Server
	Catalog *catalog.Catalog
	// IsRetained reports whether a block is within the network's retention.
	IsRetained func(ledger.Record) bool
	// UseSquare and SetUnsampledBytes are as in dispersal.Replica.
	UseSquare         func(header.Hash, func(*square.Square)) bool
	SetUnsampledBytes func(size int)
	// SetDelivered receives the height up to which every reply on a settled circuit has arrived or ended.
	SetDelivered func(height uint64)
	// These bound the decryption of requests that cover a recent height, of other requests, and of spare keys.
	RecentShare, OldShare, SpareKeyShare *rounds.Share
}

// Hops is one relay's entry, middle and exit. It is safe for concurrent use.
type Hops struct {
	entry        *entry
	middle       *middle
	exit         *exit
	preparations *preparationRouter
}

// NewHops registers the handlers and metrics of the hops.
func NewHops(config *Config) *Hops {
	preparations, e := newPreparationRouter(config), newEntry(config)
	m := newMiddle(config, preparations.keys)
	getProgress := func(key blockKey) (isCertified, hasArrived bool) { return e.isCertified(key), m.isMostlyPushed(key) }
	return &Hops{e, m, newExit(config, preparations.keys, getProgress), preparations}
}

// ListParticipants returns the parts that take part in steps.
func (h *Hops) ListParticipants() []rounds.Participant {
	return []rounds.Participant{h.middle, h.entry, h.exit.window, h.preparations}
}

// Run decrypts requests and pushes blocks until ctx ends.
func (h *Hops) Run(ctx context.Context) {
	var workers sync.WaitGroup
	for _, run := range []func(context.Context){h.middle.requests.run, h.exit.requests.run, h.exit.window.run, h.exit.expireCircuits, h.preparations.run} {
		workers.Go(func() { run(ctx) })
	}
	workers.Wait()
}

// HandleRecord follows a new header and a new joint certificate.
func (h *Hops) HandleRecord(record ledger.Record) {
	if record.JointCertificate == nil {
		h.preparations.pause.startPause()
	}
	h.middle.handleRecord(record)
	h.entry.handleRecord(record)
	h.exit.handleRecord(record)
}

// PushBlock sends every subscribed cell of a verified block. It uses cells until it returns, which may take seconds.
func (h *Hops) PushBlock(verified header.Header, cells *square.Square) {
	key, geometry := newBlockKey(verified), cells.Geometry()
	h.exit.window.pushBlock(&slot{
		blockKey: key, cells: cells, size: h.exit.countCircuits() * key.exitReplySize, squareSize: 2 * geometry.PlaneSize(), paddedLength: geometry.QuadrantSize(),
	})
}

// Subscribe implements frontend.Handlers.Subscribe.
func (h *Hops) Subscribe(destination *outbox.Outbox, head uint64) frontend.Subscription {
	return h.entry.subscribe(destination, head)
}

// Prepare implements frontend.Handlers.Prepare.
func (h *Hops) Prepare(prepare *lightproto.Prepare) {
	h.preparations.toMiddles.addElements(prepare.MiddleIndex, []onion.Preparation{prepare.Preparation})
}
