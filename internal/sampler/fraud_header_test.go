package sampler

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

// Anyone can encode a block incorrectly and prove that, so only the producer's signature makes a proof count.
func TestFraudProofUnderAForgedHeaderRejectsNothing(t *testing.T) {
	s := newSimulation(t, 6)
	misencoded, fraud := s.newFraud(1)
	_, otherKeys := newTestNetwork(t, 6)
	forged := header.Sign(s.Network, otherKeys[roster.NodeID{Role: roster.RoleProducer}], 1, fraud.Header.Commitment)
	s.deliverFraud(s.getEntryIndex(), &lightproto.Fraud{Header: forged, Proof: fraud.Proof})
	s.advanceClock(10 * time.Second)
	if verdict := s.GetVerdict(1); verdict.Status != StatusUnknown || len(s.verdicts) != 0 {
		t.Fatalf("verdict %+v after %d reports, expected unknown and no report", verdict, len(s.verdicts))
	}
	s.publishFraud(fraud)
	s.requireStatus(misencoded, StatusRejected)
}
