package header

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/crypto/bls"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

// ErrInvalidVote is wrapped by every error of Aggregator.Add.
var ErrInvalidVote = errors.New("invalid vote")

// Aggregator turns the votes for one header into a certificate. It verifies
// nothing until it holds a quorum and then verifies their sum, so honest votes
// cost one pairing check in all. If the sum is invalid it bisects and discards
// the invalid votes. It is not safe for concurrent use.
type Aggregator struct {
	network *roster.Network
	message []byte

	// Invariant: the votes whose storage index is not in unverified sum to a
	// valid aggregate.
	votes      map[int]bls.Signature
	unverified []int
	// suspects had a vote discarded. Their later votes are verified singly, so
	// each signer causes at most one bisection.
	suspects    map[int]bool
	certificate Certificate
}

// NewAggregator returns an empty Aggregator for the header identified by hash.
func NewAggregator(network *roster.Network, hash Hash) *Aggregator {
	return &Aggregator{
		network:  network,
		message:  encodeVoteMessage(hash),
		votes:    make(map[int]bls.Signature),
		suspects: make(map[int]bool),
	}
}

// Add records the vote of the storage node at storageIndex. It returns nil until
// a quorum is valid, and the same verified certificate from then on. An error
// means that this vote is invalid; the absence of one does not prove it valid.
// A valid vote replaces an invalid one recorded for the same storageIndex.
func (a *Aggregator) Add(storageIndex int, vote Vote) (Certificate, error) {
	if storageIndex < 0 || storageIndex >= len(a.network.Storage) {
		return nil, fmt.Errorf("%w: storageIndex %d out of range [0, %d)", ErrInvalidVote, storageIndex, len(a.network.Storage))
	}
	if a.certificate != nil {
		return a.certificate, nil
	}
	signature, err := bls.DecodeSignature(vote)
	if err != nil {
		return nil, fmt.Errorf("%w of storage node %d: %w", ErrInvalidVote, storageIndex, err)
	}
	a.recordVote(storageIndex, signature)
	if a.Count() >= a.network.Quorum() {
		a.discardInvalidVotes(a.unverified)
		a.unverified = nil
	}
	if a.votes[storageIndex] != signature {
		return nil, fmt.Errorf("%w of storage node %d: signature mismatch", ErrInvalidVote, storageIndex)
	}
	if a.Count() >= a.network.Quorum() {
		signers, signature := a.aggregateVotes(slices.Collect(maps.Keys(a.votes)))
		witness := a.network.BLSKeys().ComputeWitness(signers, a.message, signature)
		encoded := witness.Bytes()
		a.certificate = blsForm.encode(signers, encoded[:])
	}
	return a.certificate, nil
}

// Count returns the number of recorded votes that are not known to be invalid.
func (a *Aggregator) Count() int { return len(a.votes) }

func (a *Aggregator) recordVote(storageIndex int, signature bls.Signature) {
	previous, found := a.votes[storageIndex]
	switch {
	case !found && !a.suspects[storageIndex]:
		a.votes[storageIndex] = signature
		a.unverified = append(a.unverified, storageIndex)
	case found && (previous == signature || !slices.Contains(a.unverified, storageIndex)):
		// A duplicate, or the recorded vote is a summand of a verified aggregate.
	case a.verifyAggregate(wire.NewBitmap(len(a.network.Storage), []int{storageIndex}), signature):
		a.votes[storageIndex] = signature
	}
}

// discardInvalidVotes deletes votes until the rest of indices sum to a valid aggregate.
func (a *Aggregator) discardInvalidVotes(indices []int) {
	if len(indices) == 0 || a.verifyAggregate(a.aggregateVotes(indices)) {
		return
	}
	if len(indices) == 1 {
		delete(a.votes, indices[0])
		a.suspects[indices[0]] = true
		return
	}
	a.discardInvalidVotes(indices[:len(indices)/2])
	a.discardInvalidVotes(indices[len(indices)/2:])
}

func (a *Aggregator) aggregateVotes(indices []int) (wire.Bitmap, bls.Signature) {
	signatures := make([]bls.Signature, len(indices))
	for i, storageIndex := range indices {
		signatures[i] = a.votes[storageIndex]
	}
	return wire.NewBitmap(len(a.network.Storage), indices), bls.AggregateSignatures(signatures)
}

func (a *Aggregator) verifyAggregate(signers wire.Bitmap, signature bls.Signature) bool {
	return a.network.BLSKeys().Verify(signers, a.message, signature)
}
