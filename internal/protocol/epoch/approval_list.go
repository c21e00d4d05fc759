package epoch

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/crypto/bls"
	"github.com/baltra/dasnet/internal/protocol/header"
)

const (
	// MaxApprovalCount bounds the result of Chain.ListApprovals, and thus what changes of the administrators add to a commitment.
	MaxApprovalCount = 8
	// ApprovalSize is the length in bytes of an encoded Approval.
	ApprovalSize = 4 + len(header.Hash{}) + 2 + bls.CompressedSignatureSize
)

// Approval proves to a holder of the administrators' keys that they have signed a proposal for an epoch.
type Approval struct {
	epoch        uint32
	proposalHash header.Hash
	signers      uint16
	signature    [bls.CompressedSignatureSize]byte
}

// ListApprovals returns the approvals that a commitment of a known epoch carries, in ascending order: those of the
// links before it that change the administrators, and that of its own link. The root epoch has none.
//
// Invariant: IsSuccessorApproved accepts the result for each prefix of c that ends below epoch,
// unless MaxApprovalCount has displaced the administrators of that prefix.
func (c *Chain) ListApprovals(epoch uint32) []Approval { return c.approvals[epoch-c.Root().Epoch] }

// deriveApprovals returns the result of ListApprovals for the epoch of link, which is verified and follows c.
func (c *Chain) deriveApprovals(link *Link) []Approval {
	earlier := c.ListApprovals(c.Latest().Epoch)
	if index := len(c.links) - 1; index >= 0 && c.links[index].Proposal.AdministratorsHash == c.networks[index].Administrators.ComputeHash() {
		earlier = earlier[:len(earlier)-1] // The same administrators have signed link.
	}
	proposal := link.Proposal
	signature, _ := bls.DecodeSignature(proposal.approval.signature) // Its verification has decoded it.
	own := Approval{proposal.Epoch, proposal.Hash(), proposal.approval.signers, signature.Compress()}
	return slices.Concat(earlier[max(0, len(earlier)+1-MaxApprovalCount):], []Approval{own})
}

// IsSuccessorApproved reports whether the administrators of the latest epoch have signed the first
// of approvals that names a later epoch. It costs at most one pairing check.
func (c *Chain) IsSuccessorApproved(approvals []Approval) bool {
	latest := c.Latest()
	index := slices.IndexFunc(approvals, func(a Approval) bool { return a.epoch > latest.Epoch })
	if index < 0 {
		return false
	}
	approval := approvals[index]
	signature, err := bls.DecompressSignature(approval.signature)
	message := encodeApprovalMessage(latest.ID, approval.epoch, approval.proposalHash)
	return err == nil && signatureSum{approval.signers, signature.Bytes()}.verifyThreshold(latest, message) == nil
}

// AppendApprovals appends the count of approvals in one byte, and each of them.
func AppendApprovals(dst []byte, approvals []Approval) []byte {
	dst = append(dst, byte(len(approvals)))
	for _, approval := range approvals {
		dst = append(binary.BigEndian.AppendUint32(dst, approval.epoch), approval.proposalHash[:]...)
		dst = append(binary.BigEndian.AppendUint16(dst, approval.signers), approval.signature[:]...)
	}
	return dst
}

// ReadApprovals is the inverse of AppendApprovals for 1 to MaxApprovalCount approvals. It records failure in reader.
func ReadApprovals(reader *wire.Reader) []Approval {
	count := int(reader.ReadUint8())
	if count < 1 || count > MaxApprovalCount {
		reader.Fail(fmt.Errorf("approval count %d out of range [1, %d]", count, MaxApprovalCount))
		return nil
	}
	approvals := make([]Approval, count)
	for index := range approvals {
		approvals[index] = Approval{epoch: reader.ReadUint32(), proposalHash: reader.ReadHash(), signers: reader.ReadUint16()}
		reader.ReadInto(approvals[index].signature[:])
	}
	return approvals
}
