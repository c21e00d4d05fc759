package dispersal

import (
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/header"
	"github.com/baltra/dasnet/internal/ledger"
	"github.com/baltra/dasnet/internal/roster"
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
