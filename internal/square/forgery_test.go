package square

import (
	"errors"
	"slices"
	"testing"

	"github.com/baltra/dasnet/internal/square/treehash"
)

// proveLineCell returns a cell of a line of s, proven under the root of treeAxis.
func proveLineCell(s *Square, lineAxis, treeAxis axis, lineIndex, position int) lineCell {
	rowIndex, column := lineIndex, position
	if lineAxis == axisColumn {
		rowIndex, column = position, lineIndex
	}
	cell := s.ProveCell(rowIndex, column)
	if treeAxis == axisColumn {
		leaves := make([]Hash, s.Geometry().Width())
		for index := range leaves {
			leaves[index] = s.getGrid().getLeaves(index)[column]
		}
		cell.Proof = slices.Concat(buildTree(leaves).getPath(rowIndex), buildTree(s.roots.Columns).getPath(column))
	}
	return lineCell{position: position, treeAxis: treeAxis, data: cell.Data, path: cell.Proof}
}

// forgeLineProof returns a well-formed line proof of committed data of s.
func forgeLineProof(s *Square, seed int) *lineProof {
	g, random := s.Geometry(), newRandom(seed)
	p := &lineProof{axis: axis(seed % 2), lineIndex: random.IntN(g.Width())}
	p.claim = newRootClaim(buildTree([][]Hash{s.roots.Rows, s.roots.Columns}[p.axis]), p.lineIndex)
	if seed/2%2 == 1 {
		cell := proveLineCell(s, p.axis, p.axis^1, p.lineIndex, random.IntN(g.Width()))
		p.claim = lineClaim{position: cell.position, hash: treehash.HashLeaf(cell.data), path: cell.path}
	}
	for _, position := range slices.Sorted(slices.Values(random.Perm(g.Width())[:g.K])) {
		p.cells = append(p.cells, proveLineCell(s, p.axis, axis(random.IntN(2)), p.lineIndex, position))
	}
	return p
}

func forgeSquareProof(s *Square, rowIndices []int) []byte {
	var halfRows []HalfRow
	for _, rowIndex := range rowIndices {
		halfRows = append(halfRows, s.HalfRow(rowIndex))
	}
	return encodeSquareProof(halfRows)
}

// forgeProofs returns well-formed proofs of every kind for a correct square.
func forgeProofs(s *Square) (proofs [][]byte) {
	g := s.Geometry()
	lastCell := (g.BlockLength - 1) / g.CellSize
	for _, cell := range [][2]int{{0, 0}, {lastCell / g.K, lastCell % g.K}, {g.K - 1, g.K - 1}, {g.K - 1, g.K}, {g.K, 0}} {
		proofs = append(proofs, encodePaddingProof(s.ProveCell(cell[0], cell[1])))
	}
	for seed := range 8 {
		proofs = append(proofs, forgeLineProof(s, seed).encode())
	}
	for height := 0; height <= g.lineDepth() && g.subtreeProofSize(height) <= MaxFraudProofSize; height++ {
		proofs = append(proofs, newSubtreeProof(s.getGrid(), s.rowRoots, height, (g.Width()-3)>>height).encode())
	}
	if g.squareProofSize() <= MaxFraudProofSize {
		proofs = append(proofs, forgeSquareProof(s, listRange(0, g.K)), forgeSquareProof(s, listRange(5, 5+g.K)))
	}
	return proofs
}

func TestProofsFromCorrectBlockShowNoContradiction(t *testing.T) {
	for _, length := range []int{1, 16_010, 100_000, 3<<20 + 1} {
		s := extendBlock(t, newBlock(length))
		for _, proof := range forgeProofs(s) {
			if err := VerifyFraudProof(s.Commitment(), proof); !errors.Is(err, errNoContradiction) {
				t.Errorf("block length %d, kind %d: error %v, expected %v", length, proof[1], err, errNoContradiction)
			}
		}
	}
}

// Each whole half of a line has its own repair algorithm, and the verifier's memory is reused between proofs.
func TestContiguousCellsOfCorrectLineShowNoContradiction(t *testing.T) {
	for _, length := range []int{100_000, referenceBlockLength} {
		s := extendBlock(t, newBlock(length))
		k := s.Geometry().K
		for seed := range 8 {
			for _, firstPosition := range []int{0, 1, k - 1, k} {
				proof := forgeLineProof(s, seed)
				for offset, cell := range proof.cells {
					proof.cells[offset] = proveLineCell(s, proof.axis, cell.treeAxis, proof.lineIndex, firstPosition+offset)
				}
				if err := VerifyFraudProof(s.Commitment(), proof.encode()); !errors.Is(err, errNoContradiction) {
					t.Errorf("k %d, seed %d, firstPosition %d: error %v, expected %v", k, seed, firstPosition, err, errNoContradiction)
				}
			}
		}
	}
}

func TestRearrangedProofsFromCorrectBlockAreRefused(t *testing.T) {
	s := extendBlock(t, newBlock(16<<10))
	g := s.Geometry()
	for name, rearrange := range map[string]func(*lineProof){
		"reversed cells":         func(p *lineProof) { slices.Reverse(p.cells) },
		"repeated cell":          func(p *lineProof) { p.cells[1] = p.cells[0] },
		"moved cell":             func(p *lineProof) { p.cells[1].data, p.cells[1].path = p.cells[0].data, p.cells[0].path },
		"missing cell":           func(p *lineProof) { p.cells = p.cells[1:] },
		"aliased cell position":  func(p *lineProof) { p.cells[g.K-1].position += g.Width() },
		"aliased claim position": func(p *lineProof) { p.claim.position ^= g.Width() * g.Width() },
		"aliased line":           func(p *lineProof) { p.lineIndex += g.Width() * g.Width() },
		"other line":             func(p *lineProof) { p.lineIndex ^= 1 },
		"other axis":             func(p *lineProof) { p.axis ^= 1 },
		"claim of another line":  func(p *lineProof) { p.claim = newRootClaim(s.rowRoots, p.lineIndex^1) },
	} {
		for seed := range 8 {
			proof := forgeLineProof(s, seed)
			if rearrange(proof); VerifyFraudProof(s.Commitment(), proof.encode()) == nil {
				t.Errorf("%s, seed %d: proof was accepted", name, seed)
			}
		}
	}
	if VerifyFraudProof(s.Commitment(), forgeSquareProof(s, append(listRange(1, g.K), g.K-1))) == nil {
		t.Error("square proof with a repeated row was accepted")
	}
}

func FuzzNoFraudProofVerifiesForCorrectBlock(f *testing.F) {
	s := extendBlock(f, newVectorBlock(16_000))
	for _, proof := range forgeProofs(s) {
		f.Add(proof)
	}
	for _, fraud := range buildProofOfEachKind(f) {
		f.Add(fraud.proof)
	}
	f.Fuzz(func(t *testing.T, proof []byte) {
		if VerifyFraudProof(s.Commitment(), proof) == nil {
			t.Error("fraud proof verified for a correct block")
		}
	})
}
