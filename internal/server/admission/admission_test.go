package admission

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/header/headertest"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
)

func TestFullTableOfCertifiedOffersKeepsTheGreatestHeights(t *testing.T) {
	var table OfferTable
	addOffer := func(height uint64) bool { return table.Add(CertifiedOffer{Header: header.Header{Height: height}}) }
	for index := range uint64(maxCertifiedOfferCount) {
		addOffer(2 + index)
	}
	if addOffer(1) || !addOffer(header.MaxHeight) || addOffer(2) || len(table.offers) != maxCertifiedOfferCount {
		t.Errorf("the table has %d offers, expected the %d highest", len(table.offers), maxCertifiedOfferCount)
	}
}

// The test runs in real time, because a goroutine that waits for a mutex stops a simulated clock.
func TestNewHeaderDoesNotWaitForOldHeights(t *testing.T) {
	network, keys := rostertest.NewNetwork(t, 6, 6)
	records, err := ledger.Open(t.TempDir(), ledger.Options{Retention: time.Hour})
	if err != nil {
		t.Fatal(err)
	}
	defer records.Close()
	signHeader := func(height uint64) header.Header {
		return header.Sign(network, keys[roster.NodeID{Role: roster.RoleProducer}], height, square.Commitment{BlockLength: 1})
	}
	a := New(network, roster.RoleRelay, records, 0, func() uint64 { return 1 })
	defer a.lockHeader(signHeader(1).Hash())() // as while its certificate is verified

	result := make(chan error, 1)
	record := ledger.Record{Header: signHeader(2), Certificate: headertest.Certify(t, network, keys, signHeader(2).Hash())}
	go func() {
		_, _, err := a.Admit(Candidate{Record: record, FromProducer: true})
		result <- err
	}()
	select {
	case err := <-result:
		if err != nil {
			t.Error(err)
		}
	case <-time.After(20 * time.Second):
		t.Error("the admission of the header is blocked")
	}
}

func TestOnlyVersion1HeaderOfAPeerMayExceedTheHeightLimit(t *testing.T) {
	network, keys := rostertest.NewNetwork(t, 6, 6)
	records, err := ledger.Open(t.TempDir(), ledger.Options{Retention: time.Hour})
	if err != nil {
		t.Fatal(err)
	}
	defer records.Close()
	signHeader := func(height uint64, isVersion1 bool) header.Header {
		return header.Sign(network, keys[roster.NodeID{Role: roster.RoleProducer}], height, square.Commitment{BlockLength: 1, IsVersion1: isVersion1})
	}
	a, head := New(network, roster.RoleRelay, records, 0, func() uint64 { return 1 }), signHeader(1, false)
	if _, _, err := a.Admit(Candidate{Record: ledger.Record{Header: head, Certificate: headertest.Certify(t, network, keys, head.Hash())}}); err != nil {
		t.Fatal(err)
	}
	for _, isVersion1 := range []bool{false, true} {
		_, _, err := a.Admit(Candidate{Record: ledger.Record{Header: signHeader(100_000, isVersion1)}, Origin: OriginGossip})
		if (err == nil) != isVersion1 {
			t.Errorf("isVersion1 %t: error %v, expected a refusal only for version 2", isVersion1, err)
		}
	}
}
