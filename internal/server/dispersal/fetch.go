package dispersal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/server/admission"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/transport"
)

const (
	maxConcurrentBlockFetches = 2
	maxConcurrentShardFetches = 64
	// maxPendingFetches bounds the distinct fetches that run or wait.
	maxPendingFetches = 256
	// fetchTimeout includes the wait for a slot.
	fetchTimeout = 30 * time.Second

	wholeBlock = -1 // fetchKey.shardIndex of a block fetch
)

type fetchKey struct {
	hash       header.Hash
	shardIndex int
}

// fetchCall is one fetch that concurrent callers share. The other fields are
// read after done is closed.
type fetchCall struct {
	done  chan struct{}
	roots *square.RootList
	shard []byte
	err   error
}

// fetchTable deduplicates and bounds reads of stored shards from other servers.
type fetchTable struct {
	fetcher    *retrieval.Fetcher
	backoff    *fetchBackoff
	blockSlots *semaphore.Weighted
	shardSlots *semaphore.Weighted

	mutex sync.Mutex
	calls map[fetchKey]*fetchCall
}

func newFetchTable(runtime *service.Runtime) *fetchTable {
	return &fetchTable{
		fetcher:    retrieval.NewFetcher(runtime.Mesh, runtime.Network, retrieval.Options{}),
		backoff:    newFetchBackoff(),
		blockSlots: semaphore.NewWeighted(maxConcurrentBlockFetches),
		shardSlots: semaphore.NewWeighted(maxConcurrentShardFetches),
		calls:      make(map[fetchKey]*fetchCall),
	}
}

// WaitForDownload reports whether the block of hash was being downloaded, and has been verified and passed to OnBlock.
func (r *Replica) WaitForDownload(ctx context.Context, hash header.Hash) bool {
	d := r.downloads.Get(hash)
	return d != nil && d.Wait(ctx)
}

// FetchBlock obtains and verifies a whole block, and returns after OnBlock, even
// if the block was cached. It fails with a *square.FraudError after OnFraud,
// retrieval.ErrUnavailable after OnUnavailable, transport.ErrBusy if too many
// fetches are pending, a *RefusalError, or the error of ctx.
func (r *Replica) FetchBlock(ctx context.Context, blockHeader header.Header) error {
	hash := blockHeader.Hash()
	if r.WaitForDownload(ctx, hash) {
		return nil
	} else if err := cmp.Or(ctx.Err(), r.ctx.Err()); err != nil {
		return err
	}
	record, err := r.admitFetchedHeader(blockHeader)
	if err != nil || r.UseSquare(hash, func(extended *square.Square) { r.reportBlock(record, extended) }) {
		return err
	}
	err = r.waitForFetch(ctx, r.startBlockFetch(record.Header))
	if errors.Is(err, retrieval.ErrUnavailable) {
		r.reportUnavailable(record)
	}
	return err
}

// FetchShard returns a verified shard and the root list, which concurrent
// callers share and must not modify. Its errors are those of FetchBlock, but it
// does not call OnUnavailable.
func (r *Replica) FetchShard(ctx context.Context, blockHeader header.Header, shardIndex int) (*square.RootList, []byte, error) {
	if shardIndex < 0 || shardIndex >= square.ShardCount {
		return nil, nil, fmt.Errorf("shardIndex %d out of range [0, %d)", shardIndex, square.ShardCount)
	}
	record, err := r.admitFetchedHeader(blockHeader)
	if err != nil {
		return nil, nil, err
	}
	hash := blockHeader.Hash()
	call := r.startFetch(record.Header, shardIndex, r.fetches.shardSlots, func(ctx context.Context, call *fetchCall) (err error) {
		block := r.cache.GetBlock(hash)
		if block != nil && r.UseSquare(hash, func(extended *square.Square) { call.shard = extended.AppendShard(nil, shardIndex) }) {
			call.roots = block.Roots
			return nil
		}
		call.roots, call.shard, err = r.fetches.fetcher.FetchShard(ctx, record.Header, shardIndex)
		return err
	})
	if err := r.waitForFetch(ctx, call); err != nil {
		return nil, nil, err
	}
	return call.roots, call.shard, nil
}

// admitFetchedHeader returns a *square.FraudError for a rejected header.
func (r *Replica) admitFetchedHeader(blockHeader header.Header) (ledger.Record, error) {
	record, _, err := r.storeCandidate(admission.Candidate{Record: ledger.Record{Header: blockHeader}, Origin: admission.OriginLocal})
	if proof, found := r.ledger.GetFraudProof(blockHeader.Hash()); found {
		err = &square.FraudError{Proof: proof}
	}
	return record, err
}

func (r *Replica) startBlockFetch(blockHeader header.Header) *fetchCall {
	return r.startFetch(blockHeader, wholeBlock, r.fetches.blockSlots, func(ctx context.Context, _ *fetchCall) error {
		extended, err := r.fetches.fetcher.FetchSquare(ctx, blockHeader)
		if err != nil {
			return err
		}
		record, _ := r.ledger.Get(blockHeader.Hash())
		return r.acceptBlock(blockHeader, extended, record.Certificate != nil && blockHeader.Height < r.ledger.Head())
	})
}

// startFetch returns the pending call for the same data, or else starts fetch.
// The fetch outlives its callers, because a later caller may join it.
func (r *Replica) startFetch(blockHeader header.Header, shardIndex int, slots *semaphore.Weighted, fetch func(context.Context, *fetchCall) error) *fetchCall {
	table, key := r.fetches, fetchKey{blockHeader.Hash(), shardIndex}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if call, found := table.calls[key]; found {
		return call
	}
	call := &fetchCall{done: make(chan struct{})}
	if len(table.calls) == maxPendingFetches {
		r.runtime.CountDrop("fetch_limit")
		call.err = fmt.Errorf("%d fetches are pending: %w", maxPendingFetches, transport.ErrBusy)
		close(call.done)
		return call
	}
	table.calls[key] = call
	r.startTask(func() {
		defer close(call.done)
		ctx, cancel := context.WithTimeout(r.ctx, fetchTimeout)
		defer cancel()
		if call.err = slots.Acquire(ctx, 1); call.err == nil {
			call.err = r.fetchWithBackoff(ctx, key.hash, func() error { return fetch(ctx, call) })
			slots.Release(1)
		}
		if found, isFraud := errors.AsType[*square.FraudError](call.err); isFraud {
			r.PublishFraud(blockHeader, found.Proof)
		}
		table.mutex.Lock()
		defer table.mutex.Unlock()
		delete(table.calls, key)
	})
	return call
}

func (r *Replica) waitForFetch(ctx context.Context, call *fetchCall) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-r.ctx.Done():
		return r.ctx.Err()
	case <-call.done:
		return call.err
	}
}

func (r *Replica) reportUnavailable(record ledger.Record) {
	if r.events.OnUnavailable != nil {
		r.events.OnUnavailable(record)
	}
}
