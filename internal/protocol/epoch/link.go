package epoch

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

const (
	// MaxSummarySize bounds the length in bytes of Link.Summary.
	MaxSummarySize = 1 + 4 + 5*32 + 2 + header.VoteSize + 8 + 2 + header.MaxJointCertificateSize
	// MaxLinkSize bounds the length in bytes of an encoded Link or Proposal.
	MaxLinkSize = 1 << 20

	linkDomain     = "dasnet/link/v1"
	linkVoteDomain = "dasnet/link-vote/v1"
)

// Link is an approved Proposal for which the outgoing storage nodes have certified a first height.
// It is immutable. A decoded one is not authenticated until Chain.Extend succeeds.
type Link struct {
	Proposal *Proposal
	// FirstHeight is the lowest height of the new epoch. The previous epoch ends directly below it.
	FirstHeight uint64
	// Certificate is a storage certificate of the previous epoch.
	Certificate header.Certificate
}

// Epoch returns the epoch that l starts.
func (l *Link) Epoch() uint32 { return l.Proposal.Epoch }

// Hash returns the LinkHash of the epoch's headers. It covers everything except the certificate.
func (l *Link) Hash() header.Hash {
	approvedHash := l.Proposal.ApprovedHash()
	return sha256.Sum256(binary.BigEndian.AppendUint64(slices.Concat([]byte(linkDomain), approvedHash[:]), l.FirstHeight))
}

func (l *Link) encodeVoteMessage() []byte {
	hash := l.Hash()
	return slices.Concat([]byte(linkVoteDomain), hash[:])
}

// Summary returns the encoding without the proposal's body. The signatures can be verified from it.
func (l *Link) Summary() []byte {
	prefix := binary.BigEndian.AppendUint64(l.Proposal.encodePrefix(), l.FirstHeight)
	return append(binary.BigEndian.AppendUint16(prefix, uint16(len(l.Certificate))), l.Certificate...)
}

// Encode returns at most MaxLinkSize bytes.
func (l *Link) Encode() []byte { return append(l.Summary(), l.Proposal.body...) }

// DecodeLink is the inverse of Link.Encode. The result does not alias data.
func DecodeLink(data []byte) (*Link, error) {
	reader := wire.NewReader(data)
	link := readSummary(reader)
	if err := link.Proposal.readBody(reader); err != nil {
		return nil, fmt.Errorf("decode link: %w", err)
	}
	return link, nil
}

// readSummary returns a link whose proposal has no body. It records failure in reader.
func readSummary(reader *wire.Reader) *Link {
	link := &Link{Proposal: readProposalPrefix(reader), FirstHeight: reader.ReadUint64()}
	link.Certificate = slices.Clone(reader.ReadBytes(int(reader.ReadUint16())))
	if len(link.Certificate) > header.MaxJointCertificateSize {
		reader.Fail(fmt.Errorf("certificate has %d bytes, the limit is %d", len(link.Certificate), header.MaxJointCertificateSize))
	}
	return link
}

// VerifySummary returns the FirstHeight of the link whose Summary is data, if that link follows outgoing.
func VerifySummary(outgoing *roster.Network, data []byte) (firstHeight uint64, err error) {
	reader := wire.NewReader(data)
	link := readSummary(reader)
	if err := reader.Finish(); err != nil {
		return 0, fmt.Errorf("decode link summary: %w", err)
	}
	if err := link.verifySignatures(outgoing); err != nil {
		return 0, err
	}
	return link.FirstHeight, nil
}

// verifySignatures checks, with two pairing checks and without the body, that l follows previous.
func (l *Link) verifySignatures(previous *roster.Network) error {
	if err := l.Proposal.checkApproval(previous); err != nil {
		if l.Proposal.checkPosition(previous) == nil && l.Certificate.VerifyStatement(previous, l.encodeVoteMessage()) == nil {
			return fmt.Errorf("%w, but %w", ErrUnapprovedLink, err)
		}
		return err
	}
	if l.FirstHeight <= previous.FirstHeight || l.FirstHeight > header.MaxHeight {
		return fmt.Errorf("first height %d out of range [%d, %d]", l.FirstHeight, previous.FirstHeight+1, header.MaxHeight)
	}
	return l.Certificate.VerifyStatement(previous, l.encodeVoteMessage())
}

// verify returns the network to which l leads from previous.
func (l *Link) verify(previous *roster.Network, isSummaryVerified bool) (*roster.Network, error) {
	if !isSummaryVerified {
		if err := l.verifySignatures(previous); err != nil {
			return nil, err
		}
	}
	next, err := previous.DecodeLinkedSuccessor(l.Proposal.encodedNetwork, l.Hash(), l.FirstHeight)
	if err != nil {
		return nil, fmt.Errorf("decode roster: %w", err)
	}
	return next, l.Proposal.checkHashes(previous, next)
}

// SignLink returns the final vote for p and firstHeight of the outgoing storage node that owns key.
// A node gives this vote to at most one link per epoch.
func SignLink(key *roster.PrivateKey, p *Proposal, firstHeight uint64) header.Vote {
	return header.SignStatement(key, (&Link{Proposal: p, FirstHeight: firstHeight}).encodeVoteMessage())
}

// Aggregator turns the votes of SignLink into a Link. It is not safe for concurrent use.
type Aggregator struct {
	uncertified Link
	votes       *header.Aggregator
}

// NewAggregator returns an empty Aggregator for the votes of the storage nodes of outgoing.
func NewAggregator(outgoing *roster.Network, p *Proposal, firstHeight uint64) *Aggregator {
	link := Link{Proposal: p, FirstHeight: firstHeight}
	return &Aggregator{link, header.NewStatementAggregator(outgoing, link.encodeVoteMessage())}
}

// Add is like header.Aggregator.Add. It returns nil until a quorum of the votes is valid.
func (a *Aggregator) Add(storageIndex int, vote header.Vote) (*Link, error) {
	certificate, err := a.votes.Add(storageIndex, vote)
	if certificate == nil {
		return nil, err
	}
	link := a.uncertified
	link.Certificate = certificate
	return &link, nil
}
