// Package epoch defines the signed links that lead from one roster to the next, and the
// verified chain of them. See docs/formats/epochs.md.
package epoch

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

const (
	// ProposalLifetime is the time after its creation in which storage nodes accept a proposal.
	// It keeps a proposal that the administrators abandoned from being published much later.
	ProposalLifetime = 14 * 24 * time.Hour

	// DefaultLeadHeights exceeds the heights of a circuit and its renewal, so light nodes move to the next epoch gradually.
	DefaultLeadHeights = 96
	// MaxLeadHeights bounds Change.LeadHeights.
	MaxLeadHeights = 1024

	formatVersion  = 1
	proposalDomain = "dasnet/proposal/v1"
	approvedDomain = "dasnet/approved-proposal/v1"
	// maxBodySize leaves room for the other fields of a link.
	maxBodySize = MaxLinkSize - 1<<10
)

// Change is the content of a Proposal.
type Change struct {
	// Network is the next epoch, as roster.Network.NewSuccessor returns it.
	Network *roster.Network
	// Lost holds the identity keys of earlier members that will serve nothing more and may never return.
	Lost []ed25519.PublicKey
	// CreatedAt has a resolution of one second.
	CreatedAt time.Time
	// LeadHeights is the least distance from the highest height that the storage nodes have voted for to
	// the link's FirstHeight, at most MaxLeadHeights. Chain.Propose replaces 0 by DefaultLeadHeights.
	LeadHeights int
}

// Proposal is a Change with the administrators' signatures, but without a first height. It is immutable.
// A decoded one is not authenticated until Chain.CheckApproval succeeds.
type Proposal struct {
	NetworkID [32]byte
	// Epoch is the epoch that the proposal would start.
	Epoch uint32
	// PreviousLinkHash is the LinkHash of the epoch before.
	PreviousLinkHash [32]byte
	// RosterHash and AdministratorsHash repeat the next epoch's BLS keys for a verifier that does not parse the body.
	RosterHash, AdministratorsHash [32]byte
	CreatedAt                      time.Time
	LeadHeights                    int
	Lost                           []ed25519.PublicKey

	approval signatureSum
	// previousRosterHash binds a root epoch's keys, which no link hash does.
	previousRosterHash [32]byte
	// body encodes previousRosterHash, CreatedAt, LeadHeights and Lost, and ends with encodedNetwork.
	body, encodedNetwork []byte
	bodyHash             [32]byte
}

func newProposal(previous *roster.Network, change Change) (*Proposal, error) {
	previousRosterHash := previous.ComputeRosterHash()
	body := binary.BigEndian.AppendUint64(previousRosterHash[:], uint64(change.CreatedAt.Unix()))
	body = binary.BigEndian.AppendUint16(body, uint16(change.LeadHeights))
	body = wire.AppendList(body, change.Lost, func(key ed25519.PublicKey, dst []byte) []byte { return append(dst, key...) })
	proposal := &Proposal{
		NetworkID: previous.ID, Epoch: change.Network.Epoch, PreviousLinkHash: previous.LinkHash,
		RosterHash: change.Network.ComputeRosterHash(), AdministratorsHash: change.Network.Administrators.ComputeHash(),
	}
	return proposal, proposal.setBody(previous.AppendSuccessor(body, change.Network))
}

// setBody takes ownership of body, and decodes the part of it that does not depend on the previous epoch.
func (p *Proposal) setBody(body []byte) error {
	if len(body) > maxBodySize {
		return fmt.Errorf("body has %d bytes, the limit is %d", len(body), maxBodySize)
	}
	reader := wire.NewReader(body)
	p.body, p.bodyHash = body, sha256.Sum256(body)
	p.previousRosterHash = reader.ReadHash()
	p.CreatedAt = time.Unix(int64(min(reader.ReadUint64(), math.MaxInt64>>1)), 0).UTC()
	p.LeadHeights = int(reader.ReadUint16())
	reader.Fail(checkLeadHeights(p.LeadHeights))
	p.Lost = wire.ReadList(reader, ed25519.PublicKeySize, func(reader *wire.Reader) ed25519.PublicKey {
		return reader.ReadBytes(ed25519.PublicKeySize)
	})
	p.encodedNetwork = reader.ReadRemaining()
	return reader.Finish()
}

func checkLeadHeights(leadHeights int) error {
	if leadHeights < 1 || leadHeights > MaxLeadHeights {
		return fmt.Errorf("lead of %d heights out of range [1, %d]", leadHeights, MaxLeadHeights)
	}
	return nil
}

// Hash covers everything except the signatures.
func (p *Proposal) Hash() header.Hash {
	return sha256.Sum256(p.appendHashedFields([]byte(proposalDomain)))
}

// ApprovedHash also covers the administrators' signature. Storage nodes agree on it, so that an epoch has one Approval.
func (p *Proposal) ApprovedHash() header.Hash {
	return sha256.Sum256(slices.Concat([]byte(approvedDomain), p.encodePrefix()))
}

// CheckAge returns an error if p is older than ProposalLifetime at now.
func (p *Proposal) CheckAge(now time.Time) error {
	if expiresAt := p.CreatedAt.Add(ProposalLifetime); now.After(expiresAt) {
		return fmt.Errorf("the proposal expired at %s; create and sign a new one", expiresAt.Format(time.RFC3339))
	}
	return nil
}

func (p *Proposal) appendHashedFields(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint32(append(append(dst, formatVersion), p.NetworkID[:]...), p.Epoch)
	return slices.Concat(dst, p.PreviousLinkHash[:], p.RosterHash[:], p.AdministratorsHash[:], p.bodyHash[:])
}

// encodePrefix returns the part of the encoding that precedes the body.
func (p *Proposal) encodePrefix() []byte {
	prefix := binary.BigEndian.AppendUint16(p.appendHashedFields(nil), p.approval.signers)
	return append(prefix, p.approval.signature[:]...)
}

// Encode returns at most MaxLinkSize bytes.
func (p *Proposal) Encode() []byte { return append(p.encodePrefix(), p.body...) }

// DecodeProposal is the inverse of Proposal.Encode. The result does not alias data.
func DecodeProposal(data []byte) (*Proposal, error) {
	reader := wire.NewReader(data)
	proposal := readProposalPrefix(reader)
	if err := proposal.readBody(reader); err != nil {
		return nil, fmt.Errorf("decode proposal: %w", err)
	}
	return proposal, nil
}

func readProposalPrefix(reader *wire.Reader) *Proposal {
	reader.ExpectVersion(formatVersion)
	proposal := &Proposal{
		NetworkID: reader.ReadHash(), Epoch: reader.ReadUint32(), PreviousLinkHash: reader.ReadHash(),
		RosterHash: reader.ReadHash(), AdministratorsHash: reader.ReadHash(), bodyHash: reader.ReadHash(),
	}
	proposal.approval.signers = reader.ReadUint16()
	reader.ReadInto(proposal.approval.signature[:])
	return proposal
}

// readBody consumes the rest of reader, which must have p.bodyHash.
func (p *Proposal) readBody(reader *wire.Reader) error {
	body, expectedHash := reader.ReadRemaining(), p.bodyHash
	if err := reader.Finish(); err != nil {
		return err
	}
	if err := p.setBody(slices.Clone(body)); err != nil {
		return err
	}
	if p.bodyHash != expectedHash {
		return errors.New("the body does not have the stated hash")
	}
	return nil
}

// checkPosition returns an error unless p would follow previous.
func (p *Proposal) checkPosition(previous *roster.Network) error {
	switch {
	case p.NetworkID != previous.ID:
		return fmt.Errorf("the proposal has network ID %x, expected %x", p.NetworkID, previous.ID)
	case uint64(p.Epoch) > uint64(previous.Epoch)+1:
		return fmt.Errorf("%w: the proposal starts epoch %d, and the latest known epoch is %d", ErrMissingLink, p.Epoch, previous.Epoch)
	case p.Epoch <= previous.Epoch:
		return fmt.Errorf("the proposal starts epoch %d, and the network already has epoch %d", p.Epoch, previous.Epoch)
	case p.PreviousLinkHash != previous.LinkHash:
		return fmt.Errorf("the proposal follows link %x, and epoch %d has link %x", p.PreviousLinkHash, previous.Epoch, previous.LinkHash)
	}
	return nil
}

// checkHashes returns an error unless previous and next, the network in the body of p, have the hashes that p states.
func (p *Proposal) checkHashes(previous, next *roster.Network) error {
	switch {
	case previous.ComputeRosterHash() != p.previousRosterHash:
		return fmt.Errorf("%w: the proposal follows other keys than the local file has in epoch %d", roster.ErrMismatch, previous.Epoch)
	case next.ComputeRosterHash() != p.RosterHash || next.Administrators.ComputeHash() != p.AdministratorsHash:
		return fmt.Errorf("the keys of epoch %d do not have the stated roster hash and administrators hash", p.Epoch)
	}
	return nil
}
