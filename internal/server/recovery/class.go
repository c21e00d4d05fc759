package recovery

import (
	"github.com/baltra/dasnet/internal/server/dispersal"
	"github.com/baltra/dasnet/internal/store/ledger"
)

// headerClass partitions recovery capacity, so that headers that a producer can
// create at will cannot starve blocks that light nodes reported as available.
type headerClass int

const (
	// classCertified headers have a certificate, in the ledger or from a light node.
	classCertified headerClass = iota
	// classOffered headers are known only from light nodes, as after the loss of every ledger.
	// They have version 1, whose records on light nodes may lack the certificate of an available block.
	classOffered
	// classUncertified headers are all others. No light node has
	// reported their blocks available, and they may only be late, so they are not recovered.
	classUncertified

	recoveredClassCount = classUncertified
)

func classifyHeader(replica *dispersal.Replica, record ledger.Record) headerClass {
	switch {
	case len(record.Certificate) > 0 || replica.WasCertified(record.Header.Hash()):
		return classCertified
	case record.ShardRoots == nil && record.Header.Commitment.IsVersion1:
		return classOffered
	default:
		return classUncertified
	}
}
