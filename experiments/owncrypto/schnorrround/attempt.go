package schnorrround

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/baltra/dasnet/experiments/owncrypto/schnorr"
	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
)

// maxShareLag is how long after the median share a share still counts as timely.
// Without this limit, one signer could delay every certificate until it is useless.
const maxShareLag = 200 * time.Millisecond

// attempt is an aggregator's state for the Schnorr certificate of one header.
// Its maps are keyed by storage index.
type attempt struct {
	hash header.Hash
	// nonces holds those of all voters until the challenge, and then those of the signers.
	nonces map[int]*schnorr.Nonce
	shares map[int]schnorr.Share

	medianShareTime time.Time
	lateSigners     []int

	// Both are nil until the challenge.
	signers wire.Bitmap
	session *schnorr.Session
}

// selectSigners returns the quorum of voters with the lowest failureCounts, in
// ascending order of them, or nil if there are too few voters.
func (a *attempt) selectSigners(quorum int, failureCounts []int) []int {
	if len(a.nonces) < quorum {
		return nil
	}
	return slices.SortedFunc(maps.Keys(a.nonces), func(left, right int) int {
		return cmp.Compare(failureCounts[left], failureCounts[right])
	})[:quorum]
}

// createChallenge fixes the signers and discards the other voters' nonces.
func (a *attempt) createChallenge(network *Network, signerIndices []int) challenge {
	a.signers = wire.NewBitmap(len(network.Storage), signerIndices)
	maps.DeleteFunc(a.nonces, func(storageIndex int, _ *schnorr.Nonce) bool { return !a.signers.Has(storageIndex) })
	created := challenge{a.hash, schnorr.SumNonces(slices.Collect(maps.Values(a.nonces))), a.signers}
	a.session = created.newSession(network)
	return created
}

// addShare keeps each signer's first share, and reports whether that was the last one missing.
func (a *attempt) addShare(storageIndex int, share schnorr.Share, now time.Time) bool {
	if _, isDuplicate := a.shares[storageIndex]; isDuplicate || !a.signers.Has(storageIndex) {
		return false
	}
	if len(a.shares) <= len(a.nonces)/2 {
		a.medianShareTime = now
	} else if now.Sub(a.medianShareTime) > maxShareLag {
		a.lateSigners = append(a.lateSigners, storageIndex)
	}
	a.shares[storageIndex] = share
	return len(a.shares) == len(a.nonces)
}

// combineShares returns the verified certificate, or else the signers whose share is missing or invalid.
func (a *attempt) combineShares(network *Network) (certificate Certificate, failedSigners []int) {
	certificate = append(a.session.CombineShares(slices.Collect(maps.Values(a.shares))), a.signers...)
	if network.VerifyCertificate(a.hash, certificate) {
		return certificate, nil
	}
	for storageIndex, nonce := range a.nonces {
		if share, found := a.shares[storageIndex]; !found || !a.session.VerifyShare(storageIndex, nonce, share) {
			failedSigners = append(failedSigners, storageIndex)
		}
	}
	return nil, failedSigners
}
