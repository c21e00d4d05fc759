package rangeproof_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/rangeproof"
	"github.com/baltra/dasnet/internal/square"
)

func TestRandomRangesVerifyWithinTheirBoundAndSplitIntoTheirBytes(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	for _, blockLength := range []int{1, 1000, 16 << 10, 96<<10 + 1, 1 << 20, 3<<20 + 1} {
		block := make([]byte, blockLength)
		_, _ = source.Read(block)
		extended, err := square.Extend(block)
		if err != nil {
			t.Fatal(err)
		}
		for range 12 {
			length := 1 + random.IntN(max(1, blockLength>>random.IntN(20)))
			proof := rangeproof.Proof{Header: header.Header{Commitment: extended.Commitment()}, Offset: random.IntN(blockLength - length + 1), Length: length}
			if proof.Cells, err = rangeproof.ProveWithRoots(extended.Geometry(), extended.RootList(), block, proof.Offset, length); err != nil {
				t.Fatal(err)
			}
			decoded, _ := rangeproof.Decode(proof.Encode())
			expected := block[proof.Offset:][:length]
			if data, err := decoded.VerifyData(); err != nil || !bytes.Equal(data, expected) || len(proof.Encode()) > rangeproof.GetMaxEncodedSize(length) {
				t.Errorf("%d bytes at offset %d of %d: the proof has %d bytes and error %v", length, proof.Offset, blockLength, len(proof.Encode()), err)
			}
			remaining, data := proof.Cells, []byte{}
			for row := range rangeproof.SplitRows(extended.Geometry(), proof.Offset, length) {
				data = append(data, remaining[row.PrefixLength:][:row.DataLength]...)
				remaining = remaining[row.PrefixLength+row.DataLength+row.SuffixLength:]
			}
			if !bytes.Equal(data, expected) || len(remaining) > 0 {
				t.Errorf("%d bytes at offset %d of %d: the parts hold other bytes, and leave %d", length, proof.Offset, blockLength, len(remaining))
			}
		}
		extended.Release()
	}
}

// FuzzVerifyCells checks that one proof is the only accepted reply for its
// range, and that it is refused for the ranges at other offsets.
func FuzzVerifyCells(f *testing.F) {
	const start, cellCount = 3, 4
	extended, err := square.Extend(bytes.Repeat([]byte("a pattern whose period of 67 bytes exceeds the fuzzed cell offsets."), 200))
	if err != nil {
		f.Fatal(err)
	}
	valid, err := rangeproof.AppendCells(nil, extended.Geometry(), extended.RootList(), rangeproof.Cells{Start: start, End: start + cellCount}, extended.HalfRow(0).Data)
	if err != nil {
		f.Fatal(err)
	}
	for offset := range uint8(64) {
		f.Add(offset, valid)
	}
	for index := 0; index < len(valid); index += len(square.Hash{}) {
		corrupt := bytes.Clone(valid)
		corrupt[index] ^= 1
		f.Add(uint8(start), corrupt)
		f.Add(uint8(start), valid[:index])
	}
	f.Fuzz(func(t *testing.T, offset uint8, reply []byte) {
		cells := rangeproof.Cells{Start: int(offset % 64), End: int(offset%64) + cellCount}
		_, err := rangeproof.VerifyCells(extended.Commitment(), cells, reply)
		if isValid := cells.Start == start && bytes.Equal(reply, valid); isValid != (err == nil) {
			t.Fatalf("range %v: error is %v, expected validity %t", cells, err, isValid)
		}
	})
}
