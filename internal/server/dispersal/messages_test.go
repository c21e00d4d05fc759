package dispersal

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/internal/store/ledger"
)

// newOfflineCluster returns a cluster that only signs and certifies.
func newOfflineCluster(t testing.TB, storageCount int) *cluster {
	network, keys := rostertest.NewNetwork(t, storageCount, 6)
	return &cluster{t: t, network: network, keys: keys}
}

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
	f.Add([]byte{protocolVersion})
	f.Fuzz(func(t *testing.T, payload []byte) {
		if value, err := decode(payload); err == nil {
			requireRoundTrip(t, value)
		}
	})
}

func newSeedRecord(f *testing.F) ledger.Record {
	c := newOfflineCluster(f, 6)
	block := c.newBlock(1, 1)
	record := c.certifyHeader(block.header)
	record.ShardRoots = new(block.extended.RootList().ShardRoots())
	return record
}

func FuzzDecodeRecord(f *testing.F) { fuzzRoundTrip(f, newSeedRecord(f), EncodeRecord, DecodeRecord) }

func FuzzDecodeRecordList(f *testing.F) {
	encode := func(records []ledger.Record) []byte { return wire.AppendList(nil, records, ledger.Record.Append) }
	fuzzRoundTrip(f, []ledger.Record{newSeedRecord(f)}, encode, decodeRecordList)
}

func FuzzDecodeBlockMessage(f *testing.F) {
	encode := func(message BlockMessage) []byte {
		return append(encodeBlockPrefix(message.Header, message.Flags), message.Body...)
	}
	fuzzRoundTrip(f, BlockMessage{Header: newSeedRecord(f).Header, Flags: RowsRepair, Body: []byte{1}}, encode, DecodeBlockMessage)
}

func FuzzDecodeRows(f *testing.F) {
	extended := newOfflineCluster(f, 6).newBlock(1, 1).extended
	fuzzRoundTrip(f, extended.HalfRow(3).Append(nil), bytes.Clone, func(body []byte) (encoded []byte, err error) {
		rows, _, err := decodeRows(extended.Geometry(), body)
		for _, row := range rows {
			encoded = row.Append(encoded)
		}
		return encoded, err
	})
}

func FuzzDecodeHash(f *testing.F) { fuzzRoundTrip(f, header.Hash{1}, EncodeHash, DecodeHash) }

func FuzzDecodeHashList(f *testing.F) {
	fuzzRoundTrip(f, []header.Hash{{1}, {2}}, encodeHashList, decodeHashList)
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
	fuzzRoundTrip(f, Holdings{HasShards: true, Rows: RowSet{127: 1}}, Holdings.Encode, decodeHoldings)
}

func FuzzDecodeHeightRange(f *testing.F) {
	fuzzRoundTrip(f, HeightRange{First: 1, Last: 2}, HeightRange.Encode, decodeHeightRange)
}

func FuzzDecodeInventory(f *testing.F) {
	summaries := []ledger.Summary{{Height: 9, Hash: header.Hash{1}, Flags: ledger.FlagHeader}}
	fuzzRoundTrip(f, Inventory{Head: 9, PrunedHeight: 2, PreviousHeight: 7, IsCurrent: true, Summaries: summaries}, Inventory.Encode, decodeInventory)
}
