package dispersal

import (
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/store/ledger"
)

// mergeCandidate stores the verified facts of c. A rejected header without a slot at its height is not listed, so
// only the rate limits bound those, and an inventory page still holds every certified header. It requires a.mutex.
func (a *admission) mergeCandidate(c candidate, hash header.Hash, missing ledger.Flags) (ledger.Record, ledger.Flags, error) {
	height, isUnlisted := c.record.Header.Height, a.ledger.IsUnlisted(hash)
	switch {
	case isUnlisted && c.record.Certificate != nil: // admitCandidate has copied the other stored facts to c.
		if c.fraudProof == nil {
			c.fraudProof, _ = a.ledger.GetFraudProof(hash)
		}
	case isUnlisted,
		missing.Has(ledger.FlagHeader) && c.isRejected() && isHeightFull(c, a.ledger.ListSummaries(height, height, dispersalproto.MaxInventoryCount)):
		return a.ledger.MergeUnlisted(c.record, c.fraudProof)
	}
	stored, added, err := a.ledger.Merge(c.record, c.fraudProof)
	if isUnlisted {
		added &= missing
	}
	return stored, added, err
}

func (c candidate) isRejected() bool { return getDecision(c.record.Flags()) == ledger.FlagRejected }

// AnnounceUnlisted tells peer of the evidence against the header of hash, if no inventory lists it.
func (r *Replica) AnnounceUnlisted(peer roster.NodeID, hash header.Hash) (isUnlisted bool) {
	if !r.ledger.IsUnlisted(hash) {
		return false
	}
	if record, _ := r.ledger.Get(hash); record.RejectionCertificate != nil {
		r.peers.SendControl([]roster.NodeID{peer}, KindRecord, EncodeRecord(record))
	} else {
		r.peers.SendControl([]roster.NodeID{peer}, dispersalproto.KindFraudNotice, EncodeHash(hash))
	}
	return true
}
