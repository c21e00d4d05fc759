package reservation

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/internal/transport"
)

var discardLogger = slog.New(slog.DiscardHandler)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestTableKeepsTheGreatestHeightsAndSkipsACorruptSlot(t *testing.T) {
	directory := t.TempDir()
	table := OpenTable(directory, discardLogger)
	var records []Record
	for index := range uint64(slotCount + 2) {
		records = append(records, Record{Height: index + 1})
	}
	requireNoError(t, table.WriteRecords(append(records, Record{Height: 1}, Record{Height: 4, IsDelivered: true}, Record{Height: 4})))
	content, err := os.ReadFile(table.path)
	requireNoError(t, err)
	content[2*slotSize+20] ^= 1 // height 3
	requireNoError(t, os.WriteFile(table.path, content, 0o600))
	loaded := OpenTable(directory, discardLogger).ListRecords(0)
	if len(loaded) != slotCount-1 || loaded[0].Height != 4 || !loaded[0].IsDelivered {
		t.Errorf("%d records begin with %+v, expected %d from delivered height 4", len(loaded), loaded[0], slotCount-1)
	}
}

func TestServerReservesOneHeaderPerHeightAcrossRestarts(t *testing.T) {
	directory, first, second := t.TempDir(), header.Hash{1}, header.Hash{2}
	listHashes := func(height uint64) []header.Hash { return map[uint64][]header.Hash{2: {first}}[height] }
	for _, test := range []struct {
		record   Record
		expected bool
	}{
		{Record{Height: 1, Hash: first}, true},
		{Record{Height: 1, Hash: second}, false},
		{Record{Height: 1, Hash: first, KeyDigest: [16]byte{1}}, true},
		{Record{Height: 1, Hash: second, IsDelivered: true}, true},
		{Record{Height: 2, Hash: second}, false},
		{Record{Height: 2, Hash: first}, true},
	} {
		s := &server{table: OpenTable(directory, discardLogger), logger: discardLogger, listHashes: listHashes}
		handler, payload := requireProducer(s.serveStore), encodeRecords([]Record{test.record})
		if _, err := handler(t.Context(), roster.NodeID{Role: roster.RoleStorage}, payload); err == nil {
			t.Error("a storage node reserved a height")
		}
		reply, err := handler(t.Context(), roster.NodeID{Role: roster.RoleProducer}, payload)
		requireNoError(t, err)
		if isStored := reply[0] == 1; isStored != test.expected {
			t.Errorf("isStored is %t for %+v", isStored, test.record)
		}
	}
}

type fixedReply []byte

func (r fixedReply) Request(context.Context, roster.NodeID, transport.Kind, []byte, int) ([]byte, error) {
	return r, nil
}

func TestCollectorIgnoresForgedRecords(t *testing.T) {
	network, keys := rostertest.NewNetwork(t, 6, roster.MinRelayCount)
	valid := Record{Height: 1, Time: time.UnixMilli(1)}.Sign(network, keys[roster.NodeID{Role: roster.RoleProducer}])
	higher, delivered := valid, valid
	higher.Height, delivered.IsDelivered = 2, true
	collector := NewCollector(fixedReply(encodeRecords([]Record{higher, valid, delivered})), network, 0)
	requireNoError(t, collector.FetchRecords(t.Context(), roster.NodeID{Role: roster.RoleStorage}))
	if records := collector.ListRecords(); len(records) != 1 || records[0] != valid {
		t.Errorf("records are %+v, expected only %+v", records, valid)
	}
}

func FuzzDecodeRecords(f *testing.F) {
	f.Add(encodeRecords([]Record{{Height: 1, IsDelivered: true}}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if records, err := decodeRecords(payload); err == nil && !bytes.Equal(encodeRecords(records), payload) {
			t.Fatalf("%x encodes to %x", payload, encodeRecords(records))
		}
	})
}
