package retrieval

import (
	"context"
	"fmt"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/rangeproof"
	"github.com/baltra/dasnet/internal/square"
)

// FetchProvenCells is FetchProvenRange, but returns ErrUnavailable instead of downloading the whole block.
func (f *Fetcher) FetchProvenCells(ctx context.Context, h header.Header, offset, length int) ([]byte, error) {
	cells, err := rangeproof.FindCells(h.Commitment.Geometry(), offset, length)
	if err != nil {
		return nil, err
	}
	return f.fetchProvenCells(ctx, h, cells)
}

// proveCells answers KindReadCells. The range must lie within one shard.
func (s server) proveCells(h header.Header, roots *square.RootList, cells rangeproof.Cells) ([]byte, error) {
	g := h.Commitment.Geometry()
	shardIndex := cells.Start / rangeproof.CountCellsPerShard(g)
	if cells.Start < 0 || cells.Start >= cells.End || cells.End > g.K*g.K || (cells.End-1)/rangeproof.CountCellsPerShard(g) != shardIndex {
		return nil, fmt.Errorf("cell range [%d, %d) is not within one shard of %d data cells", cells.Start, cells.End, rangeproof.CountCellsPerShard(g))
	}
	firstRow, lastRow := cells.Start/g.K, (cells.End-1)/g.K
	halfRows, err := s.source.AppendHalfRows(nil, h, shardIndex, firstRow%g.RowsPerShard(), lastRow-firstRow+1)
	if err != nil {
		return nil, err
	}
	return rangeproof.AppendCells(nil, g, roots, cells, halfRows)
}
