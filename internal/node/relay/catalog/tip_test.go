package catalog

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/store/ledger"
)

func TestCachedTipShowsEveryNewFactAtOnce(t *testing.T) {
	records, err := ledger.Open(t.TempDir(), ledger.Options{Retention: time.Hour})
	if err != nil {
		t.Fatal(err)
	}
	defer records.Close()
	c := New(records, func(header.Hash) bool { return false })
	for index, step := range []struct {
		record                  ledger.Record
		proof                   []byte
		ageCount, evidenceCount int
	}{
		{ledger.Record{Header: header.Header{Height: 3}, JointCertificate: []byte{1}}, nil, 1, 0},
		{ledger.Record{Header: header.Header{Height: 1}, JointCertificate: []byte{1}}, nil, 2, 0},
		{ledger.Record{Header: header.Header{Height: 2}}, nil, 2, 0},
		{ledger.Record{Header: header.Header{Height: 2}}, []byte{1}, 2, 1},
	} {
		if _, _, err := records.Merge(step.record, step.proof); err != nil {
			t.Fatal(err)
		}
		if ages, evidence := c.GetCertificateAges().Ages, c.ListRecentEvidence(); len(ages) != step.ageCount || len(evidence) != step.evidenceCount {
			t.Errorf("step %d: %d ages and %d notices, expected %d and %d", index, len(ages), len(evidence), step.ageCount, step.evidenceCount)
		}
	}
}
