package dispersal

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/header"
	"github.com/baltra/dasnet/internal/ledger"
	"github.com/baltra/dasnet/internal/roster"
	"github.com/baltra/dasnet/internal/square"
)

func TestUncertifiedAndHistoricalBlocksDoNotEvictACertifiedBlock(t *testing.T) {
	c := newOfflineCluster(t, 6)
	records, err := ledger.Open(t.TempDir(), ledger.Options{Retention: time.Hour})
	requireNoError(t, err)
	defer records.Close()
	_, _, err = records.Merge(ledger.Record{Header: c.signHeader(1, 0), Certificate: header.Certificate{1}}, nil)
	requireNoError(t, err)

	cache := newBlockCache(roster.RoleStorage, records, blockCacheLifetime)
	for height := uint64(1); height <= 30; height++ {
		largest := c.signHeader(height, 0)
		cache.addBlock(&cachedBlock{header: largest, hash: largest.Hash(), isHistorical: height > 20})
	}
	var heights []uint64
	for _, block := range cache.blocks {
		heights = append(heights, block.header.Height)
	}
	if expected := []uint64{1, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 30}; !slices.Equal(heights, expected) {
		t.Errorf("cached heights are %v, expected %v", heights, expected)
	}
}

func TestExpiredBlockIsUnreadableOnceItsBufferIsReused(t *testing.T) {
	cache := newBlockCache(roster.RoleStorage, nil, blockCacheLifetime)
	addBlock := func(value byte) *cachedBlock {
		extended, err := square.Extend(bytes.Repeat([]byte{value}, 4096))
		requireNoError(t, err)
		block := newCachedBlock(header.Header{Commitment: extended.Commitment()}, extended, false)
		cache.addBlock(block)
		block.releaseSquare()
		return block
	}
	expired := addBlock(1)
	address := &expired.data[0]
	cache.expireBlocks(time.Now().Add(2 * blockCacheLifetime))
	if next := addBlock(2); &next.data[0] != address || !bytes.Equal(next.data, bytes.Repeat([]byte{2}, 4096)) {
		t.Error("the expired block's buffer does not hold the next block")
	}
	if _, err := expired.appendSystematicRows(nil, 0, 1); err == nil {
		t.Error("an expired block returned rows")
	}
	if _, err := expired.acquireSquare(cache.extensionSlots); err == nil {
		t.Error("an expired block returned a square")
	}
}
