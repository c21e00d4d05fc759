package header

import (
	"slices"

	"github.com/baltra/dasnet/internal/crypto/bls"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

// Aggregator turns the storage nodes' votes for one header into a storage certificate.
// It is not safe for concurrent use.
type Aggregator struct{ votes *voteSet }

// NewAggregator returns an empty Aggregator for the header identified by hash.
func NewAggregator(network *roster.Network, hash Hash) *Aggregator {
	return &Aggregator{newVoteSet(network.StorageKeys(), network.Quorum(), encodeVoteMessage(hash))}
}

// Add records the vote of the storage node at storageIndex. It returns nil until
// a quorum is valid, and the same verified certificate from then on. An error
// means that this vote is invalid; the absence of one does not prove it valid.
// A valid vote replaces an invalid one recorded for the same storageIndex.
func (a *Aggregator) Add(storageIndex int, vote Vote) (Certificate, error) {
	if err := a.votes.addVote(storageIndex, vote); err != nil || !a.votes.hasQuorum() {
		return nil, err
	}
	signers, signature := a.votes.sumAllVotes()
	return certificateFields{signature: signature, storageSigners: signers}.encode(), nil
}

// RaiseQuorum makes Add accept further votes, and return nil again until voteCount of them are valid.
func (a *Aggregator) RaiseQuorum(voteCount int) { a.votes.quorum = max(a.votes.quorum, voteCount) }

// Count returns the number of recorded votes that are not known to be invalid.
func (a *Aggregator) Count() int { return len(a.votes.signatures) }

// RelayAggregator turns the relays' votes for one header and its storage certificate into a
// joint certificate. It is not safe for concurrent use.
type RelayAggregator struct {
	network *roster.Network
	votes   *voteSet
}

// NewRelayAggregator returns an empty RelayAggregator for the header identified by hash.
// network must have relay keys.
func NewRelayAggregator(network *roster.Network, hash Hash) *RelayAggregator {
	return &RelayAggregator{network, newVoteSet(network.RelayKeys(), network.RelayQuorum(), encodeVoteMessage(hash))}
}

// Add records the vote of the relay at relayIndex, and returns the indices of the relays whose votes
// this call found to be invalid. Votes are verified only when there is a quorum of them.
func (a *RelayAggregator) Add(relayIndex int, vote Vote) (invalidIndices []int) {
	previousCount := len(a.votes.discardedSigners)
	err := a.votes.addVote(relayIndex, vote)
	invalidIndices = slices.Clone(a.votes.discardedSigners[previousCount:])
	if err != nil && !slices.Contains(invalidIndices, relayIndex) {
		invalidIndices = append(invalidIndices, relayIndex)
	}
	return invalidIndices
}

// HasQuorum reports whether the verified votes of a quorum of the relays are recorded.
func (a *RelayAggregator) HasQuorum() bool { return a.votes.hasQuorum() }

// Join adds the recorded votes to a verified storage certificate of the same header.
// It needs no pairing. The result passes VerifyJoint if HasQuorum is true.
func (a *RelayAggregator) Join(storageCertificate Certificate) (Certificate, error) {
	fields, err := storageCertificate.decode(a.network)
	if err != nil {
		return nil, err
	}
	if fields.relaySigners != nil {
		return nil, errHasRelaySigners
	}
	signers, signature := a.votes.sumAllVotes()
	fields.relaySigners = signers
	fields.signature = bls.AggregateSignatures([]bls.Signature{fields.signature, signature})
	return fields.encode(), nil
}
