package epoch_test

import (
	"slices"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/epoch/epochtest"
)

func TestVerifiedSummaryVouchesOnlyForItsOwnSignatures(t *testing.T) {
	fixture := epochtest.New(t, 6, 6)
	chain := fixture.Chain
	link := fixture.Advance(t, epochtest.Edit{}, 10)
	if _, err := chain.ExtendAnnounced(link, link.Summary()); err != nil {
		t.Fatal(err)
	}
	otherHeight, otherCertificate := *link, *link
	otherHeight.FirstHeight++
	otherCertificate.Certificate = slices.Clone(link.Certificate)
	otherCertificate.Certificate[5]++
	if _, err := chain.ExtendAnnounced(&otherHeight, link.Summary()); err == nil {
		t.Error("a link with another first height is accepted")
	}
	if _, err := chain.ExtendAnnounced(&otherCertificate, link.Summary()); err == nil {
		t.Error("a link with an invalid certificate is accepted")
	}
}
