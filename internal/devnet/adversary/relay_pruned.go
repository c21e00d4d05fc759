package adversary

import (
	"context"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/devnet/adversary/attack"
	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/transport"
)

// extendRetention keeps the honest code of a relay from pruning if the timeline has a block of attack.OfferPruned.
// That code then announces the block with its real certificate, and reports that nothing is pruned.
func extendRetention(runtime *service.Runtime, timeline *scenario.Timeline) {
	isOffered := func(block scenario.Block) bool { return block.Behavior == attack.OfferPruned }
	if slices.ContainsFunc(timeline.Blocks, isOffered) {
		network := *runtime.Network
		network.Retention += roster.DefaultRetention
		runtime.Network, runtime.Mesh = &network, unprunedMesh{runtime.Mesh}
	}
}

// unprunedMesh zeroes the pruned height in each inventory that a relay receives.
type unprunedMesh struct{ transport.Mesh }

func (m unprunedMesh) Request(ctx context.Context, to roster.NodeID, kind transport.Kind, payload []byte, maxReplySize int) ([]byte, error) {
	const prunedHeightStart, prunedHeightEnd = 8, 16
	reply, err := m.Mesh.Request(ctx, to, kind, payload, maxReplySize)
	if kind == dispersalproto.KindGetInventory && len(reply) >= prunedHeightEnd {
		clear(reply[prunedHeightStart:prunedHeightEnd])
	}
	return reply, err
}

// offerPrunedBlock waits until honest servers prune block. Until ctx ends, it then
// refuses the block to them, and serves it to every circuit that ends here.
func (r *colludingRelay) offerPrunedBlock(ctx context.Context, block *servedBlock) {
	timing.Sleep(ctx, time.Duration(r.timeline.Network.Retention))
	r.mesh.censorHeader(block.header)
	r.entry.reportRelaysDown(ctx, r.relays) // False hints would also disable the honest middles of these exits.
	r.exit.serveBlock(ctx, block)
}
