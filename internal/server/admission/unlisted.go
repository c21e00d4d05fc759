package admission

import (
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/store/ledger"
)

// mergeCandidate stores the verified facts of c. A rejected header without a slot at its height is not listed, so
// only the rate limits bound those, and an inventory page still holds every certified header. It requires a.mutex.
func (a *Controller) mergeCandidate(c Candidate, hash header.Hash, missing ledger.Flags) (ledger.Record, ledger.Flags, error) {
	height, isUnlisted := c.Record.Header.Height, a.ledger.IsUnlisted(hash)
	switch {
	case isUnlisted && c.Record.Certificate != nil: // Admit has copied the other stored facts to c.
		if c.FraudProof == nil {
			c.FraudProof, _ = a.ledger.GetFraudProof(hash)
		}
	case isUnlisted,
		missing.Has(ledger.FlagHeader) && c.isRejected() && isHeightFull(c, a.ledger.ListSummaries(height, height, dispersalproto.MaxInventoryCount)):
		return a.ledger.MergeUnlisted(c.Record, c.FraudProof)
	}
	stored, added, err := a.ledger.Merge(c.Record, c.FraudProof)
	if isUnlisted {
		added &= missing
	}
	return stored, added, err
}

func (c Candidate) isRejected() bool { return getDecision(c.Record.Flags()) == ledger.FlagRejected }
