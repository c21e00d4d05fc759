package header

import (
	"slices"

	"github.com/baltra/dasnet/internal/crypto/bls"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

// rejectionDomain differs from voteDomain, so neither kind of vote counts as the other.
const rejectionDomain = "dasnet/rejection/v1"

func encodeRejectionMessage(hash Hash) []byte { return slices.Concat([]byte(rejectionDomain), hash[:]) }

// SignRejection returns the vote with which the server that owns key states that it has itself
// verified that the header identified by hash commits to no correctly encoded block.
func SignRejection(key *roster.PrivateKey, hash Hash) Vote {
	return key.BLS.Sign(encodeRejectionMessage(hash)).Bytes()
}

// RejectionCertificate is a sum of rejection votes. It has the encoding and the quorums of a joint certificate.
type RejectionCertificate []byte

// Verify checks that a quorum of network's storage nodes and a quorum of its relays rejected hash.
func (c RejectionCertificate) Verify(network *roster.Network, hash Hash) error {
	return Certificate(c).verifyBothQuorums(network, hash, encodeRejectionMessage(hash))
}

// RejectionAggregator turns the rejection votes for one header into a RejectionCertificate.
// It is not safe for concurrent use.
type RejectionAggregator struct{ storageVotes, relayVotes *voteSet }

// NewRejectionAggregator returns an empty RejectionAggregator. network must have relay keys.
func NewRejectionAggregator(network *roster.Network, hash Hash) *RejectionAggregator {
	message := encodeRejectionMessage(hash)
	return &RejectionAggregator{
		storageVotes: newVoteSet(network.StorageKeys(), network.Quorum(), message),
		relayVotes:   newVoteSet(network.RelayKeys(), network.RelayQuorum(), message),
	}
}

func (a *RejectionAggregator) selectVotes(voter roster.NodeID) *voteSet {
	if voter.Role == roster.RoleRelay {
		return a.relayVotes
	}
	return a.storageVotes
}

// NeedsVote reports whether voter's role lacks a quorum, and voter has no vote that may be valid.
func (a *RejectionAggregator) NeedsVote(voter roster.NodeID) bool {
	votes := a.selectVotes(voter)
	_, found := votes.signatures[voter.Index]
	return !found && !votes.hasQuorum()
}

// Add records the vote of a storage node or relay. It returns nil until both quorums are valid,
// and a verified certificate from then on. An error means that this vote is invalid.
func (a *RejectionAggregator) Add(voter roster.NodeID, vote Vote) (RejectionCertificate, error) {
	err := a.selectVotes(voter).addVote(voter.Index, vote)
	if err != nil || !a.storageVotes.hasQuorum() || !a.relayVotes.hasQuorum() {
		return nil, err
	}
	storageSigners, storageSignature := a.storageVotes.sumAllVotes()
	relaySigners, relaySignature := a.relayVotes.sumAllVotes()
	signature := bls.AggregateSignatures([]bls.Signature{storageSignature, relaySignature})
	return RejectionCertificate(certificateFields{signature, storageSigners, relaySigners}.encode()), nil
}
