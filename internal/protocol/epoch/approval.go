package epoch

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/crypto/bls"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

const approvalDomain = "dasnet/approval/v1"

// signatureSum is a sum of administrators' signatures. It is zero in an unsigned proposal.
type signatureSum struct {
	signers   uint16 // has bit i set if administrator i signed
	signature [bls.SignatureSize]byte
}

// Signature is one administrator's signature of a proposal.
type Signature struct {
	ProposalHash       header.Hash
	AdministratorIndex int
	Value              [bls.SignatureSize]byte
}

// encodeApprovalMessage repeats the network ID and the epoch, so that an Approval proves them without its proposal.
func encodeApprovalMessage(networkID [32]byte, epoch uint32, proposalHash header.Hash) []byte {
	return slices.Concat([]byte(approvalDomain), networkID[:], binary.BigEndian.AppendUint32(nil, epoch), proposalHash[:])
}

func (p *Proposal) encodeApprovalMessage() []byte {
	return encodeApprovalMessage(p.NetworkID, p.Epoch, p.Hash())
}

// SignProposal returns the signature of p by key, which must be an administrator's of the latest epoch.
// The caller has checked p with CheckChange.
func (c *Chain) SignProposal(key *bls.PrivateKey, p *Proposal) (Signature, error) {
	index := c.Latest().Administrators.FindKey(key.DerivePublicKey())
	if index < 0 {
		return Signature{}, fmt.Errorf("the key is not an administrator's of epoch %d", c.Latest().Epoch)
	}
	return Signature{p.Hash(), index, key.Sign(p.encodeApprovalMessage()).Bytes()}, nil
}

// CheckSignature returns an error unless signature is a valid signature of p by an administrator of the latest epoch.
func (c *Chain) CheckSignature(p *Proposal, signature Signature) error {
	switch count := len(c.Latest().Administrators.Keys); {
	case signature.ProposalHash != p.Hash():
		return fmt.Errorf("it signs proposal %s, expected %s", signature.ProposalHash, p.Hash())
	case signature.AdministratorIndex < 0 || signature.AdministratorIndex >= count:
		return fmt.Errorf("administrator index %d out of range [0, %d)", signature.AdministratorIndex, count)
	}
	return signatureSum{1 << signature.AdministratorIndex, signature.Value}.verifySignature(c.Latest(), p.encodeApprovalMessage())
}

// Approve returns p with the sum of signatures, which must reach the threshold. It ignores duplicates.
func (c *Chain) Approve(p *Proposal, signatures []Signature) (*Proposal, error) {
	approved := *p
	approved.approval = signatureSum{}
	var points []bls.Signature
	for _, signature := range signatures {
		if err := c.CheckSignature(p, signature); err != nil {
			return nil, fmt.Errorf("signature of administrator-%d: %w", signature.AdministratorIndex, err)
		}
		if bit := uint16(1) << signature.AdministratorIndex; approved.approval.signers&bit == 0 {
			point, _ := bls.DecodeSignature(signature.Value) // CheckSignature has decoded it.
			approved.approval.signers, points = approved.approval.signers|bit, append(points, point)
		}
	}
	approved.approval.signature = bls.AggregateSignatures(points).Bytes()
	if err := c.CheckApproval(&approved); err != nil {
		return nil, err
	}
	return &approved, nil
}

// CheckApproval returns an error unless p follows the latest epoch and enough of that epoch's
// administrators signed it. It costs one pairing check.
func (c *Chain) CheckApproval(p *Proposal) error { return p.checkApproval(c.Latest()) }

func (p *Proposal) checkApproval(previous *roster.Network) error {
	if err := p.checkPosition(previous); err != nil {
		return err
	}
	return p.approval.verifyThreshold(previous, p.encodeApprovalMessage())
}

// verifyThreshold returns an error unless enough administrators of previous have signed message.
func (s signatureSum) verifyThreshold(previous *roster.Network, message []byte) error {
	administrators, signerCount := previous.Administrators, bits.OnesCount16(s.signers)
	switch {
	case len(administrators.Keys) == 0:
		return ErrNoAdministrators
	case bits.Len16(s.signers) > len(administrators.Keys):
		return fmt.Errorf("administrator index %d out of range [0, %d)", bits.Len16(s.signers)-1, len(administrators.Keys))
	case signerCount < administrators.Threshold:
		return fmt.Errorf("%d of the %d administrators signed the proposal, expected at least %d",
			signerCount, len(administrators.Keys), administrators.Threshold)
	}
	return s.verifySignature(previous, message)
}

func (s signatureSum) verifySignature(previous *roster.Network, message []byte) error {
	signers := binary.LittleEndian.AppendUint16(nil, s.signers)
	isValid := previous.CheckSignature(message, slices.Concat(signers, s.signature[:]), func() bool {
		signature, err := bls.DecodeSignature(s.signature)
		return err == nil && previous.Administrators.KeySet().SumKeys(wire.Bitmap(signers)).Verify(message, signature)
	})
	if !isValid {
		return fmt.Errorf("the signature is invalid under the administrators' keys of epoch %d", previous.Epoch)
	}
	return nil
}
