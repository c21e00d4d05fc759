package producer

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/dispersal"
	"github.com/baltra/dasnet/internal/square"
)

// custodyTimeout is how long a retry waits for storage nodes to claim its block before it disperses the block again.
const custodyTimeout = time.Second

// checkCustody returns nil once a quorum of storage nodes claims shards of a certified block.
// Only a fresh certificate shows that by itself, because its signers may since have been restored from backups.
func (p *producer) checkCustody(ctx context.Context, block *pendingBlock) error {
	if !block.isRestored && time.Since(block.submittedAt) < retryDelayStep {
		return nil
	}
	nodes := p.runtime.Network.ListNodes(roster.RoleStorage)
	holders := dispersal.Replication{
		Nodes: nodes, Preferred: nodes,
		StoreAt: func(ctx context.Context, node roster.NodeID) error {
			return p.fetcher.ProbeNodes(ctx, block.file.Hash, []roster.NodeID{node})
		},
		IsSufficient: func(holders roster.NodeSet) bool { return p.checkStorageQuorum(holders.Has) == nil },
	}.Run(ctx)
	if err := p.checkStorageQuorum(holders.Has); err != nil {
		return newUnconfirmedError(block, fmt.Errorf("shards are missing: %w", err))
	}
	return nil
}

// restoreCustody disperses a joined block again if it is certified, has had no receipt, and the storage nodes lack it.
func (p *producer) restoreCustody(ctx context.Context, block *pendingBlock, extended *square.Square) error {
	current, _ := p.pending.copyReceipt(block)
	if current.certificate == nil || current.isDelivered || !p.runtime.Network.HasWitnessQuorum(p.runtime.Mesh.IsConnected) {
		return nil
	}
	custodyCtx, cancel := context.WithTimeout(ctx, custodyTimeout)
	defer cancel()
	if p.checkCustody(custodyCtx, block) == nil {
		return nil
	}
	lookupCtx, cancel := context.WithTimeout(ctx, retryLookupTimeout)
	defer cancel()
	err := p.checkCertifiedBlock(lookupCtx, block)
	if errors.Is(err, errAbandoned) {
		return err
	} else if err == nil {
		p.runtime.Logger.Warn("dispersing a certified block again, because storage nodes lack it", "height", block.file.Height)
		p.sender.Disperse(current.header, extended, 1)
	}
	return nil
}
