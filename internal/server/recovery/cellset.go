package recovery

import "github.com/baltra/dasnet/internal/square"

// cellSet is a set of cell coordinates of one extended square. Its methods
// take cells from square.DecodeProvenCell, whose coordinates are in range.
type cellSet struct {
	width int
	count int
	// bitmap is row-major; bit i is bitmap[i/8] >> (i%8) & 1.
	bitmap []byte
}

func newCellSet(geometry square.Geometry) cellSet {
	width := geometry.Width()
	return cellSet{width: width, bitmap: make([]byte, width*width/8)}
}

func (s *cellSet) getIndex(cell square.ProvenCell) int { return cell.Row*s.width + cell.Column }

func (s *cellSet) hasCell(cell square.ProvenCell) bool {
	index := s.getIndex(cell)
	return s.bitmap[index/8]>>(index%8)&1 != 0
}

// addCell reports whether cell was new.
func (s *cellSet) addCell(cell square.ProvenCell) bool {
	if s.hasCell(cell) {
		return false
	}
	index := s.getIndex(cell)
	s.bitmap[index/8] |= 1 << (index % 8)
	s.count++
	return true
}
