package retrieval

import (
	"bytes"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/rangeproof"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/transport"
)

func FuzzDecodeRequest(f *testing.F) {
	for kind := KindGetHeight; kind <= KindReadCells; kind++ {
		f.Add(uint8(kind), request{kind: kind, height: 7, hash: header.Hash{1}, shardIndex: 31, cells: rangeproof.Cells{Start: 2, End: 5}}.encode())
	}
	f.Fuzz(func(t *testing.T, kind uint8, payload []byte) {
		if decoded, err := decodeRequest(transport.Kind(kind), payload); err == nil && !bytes.Equal(decoded.encode(), payload) {
			t.Fatalf("request encodes to %x, expected %x", decoded.encode(), payload)
		}
	})
}

func FuzzDecodeEntryList(f *testing.F) {
	signed := header.Header{Height: 3, Commitment: square.Commitment{BlockLength: 1}}
	f.Add(entryList{Bounds{PrunedHeight: 1, Head: 3}, []Entry{{signed, []byte("certificate")}, {Header: signed}}}.encode())
	f.Add(bytes.Repeat([]byte{255}, 20))
	f.Fuzz(func(t *testing.T, reply []byte) {
		if decoded, err := decodeEntryList(reply); err == nil && !bytes.Equal(decoded.encode(), reply) {
			t.Fatalf("list encodes to %x, expected %x", decoded.encode(), reply)
		}
	})
}
