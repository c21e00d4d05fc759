package dispersal

import (
	"fmt"
	"math"
	"slices"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/server/blockcache"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/store/shardstore"
)

// readSource implements retrieval.Source. It offers only the systematic shards
// of a cached block: they rebuild it, and a reader cannot force an extension.
type readSource struct {
	ledger            *ledger.Ledger
	cache             *blockcache.Cache
	shards            *shardstore.Store
	getUnsyncedHeight func() uint64
	// listReported lists the records of a range without an upper bound.
	listReported func(firstHeight uint64, limit int) []ledger.Record
}

func (s readSource) GetBounds() (retrieval.Bounds, error) {
	unsyncedHeight := s.getUnsyncedHeight()
	if unsyncedHeight == math.MaxUint64 {
		return retrieval.Bounds{}, retrieval.ErrNotReady
	}
	return retrieval.Bounds{PrunedHeight: s.ledger.PrunedHeight(), Head: s.ledger.Head(), UnsyncedHeight: unsyncedHeight}, nil
}

func (s readSource) ListEntries(firstHeight, lastHeight uint64, limit int) []retrieval.Entry {
	var records []ledger.Record
	if lastHeight == math.MaxUint64 {
		records = s.listReported(firstHeight, limit)
	} else {
		records = slices.DeleteFunc(s.ledger.List(firstHeight, lastHeight, limit), s.isPrunedHead)
	}
	var entries []retrieval.Entry
	for _, record := range records {
		entries = append(entries, retrieval.Entry{Header: record.Header, Certificate: record.Certificate})
	}
	return entries
}

func (s readSource) GetEntry(hash header.Hash) (retrieval.Entry, bool) {
	record, found := s.ledger.Get(hash)
	return retrieval.Entry{Header: record.Header, Certificate: record.Certificate}, found && !s.isPrunedHead(record)
}

// isPrunedHead reports whether record is only the certificate that the producer sends to an empty disk, and peers have pruned its height.
func (s readSource) isPrunedHead(record ledger.Record) bool {
	return record.Certificate != nil && record.Header.Height <= s.ledger.PrunedHeight() && !record.Summarize().IsCertifiedBlock()
}

func (s readSource) GetJointCertificate(hash header.Hash) header.Certificate {
	record, _ := s.ledger.Get(hash)
	return record.JointCertificate
}

func (s readSource) GetHeldShards(blockHeader header.Header) uint32 {
	shardIndices := make([]int, square.ShardCount)
	for index := range shardIndices {
		shardIndices[index] = index
	}
	held := ^uint32(0)
	for _, shardIndex := range s.shards.FindMissingShards(shardstore.NewKey(blockHeader), shardIndices) {
		held &^= 1 << shardIndex
	}
	if s.cache.GetBlock(blockHeader.Hash()) != nil {
		held |= 1<<square.RequiredShardCount - 1
	}
	return held
}

func (s readSource) ReadRootList(blockHeader header.Header) (*square.RootList, error) {
	if block := s.cache.GetBlock(blockHeader.Hash()); block != nil {
		return block.Roots, nil
	}
	roots, err := s.shards.ReadRootList(blockHeader)
	if err != nil {
		return nil, convertStoreError(blockHeader, err)
	}
	return roots, nil
}

func (s readSource) AppendHalfRows(dst []byte, blockHeader header.Header, shardIndex, firstRow, rowCount int) ([]byte, error) {
	geometry := blockHeader.Commitment.Geometry()
	if block := s.cache.GetBlock(blockHeader.Hash()); block != nil && shardIndex < square.RequiredShardCount {
		return block.AppendSystematicRows(dst, shardIndex*geometry.RowsPerShard()+firstRow, rowCount)
	}
	_, shard, err := s.shards.ReadShard(blockHeader, shardIndex)
	if err != nil {
		return nil, convertStoreError(blockHeader, err)
	}
	return append(dst, shard[firstRow*geometry.HalfRowSize():][:rowCount*geometry.HalfRowSize()]...), nil
}

// convertStoreError replaces the shard store's error, whose text may contain a
// local path and would reach anonymous readers.
func convertStoreError(blockHeader header.Header, err error) error {
	if shardstore.IsAbsent(err) {
		return blockcache.NewNotHeldError(blockHeader)
	}
	return fmt.Errorf("height %d: a disk read failed: %w", blockHeader.Height, retrieval.ErrNotReady)
}
