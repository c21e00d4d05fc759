// Package custodians fetches single shards from the other storage nodes that keep them.
//
// Unlike package retrieval it optimizes bytes, not latency: it asks one node at a time, so it
// downloads nothing twice, and its throughput comes from the caller's concurrent blocks.
package custodians

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/custody"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/transport"
)

// ErrNotHeld means that no reachable custodian claims a shard.
var ErrNotHeld = errors.New("no custodian claims the shard")

// Fetcher is safe for concurrent use.
type Fetcher struct {
	mesh    transport.Mesh
	byShard [square.ShardCount][]*custodian
}

// NewFetcher returns the Fetcher of the storage node mesh.Self.
func NewFetcher(mesh transport.Mesh, network *roster.Network) *Fetcher {
	f := &Fetcher{mesh: mesh}
	for _, node := range network.ListNodes(roster.RoleStorage) {
		if node == mesh.Self() {
			continue
		}
		peer := newCustodian(node)
		for _, shardIndex := range custody.GetStorageShards(len(network.Storage), node.Index) {
			f.byShard[shardIndex] = append(f.byShard[shardIndex], peer)
		}
	}
	return f
}

// FetchShards returns the verified root list and the verified shards of shardIndices, which must not be empty.
// It takes one round trip unless a custodian fails.
func (f *Fetcher) FetchShards(ctx context.Context, blockHeader header.Header, shardIndices []int) (*square.RootList, map[int][]byte, error) {
	group, ctx := errgroup.WithContext(ctx)
	hash := blockHeader.Hash()
	var roots *square.RootList
	hasRoots := make(chan struct{})
	group.Go(func() error {
		return f.tryCustodians(ctx, hash, shardIndices[0], func(peer *custodian) error {
			return peer.sendRequest(ctx, func(ctx context.Context) (err error) {
				if roots, err = retrieval.RequestRootList(ctx, f.mesh, peer.node, blockHeader); err == nil {
					close(hasRoots)
				}
				return err
			})
		})
	})
	shards := make([][]byte, len(shardIndices))
	for index, shardIndex := range shardIndices {
		group.Go(func() error {
			return f.tryCustodians(ctx, hash, shardIndex, func(peer *custodian) (err error) {
				if shards[index], err = f.requestShard(ctx, peer, blockHeader, shardIndex); err != nil {
					return err
				}
				if !timing.WaitForSignal(ctx, hasRoots) {
					return ctx.Err()
				}
				return square.VerifyShard(blockHeader.Commitment.Geometry(), roots, shardIndex, shards[index])
			})
		})
	}
	if err := group.Wait(); err != nil {
		return nil, nil, fmt.Errorf("height %d: %w", blockHeader.Height, err)
	}
	shardsByIndex := make(map[int][]byte, len(shards))
	for index, shard := range shards {
		shardsByIndex[shardIndices[index]] = shard
	}
	return roots, shardsByIndex, nil
}

func (f *Fetcher) requestShard(ctx context.Context, peer *custodian, blockHeader header.Header, shardIndex int) (shard []byte, err error) {
	err = peer.sendRequest(ctx, func(ctx context.Context) (err error) {
		if shard, err = retrieval.RequestShard(ctx, f.mesh, peer.node, blockHeader, shardIndex); err == nil && len(shard) == 0 {
			err = retrieval.ErrNotHeld
		}
		return err
	})
	return shard, err
}

// tryCustodians calls fetch until it succeeds: for the custodian of shardIndex that should answer
// first, and then for each one that claims the shard, in the order of their answers.
func (f *Fetcher) tryCustodians(ctx context.Context, hash header.Hash, shardIndex int, fetch func(*custodian) error) error {
	peers := slices.DeleteFunc(slices.Clone(f.byShard[shardIndex]), func(peer *custodian) bool { return !f.mesh.IsConnected(peer.node) })
	tryPeer := func(peer *custodian) error {
		err := fetch(peer)
		if err != nil && ctx.Err() == nil {
			peer.recordFailure()
		}
		return err
	}
	if len(peers) > 0 && tryPeer(selectFastest(peers)) == nil {
		return nil
	} else if ctx.Err() != nil {
		return ctx.Err()
	}
	var probes sync.WaitGroup
	defer probes.Wait()
	probeContext, cancel := context.WithTimeout(ctx, idleTimeout)
	defer cancel()
	claims := make(chan *custodian, len(peers)) // nil for a peer without the shard
	for _, peer := range peers {
		probes.Go(func() {
			if held, err := retrieval.RequestHeldShards(probeContext, f.mesh, peer.node, hash); err == nil && held>>shardIndex&1 == 1 || errors.Is(err, transport.ErrBusy) {
				claims <- peer
			} else {
				claims <- nil
			}
		})
	}
	err := ErrNotHeld
	for range peers {
		if peer := <-claims; peer != nil {
			if err = tryPeer(peer); err == nil {
				return nil
			}
		}
	}
	return fmt.Errorf("shard %d: %w", shardIndex, err)
}

// selectFastest returns the peer with the lowest custodian.estimateDelay.
func selectFastest(peers []*custodian) (fastest *custodian) {
	var lowestDelay time.Duration
	for _, peer := range peers {
		if delay := peer.estimateDelay(); fastest == nil || delay < lowestDelay {
			fastest, lowestDelay = peer, delay
		}
	}
	return fastest
}
