package square

import (
	"math/bits"
	"slices"

	"github.com/baltra/dasnet/internal/base/parallel"
	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/square/treehash"
)

// canProveCell reports whether the decoder has a cell and its path to RowRoot.
func (d *Decoder) canProveCell(rowIndex, column int) bool {
	state := &d.rows[rowIndex]
	return state.verified.Load() || state.partial != nil && state.partial.proven[column]
}

// getProvableCell returns a cell for which canProveCell holds.
func (d *Decoder) getProvableCell(rowIndex, column int) []byte {
	if partial := d.rows[rowIndex].partial; partial != nil {
		return d.geometry.getCell(partial.cells, column)
	}
	if column < d.geometry.K { // Avoids allocating the right halves.
		return d.geometry.getCell(d.grid.getLeft(rowIndex), column)
	}
	return d.grid.getRow(rowIndex).getCell(d.geometry, column)
}

// getOpenedLeaf returns the leaf hash that RowRoot binds, or nil if it is unknown.
func (d *Decoder) getOpenedLeaf(rowIndex, column int) *Hash {
	state := &d.rows[rowIndex]
	switch {
	case state.verified.Load():
		return &d.grid.getLeaves(rowIndex)[column]
	case state.partial != nil && state.partial.nodes.hasLeaf(column):
		return &state.partial.nodes.leaves[column]
	}
	return nil
}

// getLeafPath returns the siblings from an opened leaf up to RowRoot.
func (d *Decoder) getLeafPath(rowIndex, column int) []Hash {
	if partial := d.rows[rowIndex].partial; partial != nil {
		return slices.Concat(partial.nodes.getPath(column), d.rowRoots.getPath(rowIndex))
	}
	return slices.Concat(computeLeafPath(d.grid.getLeaves(rowIndex), column), d.rowRoots.getPath(rowIndex))
}

// proveCell returns a cell for which canProveCell holds. Data aliases d.
func (d *Decoder) proveCell(rowIndex, column int) ProvenCell {
	return ProvenCell{Row: rowIndex, Column: column, Data: d.getProvableCell(rowIndex, column), Proof: d.getLeafPath(rowIndex, column)}
}

// proveRootMismatch searches for a fraud proof, smallest kinds first. The grid
// holds a valid encoding whose roots, computed, differ from the commitment.
func (d *Decoder) proveRootMismatch(computed *RootList) {
	if refused := d.refusedRow.Load(); refused != nil {
		d.searchRefusedRow(refused, computed)
	}
	hasPartialRows := d.hasPartialRows()
	d.searchColumns(func(column int) bool {
		return hasPartialRows || d.columnRoots.contradictsLeaf(column, computed.Columns[column])
	})
	if !d.hasFraudProof() && slices.Equal(d.columnRoots.leaves, computed.Columns) {
		d.searchSubtrees(buildTree(computed.Rows))
	}
	d.searchRows(func(rowIndex int) bool { return d.rowRoots.contradictsLeaf(rowIndex, computed.Rows[rowIndex]) })
	if !d.hasFraudProof() && d.geometry.squareProofSize() <= MaxFraudProofSize {
		var halfRows []HalfRow
		for rowIndex := 0; len(halfRows) < d.geometry.K; rowIndex++ {
			if d.HasHalfRow(rowIndex) {
				halfRows = append(halfRows, d.proveHalfRow(rowIndex))
			}
		}
		d.reportFraud(encodeSquareProof(halfRows))
	}
}

// searchRefusedRow looks for a column whose committed root differs from the computed one
// only by its cell in refused. Cells proven under that root need a third of the bytes.
func (d *Decoder) searchRefusedRow(refused *HalfRow, computed *RootList) {
	g, leaves := d.geometry, make([]Hash, d.geometry.Width())
	for column := range g.K {
		if !d.columnRoots.contradictsLeaf(column, computed.Columns[column]) {
			continue
		}
		d.grid.copyColumnLeaves(leaves, column)
		leaves[refused.Row] = treehash.HashLeaf(g.getCell(refused.Data, column))
		nodes := buildTree(leaves)
		if nodes.root() != d.columnRoots.leaves[column] {
			continue
		}
		proof := lineProof{axis: axisColumn, lineIndex: column, claim: newRootClaim(d.columnRoots.tree, column)}
		for rowIndex := range g.Width() {
			if rowIndex/g.K != refused.Row/g.K {
				path := slices.Concat(nodes.getPath(rowIndex), proof.claim.path)
				proof.cells = append(proof.cells, lineCell{position: rowIndex, treeAxis: axisColumn, data: g.getCell(d.grid.getLeft(rowIndex), column), path: path})
			}
		}
		d.reportFraud(proof.encode())
		return
	}
}

// searchColumns checks the selected columns until it has a fraud proof.
func (d *Decoder) searchColumns(isSelected func(column int) bool) {
	parallel.RunTasks(d.geometry.Width(), func(column int) {
		if !d.hasFraudProof() && isSelected(column) {
			d.useColumn(column, func([]byte, tree) {})
		}
	})
}

// findContradictedClaim returns an opened root or leaf of a column that differs
// from nodes, the tree over the repaired column.
func (d *Decoder) findContradictedClaim(column int, nodes tree) (claim lineClaim, found bool) {
	if d.columnRoots.contradictsLeaf(column, nodes.root()) {
		return newRootClaim(d.columnRoots.tree, column), true
	}
	for rowIndex := range d.rows {
		if leaf := d.getOpenedLeaf(rowIndex, column); leaf != nil && *leaf != nodes.leaves[rowIndex] {
			return lineClaim{position: rowIndex, hash: *leaf, path: d.getLeafPath(rowIndex, column)}, true
		}
	}
	return lineClaim{}, false
}

// reportColumnFraud reports that the K provable cells of a column that sources marks contradict claim.
func (d *Decoder) reportColumnFraud(column int, sources []bool, claim lineClaim) {
	proof := lineProof{axis: axisColumn, lineIndex: column, claim: claim}
	for rowIndex, isSource := range sources {
		if isSource {
			cell := d.proveCell(rowIndex, column)
			proof.cells = append(proof.cells, lineCell{position: rowIndex, treeAxis: axisRow, data: cell.Data, path: cell.Proof})
		}
	}
	d.reportFraud(proof.encode())
}

// searchRows checks the selected rows, whose roots must be known, until it has
// a fraud proof.
func (d *Decoder) searchRows(isSelected func(rowIndex int) bool) {
	for rowIndex := range d.rows {
		if d.hasFraudProof() || !isSelected(rowIndex) {
			continue
		}
		proof := lineProof{axis: axisRow, lineIndex: rowIndex, claim: newRootClaim(d.rowRoots.tree, rowIndex)}
		proof.cells = d.collectRowCells(rowIndex)
		if len(proof.cells) < d.geometry.K {
			continue
		}
		if encoded := proof.encode(); verifyLineProof(wire.NewReader(encoded[fraudProofPrefixSize:]), d.geometry, d.commitment) == nil {
			d.reportFraud(encoded)
		}
	}
}

// collectRowCells returns up to K cells of a row, each proven under either root.
func (d *Decoder) collectRowCells(rowIndex int) (collected []lineCell) {
	g := d.geometry
	for column := 0; column < g.Width() && len(collected) < g.K; column++ {
		if d.canProveCell(rowIndex, column) {
			cell := d.proveCell(rowIndex, column)
			collected = append(collected, lineCell{position: column, treeAxis: axisRow, data: cell.Data, path: cell.Proof})
		} else if d.columnRoots.hasLeaf(column) {
			d.useColumn(column, func(cells []byte, nodes tree) {
				collected = append(collected, lineCell{
					position: column,
					treeAxis: axisColumn,
					data:     slices.Clone(g.getCell(cells, rowIndex)),
					path:     slices.Concat(nodes.getPath(rowIndex), d.columnRoots.getPath(column)),
				})
			})
		}
	}
	return collected
}

// searchSubtrees reports the lowest opened node of the tree over the row roots that
// differs from computed, if its proof fits. The grid's leaf hashes match ColumnRoot.
func (d *Decoder) searchSubtrees(computed tree) {
	g := d.geometry
	for position := 2*g.Width() - 1; position > 0; position-- {
		height := g.lineDepth() + 1 - bits.Len(uint(position))
		if g.subtreeProofSize(height) > MaxFraudProofSize {
			return
		}
		if !d.rowRoots.known[position] || *d.rowRoots.getNode(position) == *computed.getNode(position) {
			continue
		}
		if nodeIndex := position - g.Width()>>height; height == 0 {
			d.reportRebuiltRowFraud(nodeIndex)
		} else {
			d.reportFraud(newSubtreeProof(d.grid, d.rowRoots.tree, height, nodeIndex).encode())
		}
		return
	}
}

// reportRebuiltRowFraud reports that the left half of a row of the grid, proven
// under ColumnRoot, contradicts the row's root.
func (d *Decoder) reportRebuiltRowFraud(rowIndex int) {
	proof := lineProof{axis: axisRow, lineIndex: rowIndex, claim: newRootClaim(d.rowRoots.tree, rowIndex)}
	leaves := make([]Hash, d.geometry.Width())
	for column := range d.geometry.K {
		d.grid.copyColumnLeaves(leaves, column)
		proof.cells = append(proof.cells, lineCell{
			position: column,
			treeAxis: axisColumn,
			data:     d.geometry.getCell(d.grid.getLeft(rowIndex), column),
			path:     slices.Concat(computeLeafPath(leaves, rowIndex), d.columnRoots.getPath(column)),
		})
	}
	d.reportFraud(proof.encode())
}
