package retrieval

import (
	"bytes"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/transport"
)

func FuzzDecodeRequest(f *testing.F) {
	for kind := KindGetHeight; kind <= KindReadCells; kind++ {
		f.Add(uint8(kind), request{kind: kind, height: 7, hash: header.Hash{1}, shardIndex: 31, cells: cellRange{2, 5}}.encode())
	}
	f.Fuzz(func(t *testing.T, kind uint8, payload []byte) {
		if decoded, err := decodeRequest(transport.Kind(kind), payload); err == nil && !bytes.Equal(decoded.encode(), payload) {
			t.Fatalf("request encodes to %x, expected %x", decoded.encode(), payload)
		}
	})
}

func FuzzDecodeEntryList(f *testing.F) {
	signed := header.Header{Height: 3, Commitment: square.Commitment{BlockLength: 1}}
	f.Add(entryList{Bounds{1, 3}, []Entry{{signed, []byte("certificate")}, {Header: signed}}}.encode())
	f.Add(bytes.Repeat([]byte{255}, 20))
	f.Fuzz(func(t *testing.T, reply []byte) {
		if decoded, err := decodeEntryList(reply); err == nil && !bytes.Equal(decoded.encode(), reply) {
			t.Fatalf("list encodes to %x, expected %x", decoded.encode(), reply)
		}
	})
}

// FuzzVerifyCells checks that one proof is the only accepted reply for its
// range, and that it is refused for the ranges at other offsets.
func FuzzVerifyCells(f *testing.F) {
	const start, cellCount = 3, 4
	extended, err := square.Extend(bytes.Repeat([]byte("a pattern whose period of 67 bytes exceeds the fuzzed cell offsets."), 200))
	if err != nil {
		f.Fatal(err)
	}
	prover := rowProver{extended.Geometry(), extended.RootList(), 0, extended.RootList().ShardRoots().ComputeShardPath(0)}
	valid, err := prover.appendSegment(nil, extended.HalfRow(0).Data, 0, start, start+cellCount-1)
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
		cells := cellRange{int(offset % 64), int(offset%64) + cellCount}
		_, err := verifyCells(extended.Commitment(), cells, reply)
		if isValid := cells.start == start && bytes.Equal(reply, valid); isValid != (err == nil) {
			t.Fatalf("range %v: error is %v, expected validity %t", cells, err, isValid)
		}
	})
}
