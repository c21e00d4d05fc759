package packer

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/node/producer/blocklog"
	"github.com/baltra/dasnet/internal/node/producer/sequencer"
	"github.com/baltra/dasnet/internal/protocol/blob"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/server/service"
)

const (
	// IndexDirectoryName is the directory of the cached indexes within the data directory.
	IndexDirectoryName = "blob-indexes-v1"

	indexFileVersion = 1
	// maxLoadCount bounds the concurrent reads of indexes, and maxRebuildCount those that need a whole block.
	maxLoadCount, maxRebuildCount = 64, 2
	// pruneInterval is the number of files that are written between two calls of pruneFiles.
	pruneInterval     = 64
	loadRetryInterval = time.Second
)

// indexStore supplies the indexes of the log's blocks. Its files are only a cache of what the servers have, so none is synced.
type indexStore struct {
	logger     *slog.Logger
	sequencer  *sequencer.Sequencer
	log        *blocklog.Log
	fetcher    *retrieval.ChainFetcher
	directory  string
	rebuilds   chan struct{} // holds an element per read of a whole block
	savedCount atomic.Uint64
}

func openIndexStore(host *service.Host, config Config) (*indexStore, error) {
	s := &indexStore{
		logger: host.Logger, sequencer: config.Sequencer, log: config.Log, fetcher: config.Fetcher,
		directory: filepath.Join(host.DataDirectory, IndexDirectoryName), rebuilds: make(chan struct{}, maxRebuildCount),
	}
	return s, os.MkdirAll(s.directory, 0o700)
}

func (s *indexStore) getPath(id blocklog.ID) string {
	return filepath.Join(s.directory, fmt.Sprintf("%020d-%s", id.Height, id.Hash))
}

func (s *indexStore) saveIndex(id blocklog.ID, encoded []byte, blockLength int) {
	content := append(binary.BigEndian.AppendUint32([]byte{indexFileVersion}, uint32(blockLength)), encoded...)
	if err := os.WriteFile(s.getPath(id), wire.AppendChecksum(content), 0o600); err != nil {
		s.logger.Warn("cannot cache a blob index", "height", id.Height, "error", err)
	}
	if s.savedCount.Add(1)%pruneInterval == 1 {
		s.pruneFiles()
	}
}

// pruneFiles keeps the files of the highest blocks. Their names sort by height.
func (s *indexStore) pruneFiles() {
	entries, _ := os.ReadDir(s.directory)
	for _, entry := range entries[:max(0, len(entries)-recentBlockCount-pruneInterval)] {
		_ = os.Remove(filepath.Join(s.directory, entry.Name()))
	}
}

// followNetwork caches the indexes of another producer's blocks until ctx ends, so that a takeover need not download them.
func (s *indexStore) followNetwork(ctx context.Context) {
	latest, err := s.fetcher.FindLatest(ctx)
	for ; err != nil && timing.Sleep(ctx, loadRetryInterval); latest, err = s.fetcher.FindLatest(ctx) {
	}
	height, subscription := latest.ReportedHead-min(latest.ReportedHead, recentBlockCount), s.fetcher.Subscribe()
	for ctx.Err() == nil {
		listing, _ := subscription.WaitForEntries(ctx, height)
		for _, entry := range listing.Entries {
			if entry.Header.Height <= height || !entry.IsCertified() {
				continue
			}
			height = entry.Header.Height
			if _, err := s.readCachedIndex(blocklog.GetID(entry.Header)); err != nil && entry.Header.PayloadFormat == header.PayloadBlobs {
				_, _ = s.fetchIndex(ctx, entry.Header) // A takeover repeats a failed read.
			}
		}
	}
}

// listRecentBlocks returns the log's newest blocks of blobs.
func (s *indexStore) listRecentBlocks() []*blocklog.Block {
	blocks := slices.DeleteFunc(s.log.ListBlocks(blocklog.StateMissing, blocklog.StateDelivered),
		func(block *blocklog.Block) bool { return block.Format != header.PayloadBlobs })
	return blocks[max(0, len(blocks)-recentBlockCount):]
}

// loadIndexes calls accept, concurrently, with the index of each block. It returns when it has all, when ctx ends, or when the servers
// have lacked the remaining ones for sequencer.LostBlockTimeout although two thirds of the storage nodes were connected, and no absent one can have them.
func (s *indexStore) loadIndexes(ctx context.Context, blocks []*blocklog.Block, accept func(blocklog.ID, blob.Index)) {
	var failingSince time.Time
	for delay := time.Duration(0); len(blocks) > 0 && timing.Sleep(ctx, delay); delay = loadRetryInterval {
		var group errgroup.Group
		group.SetLimit(maxLoadCount)
		for position, block := range blocks {
			group.Go(func() error {
				if s.log.FindByID(block.ID) != nil {
					index, err := s.loadIndex(ctx, block)
					if err != nil {
						return fmt.Errorf("height %d: %w", block.Height, err)
					}
					accept(block.ID, index)
				}
				blocks[position] = nil
				return nil
			})
		}
		err, previousCount := group.Wait(), len(blocks)
		if blocks = slices.DeleteFunc(blocks, func(block *blocklog.Block) bool { return block == nil }); err == nil || ctx.Err() != nil {
			return
		}
		if failingSince.IsZero() {
			s.logger.Warn("blobs wait until the indexes of earlier blocks are read", "block_count", len(blocks), "error", err)
		}
		if failingSince.IsZero() || len(blocks) < previousCount || !s.sequencer.IsReady() {
			failingSince = time.Now()
		} else if time.Since(failingSince) >= sequencer.LostBlockTimeout && s.areLost(ctx, blocks) {
			s.logger.Error("the servers have lost blocks of blobs, so a retry of one of those blobs adds it again", "block_count", len(blocks), "error", err)
			return
		}
	}
}

// areLost reports whether retrieval.Fetcher.IsLost holds for each of blocks, and none is undecided.
func (s *indexStore) areLost(ctx context.Context, blocks []*blocklog.Block) bool {
	return !slices.ContainsFunc(blocks, func(block *blocklog.Block) bool {
		network, found := s.fetcher.Chain.Get().GetNetwork(block.Epoch)
		return s.sequencer.IsUndecided(block) || found && !s.fetcher.GetFetcher(network).IsLost(ctx, block.Hash)
	})
}

// loadIndex reads the cache, or else the pending block, or else the servers.
func (s *indexStore) loadIndex(ctx context.Context, block *blocklog.Block) (blob.Index, error) {
	if index, err := s.readCachedIndex(block.ID); err == nil {
		return index, nil
	}
	current := s.log.GetSnapshot(block)
	if current.State == blocklog.StatePending {
		s.rebuilds <- struct{}{}
		extended, signed := s.log.LoadSquare(block)
		<-s.rebuilds
		if extended != nil {
			defer extended.Release()
			return s.decodeAndSave(signed, extended.Block()), nil
		}
	}
	if current.Header.Height == 0 {
		var err error
		if current.Header, err = s.fetcher.FindSignedHeader(ctx, block.Hash); err != nil {
			return nil, err
		}
	}
	return s.fetchIndex(ctx, current.Header)
}

func (s *indexStore) readCachedIndex(id blocklog.ID) (blob.Index, error) {
	content, err := os.ReadFile(s.getPath(id))
	if err != nil {
		return nil, err
	}
	reader := wire.NewCheckedReader(content)
	reader.ExpectVersion(indexFileVersion)
	blockLength, encoded := int(reader.ReadUint32()), reader.ReadRemaining()
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	return blob.DecodeIndex(encoded, blockLength)
}

// fetchIndex reads from the servers, and caches the result.
func (s *indexStore) fetchIndex(ctx context.Context, signed header.Header) (blob.Index, error) {
	proven, err := retrieval.ReadIndex(signed, func(offset, length int) ([]byte, error) {
		return s.fetcher.FetchProvenCells(ctx, signed, offset, length)
	})
	if err == nil {
		s.saveIndex(blocklog.GetID(signed), blob.EncodeIndex(proven.Index), signed.Commitment.BlockLength)
	}
	if !errors.Is(err, retrieval.ErrUnavailable) {
		return proven.Index, err
	}
	s.rebuilds <- struct{}{}
	defer func() { <-s.rebuilds }()
	data, err := s.fetcher.FetchBlock(ctx, signed)
	if err != nil {
		return nil, err
	}
	return s.decodeAndSave(signed, data), nil
}

// decodeAndSave returns no entries for a malformed index, as every reader does.
func (s *indexStore) decodeAndSave(signed header.Header, data []byte) blob.Index {
	index, _ := blob.DecodeIndex(data, len(data))
	s.saveIndex(blocklog.GetID(signed), blob.EncodeIndex(index), len(data))
	return index
}
