package sampler

import (
	"testing"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/header/headertest"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
)

func (s *simulation) newRejection(b *testBlock) *lightproto.Rejection {
	return &lightproto.Rejection{Header: b.Header, Certificate: headertest.Reject(s.t, s.Network, s.keys, b.hash)}
}

func TestVerdictKeepsItsEvidenceAcrossARestart(t *testing.T) {
	s := newSimulation(t, 6)
	_, fraud := s.newFraud(1)
	s.publishFraud(fraud)
	s.deliverMessage(s.connections.List()[1].RelayIndex, s.newRejection(s.newUncertifiedBlock(2)))
	s.publishBlock(s.newBlock(3))
	for range 2 {
		for index, expected := range []Evidence{EvidenceFraudProof, EvidenceCertificate, ""} {
			verdict := s.GetVerdict(uint64(index + 1))
			if verdict.Evidence != expected || (verdict.Status == StatusRejected) != (expected != "") {
				t.Errorf("verdict %+v, expected evidence %q", verdict, expected)
			}
		}
		s.restartNode()
	}
}

func TestRejectionCertificateNeverOverturnsAvailable(t *testing.T) {
	s := newSimulation(t, 6)
	available := s.publishBlock(s.newBlock(1))
	for range 2 {
		s.deliverMessage(s.connections.List()[0].RelayIndex, s.newRejection(available))
		s.settleEvents()
		s.requireStatus(available, StatusAvailable)
		s.restartNode()
	}
}

func TestNeitherCertificateCountsAsTheOther(t *testing.T) {
	s := newSimulation(t, 9)
	valid, forgerIndex := s.newBlock(1), s.connections.List()[1].RelayIndex
	s.deliverMessage(forgerIndex, &lightproto.Rejection{Header: valid.Header, Certificate: header.RejectionCertificate(valid.Certificate)})
	if !s.connections.IsForger(forgerIndex) {
		t.Error("the sender of a joint certificate as a rejection is not marked as a forger")
	}
	s.requireStatus(s.publishBlock(valid), StatusAvailable)

	relabelled := s.newUncertifiedBlock(2)
	relabelled.Certificate = header.Certificate(s.newRejection(relabelled).Certificate)
	s.requireStatus(s.publishBlock(relabelled), StatusUnknown)
}

func TestProofIsRequestedOnlyIfTheCertificateCannotRejectTheBlock(t *testing.T) {
	for _, isCertified := range []bool{false, true} {
		s := newSimulation(t, 6)
		misencoded, fraud := s.newFraud(1)
		expected := EvidenceCertificate
		if isCertified {
			misencoded.Certificate, expected = headertest.CertifyJoint(t, s.Network, s.keys, misencoded.hash), EvidenceFraudProof
			s.deliverMessage(s.getEntryIndex(), &misencoded.Announcement)
		}
		rejection, initialWriteCount := s.newRejection(misencoded), s.writeCount
		s.frauds, rejection.ProofSize = []*lightproto.Fraud{fraud}, len(fraud.Proof)
		s.deliverMessage(s.getEntryIndex(), rejection)
		s.settleEvents()
		if verdict := s.GetVerdict(1); verdict.Evidence != expected || (s.writeCount > initialWriteCount) != isCertified {
			t.Errorf("verdict %+v after %d writes, expected evidence %q", verdict, s.writeCount-initialWriteCount, expected)
		}
	}
}
