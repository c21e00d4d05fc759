package square

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
)

func newRandom(seed int) *rand.Rand { return rand.New(rand.NewPCG(uint64(seed), 1)) }

func newBlock(length int) []byte {
	block := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{byte(length), byte(length >> 8), byte(length >> 16)}).Read(block)
	return block
}

func requireSuccess(t testing.TB, err error) {
	if err != nil {
		t.Helper()
		t.Fatal(err)
	}
}

func extendBlock(t testing.TB, block []byte) *Square {
	t.Helper()
	s, err := Extend(block)
	requireSuccess(t, err)
	t.Cleanup(s.Release)
	return s
}

func openDecoder(t testing.TB, commitment Commitment) *Decoder {
	t.Helper()
	decoder, err := NewDecoder(commitment)
	requireSuccess(t, err)
	t.Cleanup(decoder.Release)
	return decoder
}

// verifySample returns nil if sample proves the cell at cellIndex under shardRoot.
func verifySample(g Geometry, shardRoot Hash, cellIndex int, sample []byte) error {
	root, err := ComputeSampleRoot(g, cellIndex, sample)
	if err != nil {
		return err
	}
	if root != shardRoot {
		return fmt.Errorf("sample for cellIndex %d does not match shard root %x", cellIndex, shardRoot)
	}
	return nil
}

// listRange returns the integers in [start, end).
func listRange(start, end int) (values []int) {
	for value := start; value < end; value++ {
		values = append(values, value)
	}
	return values
}

func addRows(t testing.TB, decoder *Decoder, s *Square, rowIndices []int) {
	t.Helper()
	for _, rowIndex := range rowIndices {
		requireSuccess(t, decoder.AddHalfRow(s.HalfRow(rowIndex)))
	}
}

// addCells adds the cells at the given row-major indices of the whole square.
func addCells(t testing.TB, decoder *Decoder, s *Square, indices []int) {
	t.Helper()
	width := s.Geometry().Width()
	for _, index := range indices {
		requireSuccess(t, decoder.AddCell(s.ProveCell(index/width, index%width)))
	}
}

func requireBlock(t testing.TB, decoder *Decoder, expected []byte) *Square {
	t.Helper()
	decoded, err := decoder.Decode()
	requireSuccess(t, err)
	t.Cleanup(decoded.Release)
	if !bytes.Equal(decoded.AppendBlock(nil), expected) || decoded.Commitment() != decoder.commitment {
		t.Fatal("decoded block or commitment differs from the original")
	}
	return decoded
}

func requireDecodeError(t testing.TB, decoder *Decoder, expected error) {
	t.Helper()
	if _, err := decoder.Decode(); !errors.Is(err, expected) {
		t.Fatalf("Decode returned %v, expected %v", err, expected)
	}
}

// requireFraudProof returns the verified fraud proof that Decode must produce.
func requireFraudProof(t testing.TB, decoder *Decoder) []byte {
	t.Helper()
	_, err := decoder.Decode()
	fraud, ok := errors.AsType[*FraudError](err)
	if !ok {
		t.Fatalf("Decode returned %v, expected a FraudError", err)
	}
	requireSuccess(t, VerifyFraudProof(decoder.commitment, fraud.Proof))
	return fraud.Proof
}
