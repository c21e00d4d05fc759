package verdict

import (
	"math/bits"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/retained"
	"github.com/baltra/dasnet/internal/sampler/step"
	"github.com/baltra/dasnet/internal/sampler/store"
	"github.com/baltra/dasnet/internal/square"
)

type emptyReader struct{}

func (emptyReader) Get(string) ([]byte, error) { return nil, nil }
func (emptyReader) List() ([]string, error)    { return nil, nil }

func TestFewFullRecordsGiveUpACellForTheCertificate(t *testing.T) {
	const recordCount, expectedCount = 6400, 100
	environment := &step.Environment{}
	stored := store.New(environment, emptyReader{}, time.Hour)
	table, certificateCount := New(environment, stored, nil, Hooks{}), 0
	for height := range uint64(recordCount) {
		signed := header.Header{Height: height + 1, Commitment: square.Commitment{BlockLength: 8 << 20}}
		b := table.addBlock(signed.Hash(), signed.Height)
		b.Sampling = &Sampling{header: signed, shardRoots: new(square.ShardRoots), certificate: make([]byte, header.MaxJointCertificateSize)}
		b.retentionOrder = table.Secret.DeriveRetentionOrder(b.Hash)
		for _, shardIndex := range b.retentionOrder[:retained.MaxCellCount] {
			b.samples[shardIndex] = make([]byte, b.Geometry().SampleSize())
		}
		table.SaveBlock(b)
		encoded := stored.TakeWrites()[0].Value
		record, err := retained.Decode(signed.NetworkID, encoded)
		if err != nil {
			t.Fatal(err)
		}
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
