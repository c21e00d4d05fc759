package packer

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/node/producer/blocklog"
	"github.com/baltra/dasnet/internal/protocol/blob"
	"github.com/baltra/dasnet/internal/protocol/header"
)

// recentBlockCount is the number of the newest blocks of blobs whose keys are kept. It bounds
// the table to 2.4 million keys, and a new producer's reads of indexes.
const recentBlockCount = 1024

// indexedBlock is a recent block of blobs.
type indexedBlock struct {
	blocklog.ID
	keys      []header.KeyDigest
	isEvicted bool
	// sealedAt is zero for the block of an earlier process.
	sealedAt time.Time
}

// binding is the blob that a key names.
type binding struct {
	block          *indexedBlock
	offset, length uint32
	content        blob.ContentDigest
}

func (b binding) checkContent(entry blob.Entry) error {
	if int(b.length) != entry.Length || b.content != entry.Content {
		return fmt.Errorf("%w, at height %d and offset %d", blocklog.ErrKeyReused, b.block.Height, b.offset)
	}
	return nil
}

// keyTable maps the keys of the recent blocks to their blobs. It is not safe for concurrent use.
type keyTable struct {
	blocks   []*indexedBlock // in ascending order of height
	bindings map[header.KeyDigest]binding
}

func newKeyTable() keyTable { return keyTable{bindings: map[header.KeyDigest]binding{}} }

func (t *keyTable) hasBlock(id blocklog.ID) bool {
	return slices.ContainsFunc(t.blocks, func(block *indexedBlock) bool { return block.ID == id })
}

// addBlock binds the keys of index. A key is in two blocks only if the lower one had expired or refused its receipt, so the higher one counts.
func (t *keyTable) addBlock(id blocklog.ID, index blob.Index, isLive func(*indexedBlock) bool) *indexedBlock {
	block := &indexedBlock{ID: id}
	for _, entry := range index {
		if other, found := t.bindings[entry.Key]; entry.Key != (header.KeyDigest{}) && (!found || other.block.Height < id.Height || !isLive(other.block)) {
			t.bindings[entry.Key] = binding{block, uint32(entry.Offset), uint32(entry.Length), entry.Content}
			block.keys = append(block.keys, entry.Key)
		}
	}
	position, _ := slices.BinarySearchFunc(t.blocks, id.Height, func(other *indexedBlock, height uint64) int { return cmp.Compare(other.Height, height) })
	t.blocks = slices.Insert(t.blocks, position, block)
	return block
}

// evictBlocks removes the lowest blocks while they are not live or exceed recentBlockCount.
func (t *keyTable) evictBlocks(isLive func(*indexedBlock) bool) {
	for len(t.blocks) > recentBlockCount || len(t.blocks) > 0 && !isLive(t.blocks[0]) {
		block := t.blocks[0]
		for _, key := range block.keys {
			if t.bindings[key].block == block {
				delete(t.bindings, key)
			}
		}
		block.keys, block.isEvicted = nil, true
		t.blocks = slices.Delete(t.blocks, 0, 1)
	}
}
