package adversary

import (
	"context"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/devnet/adversary/attack"
	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service"
)

// extendRetention keeps the honest code of a relay from pruning if the timeline has a block of attack.OfferPruned.
// That code then announces the block with its real certificate, and reports that nothing is pruned.
func extendRetention(runtime *service.Runtime, timeline *scenario.Timeline) {
	isOffered := func(block scenario.Block) bool { return block.Behavior == attack.OfferPruned }
	if slices.ContainsFunc(timeline.Blocks, isOffered) {
		network := *runtime.Network
		network.Retention += roster.DefaultRetention
		runtime.Network = &network
	}
}

// offerPrunedBlock waits until honest servers prune block. Until ctx ends, it then
// refuses the block to them, and serves it to every circuit that ends here.
func (r *colludingRelay) offerPrunedBlock(ctx context.Context, block *servedBlock) {
	timing.Sleep(ctx, time.Duration(r.timeline.Network.Retention))
	r.mesh.censorHeader(block.header)
	r.entry.reportRelaysDown(ctx, r.relays) // False hints would also disable the honest middles of these exits.
	r.exit.serveBlock(ctx, block)
}
