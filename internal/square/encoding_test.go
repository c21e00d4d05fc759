package square

import (
	"bytes"
	"encoding/hex"
	"testing"

	"github.com/baltra/dasnet/internal/base/wire/wiretest"
)

// encodingCase is a valid encoding and a function that decodes and verifies its format.
type encodingCase struct {
	valid  []byte
	verify func(encoded []byte) (expected []byte, err error)
}

// newEncodingCase takes getExpected, which encodes the true value at the position of a verified one.
func newEncodingCase[T interface{ Verify(Commitment) error }](s *Square, example T,
	decode func(Geometry, []byte) (T, error), getExpected func(T) []byte) encodingCase {
	return encodingCase{getExpected(example), func(encoded []byte) ([]byte, error) {
		value, err := decode(s.Geometry(), encoded)
		if err != nil {
			return nil, err
		}
		if err := value.Verify(s.Commitment()); err != nil {
			return nil, err
		}
		return getExpected(value), nil
	}}
}

func listEncodingCases(t testing.TB) map[string]encodingCase {
	s := extendBlock(t, newBlock(16<<10))
	sample, shardRoot := s.AppendSample(nil, 3, 7), s.RootList().ShardRoots()[3]
	return map[string]encodingCase{
		"sample":      {sample, func(encoded []byte) ([]byte, error) { return sample, verifySample(s.Geometry(), shardRoot, 7, encoded) }},
		"proven cell": newEncodingCase(s, s.ProveCell(3, 7), DecodeProvenCell, func(c ProvenCell) []byte { return s.ProveCell(c.Row, c.Column).Append(nil) }),
		"half-row":    newEncodingCase(s, s.HalfRow(3), DecodeHalfRow, func(h HalfRow) []byte { return s.HalfRow(h.Row).Append(nil) }),
		"root list":   newEncodingCase(s, s.RootList(), DecodeRootList, func(*RootList) []byte { return s.RootList().Encode() }),
	}
}

func TestEveryEncodedByteIsVerified(t *testing.T) {
	for name, encoding := range listEncodingCases(t) {
		requireEveryByteChecked(t, name, encoding.valid, func(encoded []byte) error {
			_, err := encoding.verify(encoded)
			return err
		})
	}
}

func FuzzDecodersAcceptOnlyCommittedData(f *testing.F) {
	encodings := listEncodingCases(f)
	for _, encoding := range encodings {
		f.Add(encoding.valid)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		for name, encoding := range encodings {
			if expected, err := encoding.verify(encoded); err == nil && !bytes.Equal(encoded, expected) {
				t.Errorf("%s %x was accepted, expected only %x", name, encoded, expected)
			}
		}
	})
}

// newVectorBlock returns the block of a test vector: byte i is i mod 251.
func newVectorBlock(length int) []byte {
	block := make([]byte, length)
	for index := range block {
		block[index] = byte(index % 251)
	}
	return block
}

func describeCommitment(c Commitment) map[string]any {
	return map[string]any{"block_length": c.BlockLength, "row_root": hex.EncodeToString(c.RowRoot[:]), "column_root": hex.EncodeToString(c.ColumnRoot[:])}
}

func TestEncodingsMatchCommittedVectors(t *testing.T) {
	const shardIndex, cellIndex = 21, 19
	vectors := map[string][]any{}
	version1, err := ExtendVersion1(newVectorBlock(17 << 20))
	requireSuccess(t, err)
	squares := map[string][]*Square{"samples_of_version_1": {version1}}
	for _, length := range []int{1, 100_000, referenceBlockLength, 17 << 20} {
		squares["samples"] = append(squares["samples"], extendBlock(t, newVectorBlock(length)))
	}
	describeSample := func(s *Square) map[string]any {
		vector, shardRoot := describeCommitment(s.Commitment()), s.RootList().ShardRoots()[shardIndex]
		vector["k"], vector["cell_size"] = s.Geometry().K, s.Geometry().CellSize
		vector["shard_index"], vector["shard_root"] = shardIndex, hex.EncodeToString(shardRoot[:])
		vector["cell_index"], vector["sample"] = cellIndex, hex.EncodeToString(s.AppendSample(nil, shardIndex, cellIndex))
		return vector
	}
	for name := range squares {
		for _, s := range squares[name] {
			vectors[name] = append(vectors[name], describeSample(s))
		}
	}
	for _, fraud := range buildProofOfEachKind(t) {
		vector := describeCommitment(fraud.commitment)
		vector["proof"] = hex.EncodeToString(fraud.proof)
		vectors["fraud_proofs"] = append(vectors["fraud_proofs"], vector)
	}
	wiretest.CheckVectors(t, vectors)
}
