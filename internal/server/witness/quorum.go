package witness

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/baltra/dasnet/internal/protocol/roster"
)

// maxIncarnationCount bounds the rounds that one server can cause by reporting restarts.
const maxIncarnationCount = 3

// Quorum stores one fact on a witness quorum.
//
// A member of a mixed quorum must not lose its disk and become current without the fact, before the last one has stored it.
// Either all are unchanged, so that no server has caught up from them meanwhile, or all answer twice with the same incarnation.
type Quorum struct {
	Network *roster.Network
	// Preferred are the servers that the first round asks at once.
	Preferred []roster.NodeID
	// Signers are storage nodes that are known to have stored the fact. They count only toward 2f+1 storage nodes.
	Signers roster.NodeSet
	// StoreAt returns the incarnation of node once that holds the fact. It is called concurrently, and again after an error.
	StoreAt func(ctx context.Context, node roster.NodeID) (incarnation uint64, err error)
	// IsUnchanged, if set, reports whether node has stored the fact with a Version that it already had before Run.
	IsUnchanged func(node roster.NodeID) bool
}

// Run returns nil once a witness quorum holds the fact. If ctx ends first, the error names the missing members.
func (q Quorum) Run(ctx context.Context) error {
	answers := &answerTable{incarnations: map[roster.NodeID][]uint64{}}
	isStorageOnly := func() bool {
		return q.Network.HasStorageWitnessQuorum(func(node roster.NodeID) bool { return q.Signers[node] || answers.hasAnswered(node) })
	}
	round := Replication{
		Nodes: q.Network.ListNodes(roster.RoleStorage, roster.RoleRelay), Preferred: q.Preferred,
		StoreAt: func(ctx context.Context, node roster.NodeID) error {
			incarnation, err := q.StoreAt(ctx, node)
			if err != nil {
				return err
			}
			return answers.addAnswer(node, incarnation)
		},
		IsSufficient: func(holders roster.NodeSet) bool {
			return isStorageOnly() || q.Network.HasWitnessQuorum(holders.Has)
		},
	}
	for {
		answers.repeated = roster.NodeSet{}
		holders := round.Run(ctx)
		switch {
		case !isStorageOnly() && !q.Network.HasWitnessQuorum(holders.Has):
			return q.Network.CheckWitnessQuorum(holders.Has)
		case isStorageOnly(), q.Network.HasWitnessQuorum(answers.repeated.Has), q.IsUnchanged != nil && q.Network.HasWitnessQuorum(q.IsUnchanged):
			return nil
		}
		round.Preferred = slices.DeleteFunc(slices.Clone(round.Nodes), func(node roster.NodeID) bool { return !holders[node] })
	}
}

// answerTable holds the answers of all rounds of one Quorum.
type answerTable struct {
	mutex        sync.Mutex
	incarnations map[roster.NodeID][]uint64 // the distinct answers of each server
	// repeated holds the servers whose answer in this round equals one of an earlier round.
	// All of them held the fact when this round began.
	repeated roster.NodeSet
}

func (t *answerTable) hasAnswered(node roster.NodeID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.incarnations[node]) > 0
}

func (t *answerTable) addAnswer(node roster.NodeID, incarnation uint64) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch known := t.incarnations[node]; {
	case slices.Contains(known, incarnation):
		t.repeated[node] = true
	case len(known) == maxIncarnationCount:
		return fmt.Errorf("%s reported more than %d incarnations", node, maxIncarnationCount)
	default:
		t.incarnations[node] = append(known, incarnation)
	}
	return nil
}
