package header

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/crypto/bls"
)

// ErrInvalidVote is wrapped by every error of Aggregator.Add.
var ErrInvalidVote = errors.New("invalid vote")

// voteSet collects the votes of one role for one header. It verifies nothing until it holds
// a quorum and then verifies their sum, so honest votes cost one pairing check in all. If the
// sum is invalid it bisects and discards the invalid votes, with at most two checks per vote.
type voteSet struct {
	keys    *bls.KeySet
	quorum  int
	message []byte

	// Invariant: the signatures whose signer index is not in unverified sum to a
	// valid aggregate. unverified is empty once there is a quorum.
	signatures map[int]bls.Signature
	unverified []int
	// discardedSigners had a vote discarded. Their later votes are verified singly,
	// so each signer causes at most one bisection.
	discardedSigners []int
}

func newVoteSet(keys *bls.KeySet, quorum int, message []byte) *voteSet {
	return &voteSet{
		keys:       keys,
		quorum:     quorum,
		message:    message,
		signatures: make(map[int]bls.Signature),
	}
}

func (s *voteSet) hasQuorum() bool { return len(s.signatures) >= s.quorum }

// addVote ignores votes beyond the quorum.
func (s *voteSet) addVote(signerIndex int, vote Vote) error {
	if signerIndex < 0 || signerIndex >= s.keys.Len() {
		return fmt.Errorf("%w: signerIndex %d out of range [0, %d)", ErrInvalidVote, signerIndex, s.keys.Len())
	}
	if s.hasQuorum() {
		return nil
	}
	signature, err := bls.DecodeSignature(vote)
	if err != nil {
		return fmt.Errorf("%w of signer %d: %w", ErrInvalidVote, signerIndex, err)
	}
	s.recordSignature(signerIndex, signature)
	if len(s.signatures) >= s.quorum {
		s.discardInvalidVotes(s.unverified)
		s.unverified = nil
	}
	if s.signatures[signerIndex] != signature {
		return fmt.Errorf("%w of signer %d: signature mismatch", ErrInvalidVote, signerIndex)
	}
	return nil
}

func (s *voteSet) recordSignature(signerIndex int, signature bls.Signature) {
	previous, found := s.signatures[signerIndex]
	switch {
	case !found && !slices.Contains(s.discardedSigners, signerIndex):
		s.signatures[signerIndex] = signature
		s.unverified = append(s.unverified, signerIndex)
	case found && (previous == signature || !slices.Contains(s.unverified, signerIndex)):
		// A duplicate, or the recorded vote is a summand of a verified aggregate.
	case s.verifySum(wire.NewBitmap(s.keys.Len(), []int{signerIndex}), signature):
		s.signatures[signerIndex] = signature
	}
}

// discardInvalidVotes deletes votes until the rest of indices sum to a valid aggregate.
func (s *voteSet) discardInvalidVotes(indices []int) {
	if len(indices) == 0 || s.verifySum(s.sumVotes(indices)) {
		return
	}
	if len(indices) == 1 {
		delete(s.signatures, indices[0])
		s.discardedSigners = append(s.discardedSigners, indices[0])
		return
	}
	s.discardInvalidVotes(indices[:len(indices)/2])
	s.discardInvalidVotes(indices[len(indices)/2:])
}

func (s *voteSet) sumAllVotes() (wire.Bitmap, bls.Signature) {
	return s.sumVotes(slices.Collect(maps.Keys(s.signatures)))
}

func (s *voteSet) sumVotes(indices []int) (wire.Bitmap, bls.Signature) {
	signatures := make([]bls.Signature, len(indices))
	for position, signerIndex := range indices {
		signatures[position] = s.signatures[signerIndex]
	}
	return wire.NewBitmap(s.keys.Len(), indices), bls.AggregateSignatures(signatures)
}

func (s *voteSet) verifySum(signers wire.Bitmap, signature bls.Signature) bool {
	return s.keys.SumKeys(signers).Verify(s.message, signature)
}
