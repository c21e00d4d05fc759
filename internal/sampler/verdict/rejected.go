package verdict

import (
	"fmt"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/square"
)

// NeedsEvidence reports whether the node answers for a header and has not rejected it. exceedsLimits
// is set for a new header that is far above the head, or at a height with many others.
func (t *Table) NeedsEvidence(height uint64, hash header.Hash) (isNeeded, exceedsLimits bool) {
	if b := t.blocks[hash]; b != nil {
		return !b.IsRejected(), false
	}
	// A pending skip does not count, because a node without an entry must still learn of frauds.
	isNeeded = !t.hooks.GetScope().IsOnDemand() && height >= t.hooks.GetScope().FirstHeight() || t.hooks.GetScope().IsRequested(height, hash)
	// The servers' limit follows the storage certificates, and so may be ahead.
	return isNeeded && t.IsValidHeight(height), height > t.getHeightLimit()+header.HeightWindow || len(t.blocksByHeight[height]) >= 2*MaxHeadersPerHeight
}

// RejectByProof rejects a header, or fails if the proof is invalid.
func (t *Table) RejectByProof(fraud lightproto.Fraud) error {
	if err := fraud.Header.Verify(t.Network); err != nil {
		return err
	}
	if err := square.VerifyFraudProof(fraud.Header.Commitment, fraud.Proof); err != nil {
		return fmt.Errorf("fraud proof at height %d: %w", fraud.Header.Height, err)
	}
	t.rejectHeader(fraud.Header, false)
	return nil
}

// RejectByCertificate rejects a header, or fails if the certificate is invalid. It does
// neither if the same quorums have also certified the block: only a proof then rejects it.
func (t *Table) RejectByCertificate(rejection *lightproto.Rejection) (isRejected bool, err error) {
	hash := rejection.Header.Hash()
	if b := t.blocks[hash]; b != nil && b.IsDecidedOrSampling() {
		return false, nil
	}
	if err := rejection.Header.Verify(t.Network); err != nil {
		return false, err
	}
	if err := rejection.Certificate.Verify(t.Network, hash); err != nil {
		return false, fmt.Errorf("rejection at height %d: %w", rejection.Header.Height, err)
	}
	t.rejectHeader(rejection.Header, true)
	return true, nil
}

// rejectHeader is the only source of StatusRejected.
func (t *Table) rejectHeader(rejected header.Header, isCertified bool) {
	if !t.IsValidHeight(rejected.Height) {
		return
	}
	b := t.blocks[rejected.Hash()]
	if b == nil {
		b = t.addBlock(rejected.Hash(), rejected.Height)
	}
	if b.Sampling == nil {
		b.Sampling = &Sampling{header: rejected}
	}
	b.isRejectionCertified = isCertified
	t.finishBlock(b, StatusRejected)
}
