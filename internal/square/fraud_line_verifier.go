package square

import (
	"cmp"
	"fmt"
	"sync"

	"github.com/baltra/dasnet/internal/base/bufferpool"
	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/square/erasure"
	"github.com/baltra/dasnet/internal/square/treehash"
)

// lineVerifier is the reusable memory for verifying an encoded lineProof, whose cells field stays nil.
type lineVerifier struct {
	lineProof
	positions        [2][]int // Of the cells under each axis.
	present          [2 * erasure.MaxK]bool
	leaves, interior [2 * erasure.MaxK]Hash
	// provenIndices and provenLeaves are the leaves of one multiproof.
	provenIndices [erasure.MaxK]int
	provenLeaves  [erasure.MaxK]Hash
}

var lineVerifierPool = sync.Pool{New: func() any { return new(lineVerifier) }}

func verifyLineProof(reader *wire.Reader, g Geometry, commitment Commitment) error {
	v := lineVerifierPool.Get().(*lineVerifier)
	line := bufferpool.GetExact(2 * g.HalfRowSize())
	defer func() {
		v.claim.path = nil // It aliases the proof.
		lineVerifierPool.Put(v)
		line.Release()
	}()
	v.readClaim(reader, g)
	v.readCells(reader, g, line.Bytes)
	roots := [2]Hash{axisRow: commitment.RowRoot, axisColumn: commitment.ColumnRoot}
	if err := reader.Err(); err != nil {
		return err
	}
	if err := v.verifyClaim(g, roots); err != nil {
		return err
	}
	erasure.RepairLine(line.Bytes, v.present[:g.Width()])
	nodes := tree{leaves: v.leaves[:g.Width()], interior: v.interior[:g.Width()]}
	treehash.HashLeaves(nodes.leaves, line.Bytes, g.CellSize)
	for treeAxis, root := range roots {
		if !v.verifyLeaves(reader, g, axis(treeAxis), root) {
			return cmp.Or(reader.Err(), fmt.Errorf("cells of line %d are not committed under axis %d", v.lineIndex, treeAxis))
		}
	}
	if err := reader.Finish(); err != nil {
		return err
	}
	if v.claim.computeHash(nodes) == v.claim.hash {
		return errNoContradiction
	}
	return nil
}

// computeHash returns the counterpart of c.hash in nodes, of which only the leaves are set.
func (c lineClaim) computeHash(nodes tree) Hash {
	if c.position != rootPosition {
		return nodes.leaves[c.position]
	}
	nodes.hashInterior()
	return nodes.root()
}

func readAxis(reader *wire.Reader) axis {
	value := reader.ReadUint8()
	reader.Fail(checkIndex("axis", int(value), 2))
	return axis(value)
}

func readIndex(reader *wire.Reader, name string, limit int) int {
	index := int(reader.ReadUint16())
	reader.Fail(checkIndex(name, index, limit))
	return index
}

func (v *lineVerifier) readClaim(reader *wire.Reader, g Geometry) {
	v.axis, v.lineIndex = readAxis(reader), readIndex(reader, "lineIndex", g.Width())
	v.claim = lineClaim{position: int(reader.ReadUint16()), hash: reader.ReadHash()}
	claimDepth := g.lineDepth()
	if v.claim.position != rootPosition {
		reader.Fail(checkIndex("claim position", v.claim.position, g.Width()))
		claimDepth *= 2
	}
	v.claim.path = readHashes(reader, claimDepth)
}

// readCells copies the K cells to their positions in line.
func (v *lineVerifier) readCells(reader *wire.Reader, g Geometry, line []byte) {
	clear(v.present[:])
	v.positions = [2][]int{v.positions[0][:0], v.positions[1][:0]}
	previous := -1
	for range g.K {
		position, treeAxis, data := readIndex(reader, "cell position", g.Width()), readAxis(reader), reader.ReadBytes(g.CellSize)
		if reader.Fail(checkAscending(previous, position)); reader.Err() != nil {
			return
		}
		copy(g.getCell(line, position), data)
		v.present[position], v.positions[treeAxis], previous = true, append(v.positions[treeAxis], position), position
	}
}

func (v *lineVerifier) verifyClaim(g Geometry, roots [2]Hash) error {
	if v.claim.position == rootPosition {
		if computePathRoot(v.claim.hash, v.lineIndex, v.claim.path) != roots[v.axis] {
			return fmt.Errorf("claimed root of line %d is not committed", v.lineIndex)
		}
	} else if computePathRoot(v.claim.hash, v.getLeafIndex(g.Width(), v.axis^1, v.claim.position), v.claim.path) != roots[v.axis^1] {
		return fmt.Errorf("claimed leaf %d of line %d is not committed", v.claim.position, v.lineIndex)
	}
	return nil
}

// verifyLeaves reads the multiproof of the cells under treeAxis, if there are any.
func (v *lineVerifier) verifyLeaves(reader *wire.Reader, g Geometry, treeAxis axis, root Hash) bool {
	indices, leaves := v.provenIndices[:0], v.provenLeaves[:0]
	for _, position := range v.positions[treeAxis] {
		indices, leaves = append(indices, v.getLeafIndex(g.Width(), treeAxis, position)), append(leaves, v.leaves[position])
	}
	return len(leaves) == 0 || computeMultiproofRoot(reader, indices, leaves, 2*g.lineDepth()) == root
}
