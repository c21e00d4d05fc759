package gateway

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/altda"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/rangeproof"
	"github.com/baltra/dasnet/internal/retrieval"
)

// heightWaitTimeout bounds the wait for a future block. It exceeds the 30 s after which retrieval.ChainFetcher.Follow skips a height.
const heightWaitTimeout = 40 * time.Second

// maxAwaitedCount heights above the head can be waited for. Each takes one of handler.lookups.
const maxAwaitedCount = 16

var errUnusedHeight = errors.New("the height has no certified block, although greater ones have had one for 30 s")

// deriveCacheKey returns the key of a value other than a block in the blockCache.
func deriveCacheKey(fields ...any) header.Hash { return sha256.Sum256(fmt.Appendln(nil, fields...)) }

// findSelectedEntry shares each lookup between concurrent requests.
func (h *handler) findSelectedEntry(ctx context.Context, selector blockSelector) (retrieval.Entry, error) {
	encoded, err := h.cache.getBlock(ctx, deriveCacheKey("entry", selector), func() ([]byte, error) {
		if !h.lookups.TryAcquire(1) {
			return nil, errTooManyReads
		}
		defer h.lookups.Release(1)
		entry, err := h.lookUpEntry(ctx, selector)
		if err == nil {
			h.head.raiseHeight(entry.Header.Height)
		}
		return append(entry.Header.Append(nil), entry.Certificate...), err
	})
	if err != nil {
		return retrieval.Entry{}, err
	}
	reader := wire.NewReader(encoded)
	entry := retrieval.Entry{Header: header.Read(reader), Certificate: reader.ReadRemaining()}
	if h.Fetcher.Chain.Get().VerifyHeader(entry.Header) != nil { // No hash covers the signature, so it can be damaged in a valid archive object.
		entry.Header.Signature = header.Header{}.Signature
	}
	return entry, reader.Finish()
}

// lookUpEntry asks the servers first for a height, because the archive also has the blocks that a restore has replaced.
func (h *handler) lookUpEntry(ctx context.Context, selector blockSelector) (entry retrieval.Entry, err error) {
	if selector.hash != (header.Hash{}) {
		return h.source.findEntry(ctx, altda.BlockID{Height: selector.height, Hash: selector.hash})
	}
	if selector.isAwaited && h.isNearHead(ctx, selector.height) {
		entry, err = h.waitForEntry(ctx, selector.height)
	} else {
		entry, err = h.Fetcher.FindByHeight(ctx, selector.height)
	}
	source, hasArchive := h.source.(*archiveSource)
	if err == nil || !hasArchive {
		return entry, err
	}
	id, archiveErr := readWithTimeout(ctx, source, func(ctx context.Context) (altda.BlockID, error) { return source.findArchivedID(ctx, selector.height) })
	switch {
	case archiveErr == nil:
		return source.findEntry(ctx, id)
	case errors.Is(archiveErr, fs.ErrNotExist):
		return entry, err
	}
	return entry, fmt.Errorf("the archive: %w; the servers: %s", archiveErr, err.Error())
}

// isNearHead reports whether a request may wait for height. It asks the servers for the head at most once per cacheLifetime.
func (h *handler) isNearHead(ctx context.Context, height uint64) bool {
	if head, raisedAt := h.head.getHeight(); height > head+maxAwaitedCount || height > head && time.Since(raisedAt) > cacheLifetime {
		_, _ = h.cache.getBlock(ctx, deriveCacheKey("head"), func() ([]byte, error) {
			latest, err := h.Fetcher.FindLatest(ctx)
			h.head.raiseHeight(max(latest.ReportedHead, latest.Certified.Header.Height))
			return nil, err
		})
	}
	head, _ := h.head.getHeight()
	return height <= head+maxAwaitedCount
}

// waitForEntry uses a subscription to two servers, whereas the denial of a future height takes a request to each of them.
func (h *handler) waitForEntry(ctx context.Context, height uint64) (retrieval.Entry, error) {
	waitCtx, cancel := context.WithTimeout(ctx, heightWaitTimeout)
	defer cancel()
	if entry := h.head.waitForHeight(waitCtx, height); entry.IsCertified() {
		return entry, nil
	}
	entry, lookupErr := h.Fetcher.FindByHeight(ctx, height)
	if lookupErr == nil || errors.Is(lookupErr, retrieval.ErrPruned) {
		return entry, lookupErr
	}
	for entry, err := range h.Fetcher.Follow(waitCtx, height) {
		if waitCtx.Err() != nil {
			break
		}
		if err != nil && !errors.Is(err, retrieval.ErrPruned) {
			err = fmt.Errorf("height %d: %w", height, errUnusedHeight)
		}
		return entry, err
	}
	return retrieval.Entry{}, lookupErr
}

// findArchivedID returns the only archived block of height.
func (s *archiveSource) findArchivedID(ctx context.Context, height uint64) (id altda.BlockID, err error) {
	for listed, err := range s.archive.ListBlocks(ctx, height, height) {
		if err != nil {
			return id, err
		}
		if id.Height != 0 {
			return id, fmt.Errorf("height %d has the blocks %s and %s, so select one with header_hash", height, id.Hash, listed.Hash)
		}
		id = listed.BlockID
	}
	if id.Height == 0 {
		return id, fs.ErrNotExist
	}
	return id, nil
}

// The cost of a range to the servers is its length, and at least minRangeCost. blockReadOverhead lets the namespaces of a block be read one by one.
const minRangeCost, blockReadOverhead = 16 << 10, 1 << 20

// errNeedsBlock means that a range must be taken from its whole block.
var errNeedsBlock = errors.New("the range needs its whole block")

// fetchCells downloads only the proven cells of a range. It returns errNeedsBlock if their servers are down, if the block is cached
// or its ranges have cost as much as it does, or if the gateway has an archive, whose objects can be verified only as a whole.
func (h *handler) fetchCells(ctx context.Context, entry retrieval.Entry, offset, length int) ([]byte, error) {
	hash, maxCost := entry.Header.Hash(), entry.Header.Commitment.BlockLength+blockReadOverhead
	if _, hasArchive := h.source.(*archiveSource); hasArchive || h.cache.hasBlock(hash) ||
		h.cache.addToCounter(deriveCacheKey("range cost", hash), max(length, minRangeCost)) > maxCost {
		return nil, errNeedsBlock
	}
	proven, err := h.Fetcher.FetchProvenCells(ctx, entry.Header, offset, length)
	if errors.Is(err, retrieval.ErrUnavailable) {
		return nil, errNeedsBlock
	}
	return proven, err
}

// readRange returns the verified bytes of a range within the block. The caller holds one of h.requests.
func (h *handler) readRange(ctx context.Context, entry retrieval.Entry, offset, length int) ([]byte, error) {
	return h.cache.getBlock(ctx, deriveCacheKey("range", entry.Header.Hash(), offset, length), func() ([]byte, error) {
		proven, err := h.fetchCells(ctx, entry, offset, length)
		if err == nil {
			return rangeproof.VerifyRange(entry.Header.Commitment, offset, length, proven)
		} else if !errors.Is(err, errNeedsBlock) {
			return nil, err
		}
		block, err := h.getBlock(ctx, entry)
		if err != nil {
			return nil, err
		}
		return slices.Clone(block.getData()[offset:][:length]), nil // A slow client must not keep the whole block in memory.
	})
}

// proveRange returns the proven cells of a range within the block.
func (h *handler) proveRange(ctx context.Context, entry retrieval.Entry, offset, length int) ([]byte, error) {
	if !h.requests.TryAcquire(1) {
		return nil, errTooManyReads
	}
	defer h.requests.Release(1)
	if proven, err := h.fetchCells(ctx, entry, offset, length); !errors.Is(err, errNeedsBlock) {
		return proven, err
	}
	block, err := h.getBlock(ctx, entry)
	if err != nil {
		return nil, err
	}
	return block.proveRange(offset, length)
}
