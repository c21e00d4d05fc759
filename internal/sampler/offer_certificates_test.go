package sampler

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/retained"
	"github.com/baltra/dasnet/internal/sampler/store"
)

func TestOfferHasTheCertificateUnlessTheRecordPredatesThat(t *testing.T) {
	s := newSimulation(t, 6)
	b := s.publishBlock(s.newBlock(1))
	requireOffer := func(expected lightproto.Message) {
		t.Helper()
		s.uplink = nil
		s.restartAll()
		if s.requireStatus(b, StatusAvailable); len(s.uplink) != 1 || !reflect.DeepEqual(s.uplink[0], expected) {
			t.Fatalf("uplink = %v, expected %v", s.uplink, expected)
		}
	}
	requireOffer(&lightproto.Offer{Header: b.Header, Certificate: b.Certificate})

	version3, _, _ := bytes.Cut(s.store[store.GetBlockKey(b.hash)], b.Certificate)
	version3[0] = 3
	s.store[store.GetBlockKey(b.hash)] = wire.AppendChecksum(version3)
	requireOffer(&lightproto.Offer{Header: b.Header})
	if exitIndices := s.callForCells(b); len(exitIndices) != retained.MaxCellCount {
		t.Errorf("%d cells of a version 3 record were uploaded, expected %d", len(exitIndices), retained.MaxCellCount)
	}
}
