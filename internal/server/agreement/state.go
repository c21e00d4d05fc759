// Package agreement decides the link that ends an epoch: one proposal, and one first height.
//
// Any storage node may coordinate. It collects four certificates of the storage quorum, each of which is the basis of the
// next: an endorsement, a preparation, a commitment and the link. A server that prepares a first height votes for no
// block from that height on. docs/formats/transitions.md has the rules and the argument.
package agreement

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"github.com/baltra/dasnet/internal/protocol/header"
)

// phase is the kind of a vote. Its numeric values appear on the wire.
type phase uint8

const (
	phaseNone phase = iota
	// phaseEndorse states that a proposal is valid. It promises nothing.
	phaseEndorse
	// phasePrepare is given to one ballot per round.
	phasePrepare
	// phaseCommit states that the voter is locked on a prepared ballot. Its certificate is the decision.
	phaseCommit
	// phaseSign is the vote for the link.
	phaseSign
)

// ballot is a candidate for the link. An endorsement has neither a round nor a first height.
type ballot struct {
	round        uint64
	proposalHash header.Hash
	firstHeight  uint64
}

func (b ballot) hasValueOf(other ballot) bool {
	return b.proposalHash == other.proposalHash && b.firstHeight == other.firstHeight
}

// statement is what a vote signs.
type statement struct {
	phase phase
	ballot
}

// certified is a statement with the certificate of a storage quorum. The zero value has phaseNone.
type certified struct {
	statement
	certificate header.Certificate
}

// isAfter orders statements by phase and round. The hash only makes all servers select the same endorsement.
func (s statement) isAfter(other statement) bool {
	return cmp.Or(cmp.Compare(s.phase, other.phase), cmp.Compare(s.round, other.round), bytes.Compare(s.proposalHash[:], other.proposalHash[:])) > 0
}

// request asks for the vote for a statement that follows from basis.
type request struct {
	statement
	basis certified
}

// checkBasis returns an error unless the statement of r follows from that of its basis.
func (r request) checkBasis() error {
	var follows bool
	switch basis := r.basis; r.phase {
	case phaseEndorse:
		follows = basis.phase == phaseNone && r.ballot == ballot{proposalHash: r.proposalHash}
	case phasePrepare:
		follows = r.round > basis.round && r.firstHeight > 0 &&
			(basis.phase == phaseEndorse && r.proposalHash == basis.proposalHash || basis.phase == phasePrepare && r.hasValueOf(basis.ballot))
	case phaseCommit, phaseSign:
		follows = basis.phase == r.phase-1 && r.ballot == basis.ballot
	}
	if !follows {
		return fmt.Errorf("a vote of phase %d in round %d does not follow from its basis of phase %d in round %d", r.phase, r.round, r.basis.phase, r.basis.round)
	}
	return nil
}

// state is what a server must remember. Its methods are the rules of the protocol, without signatures, clocks or I/O.
type state struct {
	// best is the latest certified statement. From phasePrepare on it is the server's lock.
	best certified
	// round is the highest one in which this server, or a peer that it copied, has prepared.
	round uint64
	// fence is the lowest first height that was prepared, or 0. It never rises.
	fence uint64
	// granted is the ballot of round if this process prepared it. It is not stored,
	// because another run may have prepared another ballot in that round.
	granted ballot
}

var errRefused = errors.New("the vote is refused")

// merge returns s with the promises of other, whose certificate is verified.
func (s state) merge(other state) state {
	if other.best.phase == phaseNone {
		return s // Nobody promises anything before an endorsement.
	}
	s.round = max(s.round, other.round)
	return s.addCertified(other.best).lowerFence(other.fence)
}

func (s state) addCertified(verified certified) state {
	if verified.isAfter(s.best.statement) {
		s.best = verified
	}
	return s.lowerFence(verified.firstHeight)
}

func (s state) lowerFence(height uint64) state {
	if height > 0 && (s.fence == 0 || height < s.fence) {
		s.fence = height
	}
	return s
}

// isPromise reports whether a vote of phase p binds the voter's later votes.
func (p phase) isPromise() bool { return p == phasePrepare || p == phaseCommit }

// holds reports whether s has granted promise, or would grant it without a change.
func (s state) holds(promise statement) bool {
	if promise.phase == phasePrepare {
		return promise.round > 0 && promise.ballot == s.granted
	}
	return promise.phase == phaseCommit && s.best.phase >= phasePrepare && promise.ballot == s.best.ballot && promise.round >= s.round
}

// admits reports whether the server may cast a first vote for a block at height.
func (s state) admits(height uint64) bool { return s.fence == 0 || height < s.fence }

// grant returns the state that must be durable before the vote for r, which has passed checkBasis.
// highestHeight is the highest one for which this server has voted or may have a certificate.
func (s state) grant(r request, highestHeight uint64) (state, error) {
	s = s.addCertified(r.basis)
	isOtherValueLocked := s.best.phase >= phasePrepare && !r.hasValueOf(s.best.ballot)
	switch r.phase {
	case phasePrepare:
		switch {
		case r.round <= s.round && (r.ballot != s.granted || r.round < s.round):
			return s, fmt.Errorf("%w: round %d is promised", errRefused, s.round)
		case isOtherValueLocked:
			return s, fmt.Errorf("%w: another ballot is locked in round %d", errRefused, s.best.round)
		case r.basis.phase == phaseEndorse && r.firstHeight <= highestHeight:
			return s, fmt.Errorf("%w: first height %d does not exceed the known height %d", errRefused, r.firstHeight, highestHeight)
		}
		s.round, s.granted = r.round, r.ballot
		return s.lowerFence(r.firstHeight), nil
	case phaseCommit:
		if r.round < s.round || isOtherValueLocked {
			return s, fmt.Errorf("%w: round %d is promised", errRefused, max(s.round, s.best.round))
		}
	case phaseSign:
		if isOtherValueLocked {
			return s, fmt.Errorf("%w: another ballot was decided in round %d", errRefused, s.best.round)
		}
	}
	return s, nil
}

// getNextRequest returns the request with which a coordinator in state s continues. firstHeight applies if no ballot is locked.
func (s state) getNextRequest(firstHeight uint64) request {
	next := request{statement{phasePrepare, s.best.ballot}, s.best}
	switch s.best.phase {
	case phaseCommit:
		next.phase = phaseSign
		return next
	case phaseEndorse:
		next.firstHeight = firstHeight
	}
	next.round = max(s.round, s.best.round) + 1
	return next
}
