package dispersalproto

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/header/headertest"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
)

// fuzzRoundTrip checks that seed, and every value that decode accepts, survives
// encoding and decoding.
func fuzzRoundTrip[T any](f *testing.F, seed T, encode func(T) []byte, decode func([]byte) (T, error)) {
	requireRoundTrip := func(t testing.TB, value T) {
		if decoded, err := decode(encode(value)); err != nil || !reflect.DeepEqual(decoded, value) {
			t.Fatalf("%+v decoded as %+v, error %v", value, decoded, err)
		}
	}
	requireRoundTrip(f, seed)
	f.Add(encode(seed))
	f.Add([]byte{Version})
	f.Fuzz(func(t *testing.T, payload []byte) {
		if value, err := decode(payload); err == nil {
			requireRoundTrip(t, value)
		}
	})
}

func newSeedSquare(f *testing.F) *square.Square {
	extended, err := square.Extend([]byte{1})
	if err != nil {
		f.Fatal(err)
	}
	return extended
}

func newSeedRecord(f *testing.F) ledger.Record {
	network, keys := rostertest.NewNetwork(f, 6, 6)
	extended := newSeedSquare(f)
	signed := header.Sign(network, keys[roster.NodeID{Role: roster.RoleProducer}], 1, extended.Commitment())
	return ledger.Record{
		Header: signed, ShardRoots: new(extended.RootList().ShardRoots()), Certificate: headertest.Certify(f, network, keys, signed.Hash()),
	}
}

func FuzzDecodeRecord(f *testing.F) { fuzzRoundTrip(f, newSeedRecord(f), EncodeRecord, DecodeRecord) }

func FuzzDecodeRecordList(f *testing.F) {
	encode := func(records []ledger.Record) []byte { return wire.AppendList(nil, records, ledger.Record.Append) }
	fuzzRoundTrip(f, []ledger.Record{newSeedRecord(f)}, encode, DecodeRecordList)
}

func FuzzDecodeBlockMessage(f *testing.F) {
	encode := func(message BlockMessage) []byte {
		return append(message.Encode(), message.Body...)
	}
	prefix := BlockPrefix{Header: newSeedRecord(f).Header, Flags: RowsRepair, PaddingProof: []square.Hash{{1}, {2}}}
	fuzzRoundTrip(f, BlockMessage{BlockPrefix: prefix, Body: []byte{1}}, encode, DecodeBlockMessage)
}

func FuzzDecodeRows(f *testing.F) {
	extended := newSeedSquare(f)
	fuzzRoundTrip(f, extended.HalfRow(3).Append(nil), bytes.Clone, func(body []byte) (encoded []byte, err error) {
		rows, _, err := DecodeRows(extended.Geometry(), body)
		for _, row := range rows {
			encoded = row.Append(encoded)
		}
		return encoded, err
	})
}

func FuzzDecodeHash(f *testing.F) { fuzzRoundTrip(f, header.Hash{1}, EncodeHash, DecodeHash) }

func FuzzDecodeRelayCredit(f *testing.F) {
	fuzzRoundTrip(f, true, EncodeRelayCredit, DecodeRelayCredit)
}

func FuzzDecodeHashList(f *testing.F) {
	fuzzRoundTrip(f, []header.Hash{{1}, {2}}, EncodeHashList, DecodeHashList)
}

func FuzzDecodeRowSelection(f *testing.F) {
	type selection struct {
		hash header.Hash
		rows RowSet
	}
	encode := func(s selection) []byte { return EncodeRowSelection(s.hash, &s.rows) }
	fuzzRoundTrip(f, selection{header.Hash{1}, RowSet{0, 5}}, encode, func(payload []byte) (s selection, err error) {
		s.hash, s.rows, err = DecodeRowSelection(payload)
		return s, err
	})
}

func FuzzDecodeHoldings(f *testing.F) {
	fuzzRoundTrip(f, Holdings{HasShards: true, PaddingProof: []square.Hash{{1}}, Rows: RowSet{127: 1}}, Holdings.Encode, DecodeHoldings)
}

func FuzzDecodeHeightRange(f *testing.F) {
	fuzzRoundTrip(f, HeightRange{First: 1, Last: 2}, HeightRange.Encode, DecodeHeightRange)
}

func FuzzDecodeInventory(f *testing.F) {
	summaries := []ledger.Summary{{Height: 9, Hash: header.Hash{1}, Flags: ledger.FlagHeader}}
	fuzzRoundTrip(f, Inventory{Head: 9, PrunedHeight: 2, PreviousHeight: 7, IsCurrent: true, Summaries: summaries}, Inventory.Encode, DecodeInventory)
}
