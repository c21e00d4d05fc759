package square

// ProvePadding returns the proof of the first row of padding, or nil if a square of geometry g has no such row.
func (l *RootList) ProvePadding(g Geometry) []Hash {
	if g.DataRowCount() == g.K {
		return nil
	}
	return l.ProveRow(g.DataRowCount())
}

// ListPaddingRows returns every row of padding, unverified, given the result of ProvePadding. The rows
// have equal roots, so that one proof determines the others. They share their Data.
func ListPaddingRows(g Geometry, firstProof []Hash) ([]HalfRow, error) {
	first := HalfRow{Row: g.DataRowCount(), Data: make([]byte, g.HalfRowSize()), Proof: firstProof}
	if err := first.checkShape(g); err != nil {
		return nil, err
	}
	rows := make([]HalfRow, g.K-first.Row)
	for offset := range rows {
		rows[offset] = HalfRow{Row: first.Row + offset, Data: first.Data, Proof: make([]Hash, len(firstProof))}
	}
	paddingNode := computeRowRoot(g, first.Data, nil) // covers only padding
	ancestor := paddingNode                           // covers the first row
	for level := range firstProof {
		for _, row := range rows {
			switch ancestorIndex, nodeIndex := first.Row>>level, row.Row>>level; ancestorIndex {
			case nodeIndex:
				row.Proof[level] = firstProof[level]
			case nodeIndex ^ 1:
				row.Proof[level] = ancestor
			default:
				row.Proof[level] = paddingNode
			}
		}
		ancestor, paddingNode = hashParent(&ancestor, &firstProof[level], first.Row>>level), HashNode(paddingNode, paddingNode)
	}
	return rows, nil
}
