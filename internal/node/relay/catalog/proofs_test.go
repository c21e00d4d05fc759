package catalog

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
)

func TestRequestsShareOneCopyOfAProofWithinTheCacheLimit(t *testing.T) {
	records, err := ledger.Open(t.TempDir(), ledger.Options{Retention: time.Hour})
	if err != nil {
		t.Fatal(err)
	}
	defer records.Close()
	var cache proofCache
	for height := range uint64(maxCachedProofSize/square.MaxFraudProofSize + 2) {
		rejected := header.Header{Height: height + 1, Commitment: square.Commitment{BlockLength: 1}}
		if _, _, err := records.Merge(ledger.Record{Header: rejected}, make([]byte, square.MaxFraudProofSize)); err != nil {
			t.Fatal(err)
		}
		first, _ := cache.getParts(records, rejected.Hash())
		second, readSize := cache.getParts(records, rejected.Hash())
		if &first[1].Data[0] != &second[1].Data[0] || readSize > 0 {
			t.Fatalf("the second request read %d bytes or got another copy, expected the first one's parts", readSize)
		}
	}
	if cachedSize := len(cache.proofs) * square.MaxFraudProofSize; cachedSize > maxCachedProofSize {
		t.Errorf("%d bytes are cached, expected at most %d", cachedSize, maxCachedProofSize)
	}
}
