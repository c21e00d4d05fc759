package square

// Decode rebuilds the square, recomputes every row and column root and checks
// the padding. It succeeds only if the commitment equals that of Extend on the
// rebuilt block. After ErrNotEnoughCells or ErrUnprovable, add more input and
// call it again. Only SetRootList changes a *FraudError. Each success returns a
// new Square that shares the Decoder's memory.
func (d *Decoder) Decode() (*Square, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.released {
		return nil, ErrReleased
	}
	if d.hasNewInput.Swap(false) && d.decodeError != nil && !d.hasFraudProof() {
		d.decodedRoots, d.decodeError = d.rebuildSquare()
	}
	if fraud := d.fraud.Load(); fraud != nil {
		return nil, fraud
	}
	if d.decodeError != nil {
		return nil, d.decodeError
	}
	d.grid.referenceCount.Add(1)
	return newSquare(d.grid, d.decodedRoots), nil
}

// rebuildSquare completes the grid and returns its roots if they match the
// commitment. A fraud proof that it reports overrides its result.
func (d *Decoder) rebuildSquare() (*RootList, error) {
	if err := d.repairPartialRows(); err != nil {
		return nil, err
	}
	verified := make([]bool, len(d.rows))
	for rowIndex := range verified {
		verified[rowIndex] = d.HasHalfRow(rowIndex)
	}
	// Every row is a codeword, so by linearity the right columns are codewords
	// if the left columns are.
	consistent := d.grid.repairLeftHalves(verified)
	if !consistent {
		d.searchColumns(func(column int) bool { return column < d.geometry.K })
		return nil, ErrUnprovable
	}
	roots := d.grid.computeRoots(func(rowIndex int) Hash {
		if verified[rowIndex] {
			return d.rowRoots.leaves[rowIndex]
		}
		return d.grid.hashRow(rowIndex)
	})
	computed := roots.ComputeCommitment(d.geometry)
	d.acceptMatchingRoots(roots, computed)
	if computed != d.commitment {
		d.proveRootMismatch(roots)
		return nil, ErrUnprovable
	}
	return roots, nil
}

// acceptMatchingRoots records the computed roots that the commitment confirms,
// and marks the rebuilt rows that match their committed roots as verified.
func (d *Decoder) acceptMatchingRoots(roots *RootList, computed Commitment) {
	if computed.RowRoot == d.commitment.RowRoot {
		d.rowRoots.setLeaves(roots.Rows)
	}
	if computed.ColumnRoot == d.commitment.ColumnRoot {
		d.columnRoots.setLeaves(roots.Columns)
	}
	for rowIndex, root := range roots.Rows {
		if !d.HasHalfRow(rowIndex) && d.rowRoots.hasLeaf(rowIndex) && d.rowRoots.leaves[rowIndex] == root {
			d.markRowVerified(rowIndex)
		}
	}
}
