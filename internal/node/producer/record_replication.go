package producer

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/dispersal"
	"github.com/baltra/dasnet/internal/server/reservation"
)

// maxRestartCount bounds the rounds that one server can cause by reporting restarts.
const maxRestartCount = 2

// recordReplication stores the records of one header, in rounds.
type recordReplication struct {
	producer *producer
	records  []reservation.Record
	servers  []roster.NodeID
	round    int

	mutex  sync.Mutex
	states map[roster.NodeID]replicaState
}

type replicaState struct {
	// storedRound is the round since which the server lists the records, and confirmedRound
	// the latest later one in which it had not restarted. Both are 0 if there is none.
	storedRound, confirmedRound int
	restartCount                int
	isDurable, hasRefused       bool
}

// storeRecords returns nil once a witness quorum has records. Undelivered records need
// only be on the disks of a quorum of storage nodes, and in the memory of the other servers.
// As in dispersal.Sender.ConfirmHeader, the members of a mixed quorum must have them at one moment.
func (p *producer) storeRecords(ctx context.Context, records []reservation.Record) error {
	network := p.runtime.Network
	r := &recordReplication{
		producer: p, records: records, servers: network.ListNodes(roster.RoleStorage, roster.RoleRelay), states: map[roster.NodeID]replicaState{},
	}
	isConfirmed := func(node roster.NodeID) bool { return r.getState(node).confirmedRound == r.round }
	for preferred := network.ListNodes(roster.RoleStorage); ; preferred = r.servers {
		if err := r.runRound(ctx, preferred); err != nil {
			return err
		}
		if network.HasStorageWitnessQuorum(r.hasStored) || network.HasWitnessQuorum(isConfirmed) {
			break
		}
	}
	if err := p.reservations.WriteRecords(records); err != nil {
		p.runtime.Logger.Warn("cannot write the local copy of a reservation", "error", err)
	}
	return nil
}

func (r *recordReplication) getState(node roster.NodeID) replicaState {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.states[node]
}

func (r *recordReplication) hasStored(node roster.NodeID) bool {
	return r.getState(node).storedRound > 0
}

func (r *recordReplication) hasRefused(node roster.NodeID) bool { return r.getState(node).hasRefused }

// checkRound returns nil if the servers that stored or confirmed the records in this round suffice.
func (r *recordReplication) checkRound() error {
	return cmp.Or(r.producer.runtime.Network.CheckWitnessQuorum(func(node roster.NodeID) bool {
		state := r.getState(node)
		return max(state.storedRound, state.confirmedRound) == r.round
	}), r.producer.checkStorageQuorum(func(node roster.NodeID) bool { return r.getState(node).isDurable }))
}

func (r *recordReplication) runRound(ctx context.Context, preferred []roster.NodeID) error {
	runtime := r.producer.runtime
	canStore := func(node roster.NodeID) bool { return runtime.Mesh.IsConnected(node) && !r.hasRefused(node) }
	r.round++
	dispersal.Replication{
		Nodes: r.servers, Preferred: preferred, StoreAt: r.storeAt,
		IsSufficient: func(roster.NodeSet) bool {
			return r.checkRound() == nil || slices.ContainsFunc(r.servers, r.hasRefused) && !runtime.Network.HasWitnessQuorum(canStore)
		},
	}.Run(ctx)
	err := r.checkRound()
	if err != nil && slices.ContainsFunc(r.servers, r.hasRefused) {
		return errHeightRefused
	}
	return err
}

// storeAt is not called concurrently for one node.
func (r *recordReplication) storeAt(ctx context.Context, node roster.NodeID) error {
	mesh, state := r.producer.runtime.Mesh, r.getState(node)
	defer func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.states[node] = state
	}()
	if 0 < state.storedRound && state.storedRound < r.round && state.confirmedRound < r.round {
		switch isConfirmed, err := reservation.ConfirmRecords(ctx, mesh, node, r.records); {
		case err != nil:
			return err
		case isConfirmed:
			state.confirmedRound = r.round
		case state.restartCount == maxRestartCount:
			return fmt.Errorf("%s reported more than %d restarts", node, maxRestartCount)
		default:
			state.storedRound = 0
			state.restartCount++
		}
	}
	if state.hasRefused || state.isDurable && state.storedRound > 0 {
		return nil
	}
	isStored, err := reservation.StoreRecords(ctx, mesh, node, r.records)
	if isStored || reservation.IsWriteFailure(err) && !r.records[0].IsDelivered {
		state.storedRound, state.isDurable = r.round, state.isDurable || isStored
	}
	state.hasRefused = err == nil && !isStored
	return err
}
