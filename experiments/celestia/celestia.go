// Package celestia is the baseline for extending and committing to a block:
// Celestia's construction of 128 x 128 shares of 512 bytes, extended with
// Leopard over GF(2^8), with a namespaced Merkle tree for each row and column.
// It reuses all its buffers and computes no proofs, both in its favour.
// See journal/commitment-style.md.
package celestia

import (
	"bytes"
	"crypto/sha256"
	"runtime"
	"sync"

	"github.com/celestiaorg/nmt"
	"github.com/klauspost/reedsolomon"
	"golang.org/x/sync/errgroup"
)

const (
	k             = 128
	width         = 2 * k
	shareSize     = 512
	namespaceSize = 29
	blockLength   = k * k * shareSize
)

var dataNamespace, parityNamespace = make([]byte, namespaceSize), bytes.Repeat([]byte{0xFF}, namespaceSize)

// extendedSquare numbers its rows as lines 0 to width-1, and its columns from width.
type extendedSquare struct {
	encoder reedsolomon.Encoder
	lines   [2 * width][width][]byte
	roots   [2 * width][]byte
	trees   []*nmt.NamespacedMerkleTree // One for each worker.
}

func newExtendedSquare() (*extendedSquare, error) {
	encoder, err := reedsolomon.New(k, k, reedsolomon.WithLeopardGF(true))
	if err != nil {
		return nil, err
	}
	s := &extendedSquare{encoder: encoder}
	for index, share := range reedsolomon.AllocAligned(width*width, shareSize) {
		rowIndex, column := index/width, index%width
		s.lines[rowIndex][column], s.lines[width+column][rowIndex] = share, share
	}
	for range runtime.GOMAXPROCS(0) {
		s.trees = append(s.trees, nmt.New(sha256.New(), nmt.NamespaceIDSize(namespaceSize), nmt.InitialCapacity(width), nmt.ReuseBuffers(true)))
	}
	return s, nil
}

// commitBlock replaces the shares and roots with those of a block of blockLength bytes.
func (s *extendedSquare) commitBlock(block []byte) error {
	if err := s.visitLines(0, k, func(lineIndex int, _ *nmt.NamespacedMerkleTree) error {
		for column, share := range s.lines[lineIndex][:k] {
			copy(share, block[(lineIndex*k+column)*shareSize:])
		}
		return s.encoder.Encode(s.lines[lineIndex][:])
	}); err != nil {
		return err
	}
	if err := s.visitLines(width, 2*width, func(lineIndex int, _ *nmt.NamespacedMerkleTree) error {
		return s.encoder.Encode(s.lines[lineIndex][:])
	}); err != nil {
		return err
	}
	return s.visitLines(0, 2*width, s.computeRoot)
}

func (s *extendedSquare) computeRoot(lineIndex int, tree *nmt.NamespacedMerkleTree) error {
	tree.Reset()
	leaves := leafPool.Get().(*[width][namespaceSize + shareSize]byte)
	defer leafPool.Put(leaves)
	for position, share := range s.lines[lineIndex] {
		namespace, leaf := parityNamespace, leaves[position][:]
		if lineIndex%width < k && position < k {
			namespace = dataNamespace
		}
		copy(leaf[copy(leaf, namespace):], share)
		if err := tree.Push(leaf); err != nil {
			return err
		}
	}
	root, err := tree.Root()
	s.roots[lineIndex] = bytes.Clone(root)
	return err
}

var leafPool = sync.Pool{New: func() any { return new([width][namespaceSize + shareSize]byte) }}

// visitLines divides the lines in [start, end) among the workers.
func (s *extendedSquare) visitLines(start, end int, visit func(lineIndex int, tree *nmt.NamespacedMerkleTree) error) error {
	var workers errgroup.Group
	for workerIndex, tree := range s.trees {
		workers.Go(func() (err error) {
			for lineIndex := start + workerIndex; lineIndex < end && err == nil; lineIndex += len(s.trees) {
				err = visit(lineIndex, tree)
			}
			return err
		})
	}
	return workers.Wait()
}
