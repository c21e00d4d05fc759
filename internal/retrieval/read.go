package retrieval

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/rangeproof"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/square"
)

type progressKey struct{}

// WithProgress returns a context under which reads call report, on the
// caller's goroutine, with the number of shards verified so far.
func WithProgress(ctx context.Context, report func(verifiedCount, requiredCount int)) context.Context {
	return context.WithValue(ctx, progressKey{}, report)
}

func reportProgress(ctx context.Context, verifiedCount, requiredCount int) {
	if report, found := ctx.Value(progressKey{}).(func(int, int)); found {
		report(verifiedCount, requiredCount)
	}
}

// ProbeNodes returns nil as soon as one of nodes claims a shard of the block, and
// otherwise ErrUnavailable or the error of ctx.
func (f *Fetcher) ProbeNodes(ctx context.Context, hash header.Hash, nodes []roster.NodeID) error {
	restricted := *f
	restricted.nodes = nodes
	return restricted.runQuery(ctx, query{
		request:      request{kind: KindGetHeldShards, hash: hash},
		maxReplySize: 4,
		initialCount: 2,
		handleReply: func(_ roster.NodeID, reply []byte) (bool, error) {
			reader := wire.NewReader(reply)
			return reader.ReadUint32() != 0, reader.Finish()
		},
	})
}

func (f *Fetcher) fetchRootList(ctx context.Context, h header.Header) (roots *square.RootList, err error) {
	geometry := h.Commitment.Geometry()
	err = f.runQuery(ctx, query{
		request:      request{kind: KindReadRootList, hash: h.Hash()},
		maxReplySize: geometry.RootListSize(),
		initialCount: 2,
		handleReply: func(_ roster.NodeID, reply []byte) (_ bool, err error) {
			if len(reply) == 0 {
				return false, nil // The server holds no shard of the block.
			}
			if roots, err = square.DecodeRootList(geometry, reply); err != nil {
				return false, err
			}
			return true, roots.Verify(h.Commitment)
		},
	})
	if err != nil {
		return nil, fmt.Errorf("read root list of height %d: %w", h.Height, err)
	}
	return roots, nil
}

// fetchShards passes shards to accept together with the root list, which it
// fetches in parallel.
func (f *Fetcher) fetchShards(ctx context.Context, h header.Header, usableShards uint32, requiredCount int, accept func(*square.RootList, int, []byte) error) error {
	ctx, cancel := context.WithCancel(withReadActivity(ctx))
	defer cancel()
	var rootFetch errgroup.Group
	var roots *square.RootList
	rootFetch.Go(func() (err error) {
		if roots, err = f.fetchRootList(ctx, h); err != nil {
			cancel()
		}
		return err
	})
	hash := h.Hash()
	err := f.runShardJob(ctx, shardJob{
		hash: hash, usableShards: usableShards, requiredCount: requiredCount,
		buildRequest: func(shardIndex int) (request, int) {
			return request{kind: KindReadShard, hash: hash, shardIndex: shardIndex}, h.Commitment.Geometry().ShardSize()
		},
		acceptReply: func(shardIndex int, reply []byte) error {
			if err := rootFetch.Wait(); err != nil {
				return err
			}
			return accept(roots, shardIndex, reply)
		},
	})
	return cmp.Or(rootFetch.Wait(), err)
}

// FetchSquare rebuilds the block of a verified header and recomputes all of its
// roots. The error may be ErrUnavailable or a *square.FraudError. The caller
// owns the square.
func (f *Fetcher) FetchSquare(ctx context.Context, h header.Header) (*square.Square, error) {
	decoder, err := square.NewDecoder(h.Commitment)
	if err != nil {
		return nil, err
	}
	defer decoder.Release()
	if err := f.fetchShards(ctx, h, allShards, square.RequiredShardCount, decoder.AddShard); err != nil {
		return nil, fmt.Errorf("read height %d: %w", h.Height, err)
	}
	return decoder.Decode()
}

// FetchBlock is like FetchSquare but returns the block's bytes.
func (f *Fetcher) FetchBlock(ctx context.Context, h header.Header) ([]byte, error) {
	decoded, err := f.FetchSquare(ctx, h)
	if err != nil {
		return nil, err
	}
	defer decoded.Release()
	return decoded.AppendBlock(make([]byte, 0, h.Commitment.BlockLength)), nil
}

// FetchShard returns a verified shard and the root list. If no server has the
// shard, it is regenerated from the whole block, with FetchSquare's errors.
func (f *Fetcher) FetchShard(ctx context.Context, h header.Header, shardIndex int) (*square.RootList, []byte, error) {
	if shardIndex < 0 || shardIndex >= square.ShardCount {
		return nil, nil, fmt.Errorf("shardIndex %d out of range [0, %d)", shardIndex, square.ShardCount)
	}
	var once sync.Once
	var roots *square.RootList
	var shard []byte
	err := f.fetchShards(ctx, h, 1<<shardIndex, 1, func(fetchedRoots *square.RootList, _ int, reply []byte) error {
		err := square.VerifyShard(h.Commitment.Geometry(), fetchedRoots, shardIndex, reply)
		if err == nil {
			once.Do(func() { roots, shard = fetchedRoots, reply })
		}
		return err
	})
	if !errors.Is(err, ErrUnavailable) {
		return roots, shard, err
	}
	decoded, err := f.FetchSquare(ctx, h)
	if err != nil {
		return nil, nil, err
	}
	defer decoded.Release()
	return decoded.RootList(), decoded.AppendShard(nil, shardIndex), nil
}

// FetchRange returns length bytes of the block from offset, verified by Merkle range proofs.
func (f *Fetcher) FetchRange(ctx context.Context, h header.Header, offset, length int) ([]byte, error) {
	proven, err := f.FetchProvenRange(ctx, h, offset, length)
	switch {
	case errors.Is(err, rangeproof.ErrEmpty):
		return []byte{}, nil
	case err != nil:
		return nil, err
	}
	return rangeproof.VerifyRange(h.Commitment, offset, length, proven)
}

// FetchProvenRange returns the cells that cover a byte range, with proofs that rangeproof.VerifyRange
// accepts. It downloads the whole block only if no server has one of the shards that contain them.
func (f *Fetcher) FetchProvenRange(ctx context.Context, h header.Header, offset, length int) ([]byte, error) {
	geometry := h.Commitment.Geometry()
	cells, err := rangeproof.FindCells(geometry, offset, length)
	if err != nil {
		return nil, err
	}
	if proven, err := f.fetchProvenCells(ctx, h, cells); !errors.Is(err, ErrUnavailable) {
		return proven, err
	}
	decoded, err := f.FetchSquare(ctx, h)
	if err != nil {
		return nil, err
	}
	defer decoded.Release()
	return proveSquareCells(decoded, cells)
}

// ProveRange returns the result of Fetcher.FetchProvenRange from a block that the caller has, which it verifies.
func ProveRange(commitment square.Commitment, block []byte, offset, length int) ([]byte, error) {
	cells, err := rangeproof.FindCells(commitment.Geometry(), offset, length)
	if err != nil {
		return nil, err
	}
	extended, err := commitment.Extend(block)
	if err != nil {
		return nil, err
	}
	defer extended.Release()
	return proveSquareCells(extended, cells)
}

func proveSquareCells(decoded *square.Square, cells rangeproof.Cells) (proven []byte, err error) {
	geometry := decoded.Commitment().Geometry()
	for shardIndex, part := range cells.Split(rangeproof.CountCellsPerShard(geometry)) {
		firstRow := part.Start / geometry.K % geometry.RowsPerShard()
		halfRows := decoded.Shard(shardIndex)[firstRow*geometry.HalfRowSize():]
		if proven, err = rangeproof.AppendCells(proven, geometry, decoded.RootList(), part, halfRows); err != nil {
			return nil, err
		}
	}
	return proven, nil
}

func (f *Fetcher) fetchProvenCells(ctx context.Context, h header.Header, cells rangeproof.Cells) ([]byte, error) {
	geometry := h.Commitment.Geometry()
	job := shardJob{hash: h.Hash()}
	var parts [square.RequiredShardCount]rangeproof.Cells
	var replies [square.RequiredShardCount][]byte
	var stored [square.RequiredShardCount]sync.Once
	for shardIndex, part := range cells.Split(rangeproof.CountCellsPerShard(geometry)) {
		parts[shardIndex] = part
		job.usableShards |= 1 << shardIndex
		job.requiredCount++
	}
	job.buildRequest = func(shardIndex int) (request, int) {
		return request{kind: KindReadCells, hash: job.hash, cells: parts[shardIndex]}, rangeproof.GetMaxSize(geometry, parts[shardIndex])
	}
	job.acceptReply = func(shardIndex int, reply []byte) error {
		err := rangeproof.CheckCells(h.Commitment, parts[shardIndex], reply)
		if err == nil {
			stored[shardIndex].Do(func() { replies[shardIndex] = reply })
		}
		return err
	}
	if err := f.runShardJob(withReadActivity(ctx), job); err != nil {
		return nil, err
	}
	return slices.Concat(replies[:]...), nil
}
