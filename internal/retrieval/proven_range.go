package retrieval

import (
	"context"
	"iter"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/square"
)

// provenPart is a run of bytes in the result of Fetcher.FetchProvenRange.
type provenPart struct {
	length int
	isData bool // whether the bytes belong to the range. The others are hashes and the rest of its first and last cell.
}

// splitProvenRange yields the parts of the proven cells of a valid range, in order.
func splitProvenRange(g square.Geometry, offset, length int) iter.Seq[provenPart] {
	cells, _ := findCoveringCells(g, offset, length)
	return func(yield func(provenPart) bool) {
		for row, segment := range cells.split(g.K) {
			start, end := segment.start*g.CellSize, segment.end*g.CellSize
			dataStart, dataEnd := max(start, offset), min(end, offset+length)
			first, last, hashCount := row*g.Width()+segment.start%g.K, row*g.Width()+(segment.end-1)%g.K, 0
			for level := range getTreeDepth(g) {
				hashCount += first>>level&1 + 1 - last>>level&1
			}
			if !yield(provenPart{dataStart - start, false}) || !yield(provenPart{dataEnd - dataStart, true}) ||
				!yield(provenPart{end - dataEnd + hashCount*len(square.Hash{}), false}) {
				return
			}
		}
	}
}

// FetchProvenCells is FetchProvenRange, but returns ErrUnavailable instead of downloading the whole block.
func (f *Fetcher) FetchProvenCells(ctx context.Context, h header.Header, offset, length int) ([]byte, error) {
	cells, err := findCoveringCells(h.Commitment.Geometry(), offset, length)
	if err != nil {
		return nil, err
	}
	return f.fetchProvenCells(ctx, h, cells)
}

// ProveRangeWithRoots is ProveRange for a verified block and its root list. It encodes only the rows of the range.
func ProveRangeWithRoots(g square.Geometry, roots *square.RootList, block []byte, offset, length int) (proven []byte, err error) {
	cells, err := findCoveringCells(g, offset, length)
	if err != nil {
		return nil, err
	}
	proven = make([]byte, 0, getMaxProvenSize(g, cells))
	for _, part := range cells.split(countDataCellsPerShard(g)) {
		start, end := part.start/g.K*g.HalfRowSize(), ((part.end-1)/g.K+1)*g.HalfRowSize()
		halfRows := block[start:min(end, len(block)):min(end, len(block))]
		if proven, err = appendProvenCells(proven, g, roots, part, append(halfRows, make([]byte, end-start-len(halfRows))...)); err != nil {
			return nil, err
		}
	}
	return proven, nil
}
