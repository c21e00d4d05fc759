package sampler

import (
	"bytes"
	"math/bits"
	"reflect"
	"testing"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/retained"
	"github.com/baltra/dasnet/internal/square"
)

func TestOfferHasTheCertificateUnlessTheRecordPredatesThat(t *testing.T) {
	s := newSimulation(t, 6)
	b := s.publishBlock(s.newBlock(1))
	requireOffer := func(expected lightproto.Message) {
		t.Helper()
		s.uplink = nil
		s.restartNode()
		if s.requireStatus(b, StatusAvailable); len(s.uplink) != 1 || !reflect.DeepEqual(s.uplink[0], expected) {
			t.Fatalf("uplink = %v, expected %v", s.uplink, expected)
		}
	}
	requireOffer(&lightproto.Offer{Header: b.Header, Certificate: b.Certificate})

	version3, _, _ := bytes.Cut(s.store[getBlockKey(b.hash)], b.Certificate)
	version3[0] = 3
	s.store[getBlockKey(b.hash)] = wire.AppendChecksum(version3)
	requireOffer(&lightproto.Offer{Header: b.Header})
	if exitIndices := s.callForCells(b); len(exitIndices) != retained.MaxCellCount {
		t.Errorf("%d cells of a version 3 record were uploaded, expected %d", len(exitIndices), retained.MaxCellCount)
	}
}

func TestFewFullRecordsGiveUpACellForTheCertificate(t *testing.T) {
	const recordCount, expectedCount = 6400, 100
	s := newSimulation(t, 6)
	certificateCount := 0
	for height := range uint64(recordCount) {
		signed := header.Header{NetworkID: s.Network.ID, Height: height + 1, Commitment: square.Commitment{BlockLength: 8 << 20}}
		b := s.addBlock(signed.Hash(), signed.Height)
		b.sampling = &sampling{header: signed, shardRoots: new(square.ShardRoots), certificate: make([]byte, header.MaxJointCertificateSize)}
		b.retentionOrder = s.Secret.deriveRetentionOrder(b.hash)
		for _, shardIndex := range b.retentionOrder[:retained.MaxCellCount] {
			b.samples[shardIndex] = make([]byte, signed.Commitment.Geometry().SampleSize())
		}
		s.storeBlock(b)
		encoded := s.takeOutput().Writes[0].Value
		record, err := retained.Decode(s.Network.ID, encoded)
		s.requireNoError(err)
		cellCount, expectedCellCount := bits.OnesCount32(record.ShardMask()), retained.MaxCellCount
		if len(record.Certificate) > 0 {
			certificateCount++
			expectedCellCount--
		}
		if len(encoded) > retained.MaxSize || cellCount != expectedCellCount {
			t.Fatalf("%d bytes and %d cells, expected at most %d and %d", len(encoded), cellCount, retained.MaxSize, expectedCellCount)
		}
	}
	if certificateCount < expectedCount/2 || certificateCount > 3*expectedCount/2 {
		t.Errorf("%d of %d records have the certificate, expected about %d", certificateCount, recordCount, expectedCount)
	}
}
