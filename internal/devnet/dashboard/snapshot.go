package dashboard

import (
	"context"
	"errors"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/protocol/header"
)

// snapshot holds the nodes' last replies, which replace queries after the nodes have stopped.
type snapshot struct {
	time   history.Time
	health []nodeHealth
	blocks map[header.Hash]blockSnapshot
}

type blockSnapshot struct {
	header     header.Header
	recoveries []recoveryReply
}

// Freeze records what the nodes report now, and serves that from then on. Call it before they stop.
func (h *Handler) Freeze(ctx context.Context) {
	frozen := &snapshot{time: history.Now(), health: h.listNodeHealth(ctx), blocks: make(map[header.Hash]blockSnapshot)}
	// A paused node would cost one timeout per block.
	var runningNodes []Node
	for _, node := range frozen.health {
		if node.Health != healthDown {
			runningNodes = append(runningNodes, node.Node)
		}
	}
	for _, block := range h.sources.Tally.ListBlocks(recentBlockCount) {
		hash := header.Hash(block.HeaderHash)
		if found, err := h.findHeader(ctx, hash); err == nil {
			frozen.blocks[hash] = blockSnapshot{found, fetchRecoveries(ctx, runningNodes, hash)}
		}
	}
	h.snapshot.Store(frozen)
}

func (h *Handler) listNodeHealth(ctx context.Context) []nodeHealth {
	if frozen := h.snapshot.Load(); frozen != nil {
		return frozen.health
	}
	isStarting := h.isStarting.Load()
	nodes := queryNodes(ctx, h.sources.ListNodes(), probeHealth)
	for index, node := range nodes {
		if isStarting && node.Health == healthDown {
			nodes[index].Health = healthCatchingUp
		}
	}
	return nodes
}

func (h *Handler) listRecoveries(ctx context.Context, hash header.Hash) []recoveryReply {
	if frozen := h.snapshot.Load(); frozen != nil {
		return frozen.blocks[hash].recoveries
	}
	return fetchRecoveries(ctx, h.sources.ListNodes(), hash)
}

func (h *Handler) findHeader(ctx context.Context, hash header.Hash) (header.Header, error) {
	if frozen := h.snapshot.Load(); frozen != nil {
		block, found := frozen.blocks[hash]
		if !found {
			return header.Header{}, errors.New("no server returned it before the run ended")
		}
		return block.header, nil
	}
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	return h.sources.FindHeader(ctx, hash)
}
