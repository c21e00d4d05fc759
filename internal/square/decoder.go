package square

import (
	"bytes"
	"cmp"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/baltra/dasnet/internal/square/treehash"
)

var (
	// ErrNotEnoughCells means that the cells added so far do not determine the block.
	ErrNotEnoughCells = errors.New("not enough cells to decode the block")
	// ErrUnprovable means that the commitment is not that of any correctly
	// encoded block, but too little of it is opened for a fraud proof. It never
	// occurs after SetRootList. More rows or cells may also yield a proof.
	ErrUnprovable = errors.New("block is encoded incorrectly, but a fraud proof needs roots that were not opened")
	// ErrReleased is returned by the methods of a released Decoder.
	ErrReleased = errors.New("decoder used after Release")
)

// Decoder rebuilds a square from any verified half-rows, shards and cells. All
// methods are safe for concurrent use. The Add methods verify and copy their
// arguments, and accept duplicates.
type Decoder struct {
	geometry   Geometry
	commitment Commitment

	verifiedRowCount atomic.Int32
	// hasNewInput is set when input was stored after the last Decode.
	hasNewInput atomic.Bool
	// fraud holds the first fraud proof found.
	fraud atomic.Pointer[FraudError]
	// refusedRow is the first half-row that did not match its root, without its proof.
	refusedRow atomic.Pointer[HalfRow]

	// mutex is held shared to add or read one row, and exclusively otherwise.
	mutex     sync.RWMutex
	released  bool
	keepsRows bool // See KeepFullRows.
	gridOnce  sync.Once
	grid      *grid // Allocated by getGrid.
	rows      []decoderRow
	// columnRoots is either empty or complete.
	columnRoots partialTree
	// repairedColumns marks the columns whose cells were copied to partial rows.
	repairedColumns []bool
	// decodedRoots and decodeError are the result of the last Decode.
	decodedRoots *RootList
	decodeError  error

	// rowRootsMutex guards rowRoots while mutex is shared.
	rowRootsMutex sync.Mutex
	rowRoots      partialTree
}

// decoderRow is the state of one row.
type decoderRow struct {
	// mutex guards partial and the row's part of the grid while Decoder.mutex is shared.
	mutex sync.Mutex
	// verified means that the grid holds the row's final left half and leaf
	// hashes, and that the row is a codeword matching its leaf in rowRoots.
	verified atomic.Bool
	// partial is set if the row is not verified and has a proven cell.
	partial *partialRow
}

// NewDecoder returns a Decoder for commitment. It allocates the square's memory
// on the first half-row.
func NewDecoder(commitment Commitment) (*Decoder, error) {
	g, err := selectGeometry(commitment.BlockLength, commitment.IsVersion1)
	if err != nil {
		return nil, err
	}
	return NewDecoderWithGeometry(g, commitment)
}

// NewDecoderWithGeometry is NewDecoder for a square from ExtendWithGeometry.
func NewDecoderWithGeometry(g Geometry, commitment Commitment) (*Decoder, error) {
	if err := cmp.Or(g.validate(), checkLength("committed block", commitment.BlockLength, g.BlockLength)); err != nil {
		return nil, err
	}
	return &Decoder{
		geometry:        g,
		commitment:      commitment,
		rows:            make([]decoderRow, g.Width()),
		rowRoots:        newPartialTree(g.Width()),
		columnRoots:     newPartialTree(g.Width()),
		repairedColumns: make([]bool, g.Width()),
		decodeError:     ErrNotEnoughCells,
	}, nil
}

func (d *Decoder) getGrid() *grid {
	d.gridOnce.Do(func() {
		if d.grid = newGrid(d.geometry); d.keepsRows {
			d.grid.expansion, d.grid.keepsRows = allocatePlane(d.geometry), true
		}
	})
	return d.grid
}

// KeepFullRows stores the right halves and trees that verification computes, so that samples need not compute
// them again. It doubles the square's memory, and has no effect after the first input.
func (d *Decoder) KeepFullRows() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.keepsRows = true
}

// SetRootList verifies and copies the producer's root list. An honest block
// decodes without it. With it, every incorrect encoding that Decode detects
// yields a fraud proof, which replaces a fallback.
func (d *Decoder) SetRootList(roots *RootList) error {
	if err := roots.verify(d.geometry, d.commitment); err != nil {
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.released {
		return ErrReleased
	}
	d.rowRoots.setLeaves(roots.Rows)
	d.columnRoots.setLeaves(roots.Columns)
	clear(d.repairedColumns)
	if fraud := d.fraud.Load(); fraud != nil && fraud.IsFallback() {
		d.fraud.Store(nil)
	}
	d.hasNewInput.Store(true)
	return nil
}

// AddHalfRow adds a row.
func (d *Decoder) AddHalfRow(halfRow HalfRow) error {
	if err := halfRow.checkShape(d.geometry); err != nil {
		return err
	}
	return d.updateRow(halfRow.Row, func(state *decoderRow) error {
		left := d.getGrid().getLeft(halfRow.Row)
		if state.verified.Load() {
			if !bytes.Equal(left, halfRow.Data) {
				return newRowMismatchError(halfRow.Row)
			}
			return halfRow.checkRoot(d.rowRoots.leaves[halfRow.Row], d.commitment)
		}
		copy(left, halfRow.Data)
		rowRoot := d.grid.hashRow(halfRow.Row)
		if d.computeTopRoot(rowRoot, halfRow.Row, halfRow.Proof) != d.commitment.RowRoot {
			if d.refusedRow.Load() == nil {
				d.refusedRow.Store(&HalfRow{Row: halfRow.Row, Data: bytes.Clone(halfRow.Data)})
			}
			return newRowMismatchError(halfRow.Row)
		}
		d.addRowRoot(halfRow.Row, rowRoot, halfRow.Proof)
		d.markRowVerified(halfRow.Row)
		return nil
	})
}

// AddShard calls SetRootList and adds the rows of a shard. It keeps the valid
// rows even if it returns an error for another row.
func (d *Decoder) AddShard(roots *RootList, shardIndex int, shard []byte) error {
	if err := d.SetRootList(roots); err != nil {
		return err
	}
	rowRoots := buildTree(roots.Rows)
	return visitShardRows(d.geometry, shardIndex, shard, func(rowIndex int, left []byte) error {
		return d.AddHalfRow(HalfRow{Row: rowIndex, Data: left, Proof: rowRoots.getPath(rowIndex)})
	})
}

// AddCell adds a cell.
func (d *Decoder) AddCell(cell ProvenCell) error {
	g := d.geometry
	if err := cell.checkShape(g); err != nil {
		return err
	}
	leaf := treehash.HashLeaf(cell.Data)
	return d.updateRow(cell.Row, func(state *decoderRow) error {
		rowRoot, err := d.verifyCell(cell, leaf, state.partial)
		if err != nil {
			return err
		}
		if state.verified.Load() {
			return nil
		}
		if state.partial == nil {
			state.partial = newPartialRow(g)
		}
		if state.partial.proven[cell.Column] {
			return nil
		}
		state.partial.addCell(g, cell, leaf)
		d.addRowRoot(cell.Row, rowRoot, cell.Proof[g.lineDepth():])
		if _, found := g.findNonZeroPadding(cell.Row, cell.Column, cell.Data); found {
			d.reportFraud(encodePaddingProof(cell))
		}
		return nil
	})
}

// verifyCell is ProvenCell.Verify without rehashing opened nodes. It returns the
// root of the cell's row, whose partial may be nil.
func (d *Decoder) verifyCell(cell ProvenCell, leaf Hash, partial *partialRow) (rowRoot Hash, err error) {
	depth, computeRoot := d.geometry.lineDepth(), computePathRoot
	if partial != nil {
		computeRoot = partial.nodes.computeRoot
	}
	rowRoot = computeRoot(leaf, cell.Column, cell.Proof[:depth])
	return rowRoot, cell.checkRoot(d.computeTopRoot(rowRoot, cell.Row, cell.Proof[depth:]), d.commitment)
}

// computeTopRoot returns the root to which path leads from the root of a row.
func (d *Decoder) computeTopRoot(rowRoot Hash, rowIndex int, path []Hash) Hash {
	d.rowRootsMutex.Lock()
	defer d.rowRootsMutex.Unlock()
	return d.rowRoots.computeRoot(rowRoot, rowIndex, path)
}

// updateRow calls update with exclusive access to one row.
func (d *Decoder) updateRow(rowIndex int, update func(*decoderRow) error) error {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	if d.released {
		return ErrReleased
	}
	state := &d.rows[rowIndex]
	state.mutex.Lock()
	defer state.mutex.Unlock()
	return update(state)
}

// addRowRoot records the verified root of a row that received new input.
func (d *Decoder) addRowRoot(rowIndex int, rowRoot Hash, path []Hash) {
	d.rowRootsMutex.Lock()
	defer d.rowRootsMutex.Unlock()
	d.rowRoots.addPath(rowIndex, rowRoot, path)
	d.hasNewInput.Store(true)
}

// markRowVerified sets decoderRow.verified and checks the row's padding.
func (d *Decoder) markRowVerified(rowIndex int) {
	d.rows[rowIndex].partial = nil
	d.rows[rowIndex].verified.Store(true)
	d.verifiedRowCount.Add(1)
	if column, found := d.geometry.findNonZeroPadding(rowIndex, 0, d.grid.getLeft(rowIndex)); found {
		d.rowRootsMutex.Lock()
		defer d.rowRootsMutex.Unlock()
		d.reportFraud(encodePaddingProof(d.proveCell(rowIndex, column)))
	}
}

func (d *Decoder) reportFraud(proof []byte) { d.fraud.CompareAndSwap(nil, &FraudError{Proof: proof}) }

func (d *Decoder) hasFraudProof() bool { return d.fraud.Load() != nil }

// HasHalfRow reports whether row rowIndex is complete and verified. It does not block.
func (d *Decoder) HasHalfRow(rowIndex int) bool {
	return rowIndex >= 0 && rowIndex < len(d.rows) && d.rows[rowIndex].verified.Load()
}

// HalfRowCount returns the number of complete and verified rows, including
// those that Decode rebuilt. Any K rows determine the block.
func (d *Decoder) HalfRowCount() int { return int(d.verifiedRowCount.Load()) }

// GetHalfRow returns a verified row. Data aliases d: it is read-only, and valid
// until Release.
func (d *Decoder) GetHalfRow(rowIndex int) (HalfRow, bool) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	if d.released || !d.HasHalfRow(rowIndex) {
		return HalfRow{}, false
	}
	d.rowRootsMutex.Lock()
	defer d.rowRootsMutex.Unlock()
	return d.proveHalfRow(rowIndex), true
}

func (d *Decoder) proveHalfRow(rowIndex int) HalfRow {
	return HalfRow{Row: rowIndex, Data: d.grid.getLeft(rowIndex), Proof: d.rowRoots.getPath(rowIndex)}
}

// Release gives up the Decoder's memory, which is recycled once the Squares from
// Decode are released too; they stay valid until then. It is optional and idempotent.
func (d *Decoder) Release() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.grid != nil {
		d.grid.release()
	}
	d.released, d.grid = true, nil
	for rowIndex := range d.rows {
		d.rows[rowIndex].partial = nil
	}
}
