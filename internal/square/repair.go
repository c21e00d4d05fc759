package square

import (
	"slices"
	"sync/atomic"

	"github.com/baltra/dasnet/internal/base/bufferpool"
	"github.com/baltra/dasnet/internal/base/parallel"
	"github.com/baltra/dasnet/internal/square/erasure"
)

// partialRow holds the scattered cells of a row whose root is known.
type partialRow struct {
	cells []byte
	// proven marks the cells whose paths are in nodes.
	proven []bool
	// derived marks the cells that a column repair computed.
	derived []bool
	nodes   partialTree
}

func newPartialRow(g Geometry) *partialRow {
	return &partialRow{
		cells:   make([]byte, 2*g.HalfRowSize()),
		proven:  make([]bool, g.Width()),
		derived: make([]bool, g.Width()),
		nodes:   newPartialTree(g.Width()),
	}
}

// addCell stores a verified cell whose leaf hash is leaf.
func (p *partialRow) addCell(g Geometry, cell ProvenCell, leaf Hash) {
	copy(g.getCell(p.cells, cell.Column), cell.Data)
	p.proven[cell.Column] = true
	p.nodes.addPath(cell.Column, leaf, cell.Proof[:g.lineDepth()])
}

// selectSources marks at least k known cells, using as few derived cells as
// possible. It returns nil if fewer than k are known.
func (p *partialRow) selectSources(k int) []bool {
	sources, count := slices.Clone(p.proven), countTrue(p.proven)
	for column, derived := range p.derived {
		if count < k && derived && !sources[column] {
			sources[column] = true
			count++
		}
	}
	if count < k {
		return nil
	}
	return sources
}

func countTrue(flags []bool) (count int) {
	for _, flag := range flags {
		if flag {
			count++
		}
	}
	return count
}

// repairPartialRows alternates row and column repairs until K rows are
// verified. A column is repaired only from cells that are provable under
// RowRoot, and a repaired row counts only if it matches its root, so an
// incorrect cell never propagates beyond one line.
//
// Rows without a proven cell are skipped. Such a row is repairable only after K
// columns are, and those columns also complete K rows that have proven cells.
func (d *Decoder) repairPartialRows() error {
	if d.HalfRowCount() >= d.geometry.K {
		return nil
	}
	for d.hasPartialRows() && !d.hasFraudProof() {
		mismatch := d.repairRows()
		if d.HalfRowCount() >= d.geometry.K {
			return nil
		}
		if d.repairColumns() {
			continue
		}
		if !mismatch {
			break
		}
		d.searchColumns(func(int) bool { return true })
		d.searchRows(func(rowIndex int) bool {
			partial := d.rows[rowIndex].partial
			return partial != nil && partial.selectSources(d.geometry.K) != nil
		})
		return ErrUnprovable
	}
	return ErrNotEnoughCells
}

func (d *Decoder) hasPartialRows() bool {
	for rowIndex := range d.rows {
		if d.rows[rowIndex].partial != nil {
			return true
		}
	}
	return false
}

// repairRows completes each partial row that has K known cells, and reports
// whether any result differed from its committed root.
func (d *Decoder) repairRows() (mismatch bool) {
	g := d.geometry
	var anyMismatch atomic.Bool
	parallel.RunTasks(len(d.rows), func(rowIndex int) {
		partial := d.rows[rowIndex].partial
		if partial == nil {
			return
		}
		sources := partial.selectSources(g.K)
		if sources == nil {
			return
		}
		line := bufferpool.GetExact(len(partial.cells))
		defer line.Release()
		copy(line.Bytes, partial.cells)
		erasure.RepairLine(line.Bytes, sources)
		copy(d.getGrid().getLeft(rowIndex), line.Bytes)
		if d.grid.hashRow(rowIndex) == d.rowRoots.leaves[rowIndex] {
			d.markRowVerified(rowIndex)
		} else {
			anyMismatch.Store(true)
		}
	})
	return anyMismatch.Load()
}

// repairColumns copies the cells of each newly repairable column to the partial
// rows, and reports whether there was such a column.
func (d *Decoder) repairColumns() (progress bool) {
	g, previousCount := d.geometry, countTrue(d.repairedColumns)
	parallel.RunTasks(g.Width(), func(column int) {
		if d.repairedColumns[column] || d.hasFraudProof() {
			return
		}
		d.useColumn(column, func(cells []byte, _ tree) {
			d.repairedColumns[column] = true
			for rowIndex := range d.rows {
				if partial := d.rows[rowIndex].partial; partial != nil && !partial.proven[column] {
					copy(g.getCell(partial.cells, column), g.getCell(cells, rowIndex))
					partial.derived[column] = true
				}
			}
		})
	})
	return countTrue(d.repairedColumns) > previousCount
}

// useColumn repairs a column if it has K provable cells. If the result
// contradicts an opened part of the commitment, it reports a fraud proof.
// Otherwise it calls use, whose arguments are valid during the call.
func (d *Decoder) useColumn(column int, use func(cells []byte, nodes tree)) {
	g := d.geometry
	present := d.selectColumnSources(column)
	if present == nil {
		return
	}
	line := bufferpool.GetExact(2 * g.HalfRowSize())
	defer line.Release()
	for rowIndex := range present {
		if present[rowIndex] {
			copy(g.getCell(line.Bytes, rowIndex), d.getProvableCell(rowIndex, column))
		}
	}
	erasure.RepairLine(line.Bytes, present)
	nodes := buildLineTree(g, line.Bytes)
	if claim, found := d.findContradictedClaim(column, nodes); found {
		d.reportColumnFraud(column, present, claim)
		return
	}
	use(line.Bytes, nodes)
}

// selectColumnSources marks exactly K provable cells of a column, as in a fraud
// proof, or returns nil. It prefers a whole half, which is the cheapest to repair from.
func (d *Decoder) selectColumnSources(column int) []bool {
	k, sources := d.geometry.K, make([]bool, len(d.rows))
	for rowIndex := range sources {
		sources[rowIndex] = d.canProveCell(rowIndex, column)
	}
	if countTrue(sources[:k]) < k && countTrue(sources[k:]) == k {
		clear(sources[:k])
	}
	count := 0
	for rowIndex, isProvable := range sources {
		if isProvable {
			count++
		}
		if count == k {
			clear(sources[rowIndex+1:])
			return sources
		}
	}
	return nil
}
