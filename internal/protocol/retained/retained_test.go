package retained

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/square"
)

var networkID = [32]byte{0xda}

func getCellIndex(shardIndex int) int { return shardIndex }

func newSquare(t testing.TB, blockLength int) *square.Square {
	data := make([]byte, blockLength)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	cells, err := square.Extend(data)
	if err != nil {
		t.Fatal(err)
	}
	return cells
}

func encodeRecord(cells *square.Square, shardMask uint32) []byte {
	record := Record{Header: header.Header{NetworkID: networkID, Height: 3, Commitment: cells.Commitment()}, Status: 1, FirstSeen: time.Unix(5, 0)}
	for shardIndex := range record.Samples {
		if shardMask>>shardIndex&1 == 1 {
			record.Samples[shardIndex] = cells.AppendSample(nil, shardIndex, getCellIndex(shardIndex))
		}
	}
	return record.Encode(new(cells.RootList().ShardRoots()))
}

func TestRecordProvesItsCellsAndFitsAsPredicted(t *testing.T) {
	cells := newSquare(t, 8<<20)
	for shardMask, expectedToFit := range map[uint32]bool{0: true, 1 << 31: true, 0xef00: true, 0x10204081: true, 0x11111110: false, 0xff: false} {
		encoded := encodeRecord(cells, shardMask)
		if fits := Fits(cells.Geometry(), shardMask, 0); fits != expectedToFit || fits != (len(encoded) <= MaxSize) {
			t.Errorf("mask %#x: Fits = %t for %d bytes", shardMask, fits, len(encoded))
		}
		record, err := Decode(networkID, encoded)
		if err != nil || record.Header.NetworkID != networkID || record.Status != 1 || record.FirstSeen.Unix() != 5 {
			t.Fatalf("mask %#x: Decode = %+v, %v", shardMask, record, err)
		}
		proven, err := record.ProveCells(getCellIndex)
		if err != nil || len(proven) != bits.OnesCount32(shardMask) {
			t.Fatalf("mask %#x: %d cells, %v", shardMask, len(proven), err)
		}
		for shardIndex, cell := range proven {
			if err := cell.Verify(cells.Commitment()); err != nil {
				t.Errorf("mask %#x, shard %d: %v", shardMask, shardIndex, err)
			}
		}
	}
}

func FuzzDecode(f *testing.F) {
	valid := encodeRecord(newSquare(f, 1024), 0x8003)
	valid = valid[:len(valid)-wire.ChecksumSize]
	f.Add(valid)
	f.Add(append(valid[:len(valid)-1:len(valid)-1], ^valid[len(valid)-1]))
	f.Fuzz(func(t *testing.T, data []byte) {
		record, err := Decode(networkID, wire.AppendChecksum(slices.Clip(data)))
		if err != nil {
			return
		}
		proven, _ := record.ProveCells(getCellIndex)
		for shardIndex, cell := range proven {
			if err := cell.Verify(record.Header.Commitment); err != nil {
				t.Errorf("shard %d: %v", shardIndex, err)
			}
		}
	})
}

func TestRecordHoldsSevenCellsAndTheCertificateOfEveryBlockLength(t *testing.T) {
	const shardMask, certificateSize = 0xef00, 1 + header.VoteSize + (200+192)/8
	for blockLength := 1 << 20; blockLength <= square.MaxBlockLength; blockLength += 1 << 20 {
		if geometry := (square.Commitment{BlockLength: blockLength}).Geometry(); !Fits(geometry, shardMask, certificateSize) {
			t.Errorf("seven cells of geometry %+v do not fit beside a certificate of %d bytes", geometry, certificateSize)
		}
	}
}
