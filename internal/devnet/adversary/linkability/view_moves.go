package linkability

import (
	"cmp"
	"time"
)

// maxRebuildDelay is how long after its first circuit a client's requests count as rebuilt circuits.
const maxRebuildDelay = time.Second

// moveView holds what changes of entry showed to one relay.
type moveView struct {
	// movers and moversByRoute hold the clients that moved a circuit to this entry.
	movers        map[Tag]nodeID
	moversByRoute map[movedRoute]*timeline
	// rebuilds holds the clients that opened a circuit on arrival at this entry.
	rebuilds map[rebuildKey]*timeline
	// laterEntries holds the entries to which this middle moved a circuit.
	laterEntries map[Tag][]int
}

// movedRoute holds the fields of a circuit that are equal in its move and at its exit.
type movedRoute struct {
	middleIndex int
	lastHeight  uint64
}

type rebuildKey struct {
	lastHeight uint64 // It identifies the shard and the span.
	// isPartial means that the client moved other circuits.
	isPartial bool
}

func newMoveView() moveView {
	return moveView{map[Tag]nodeID{}, map[movedRoute]*timeline{}, map[rebuildKey]*timeline{}, map[Tag][]int{}}
}

func (b *viewBuilder) addClientMoves(observed Observation) {
	client := b.openSessions[observed.Address]
	if client == nil {
		return
	}
	for _, move := range observed.Items {
		b.movers[move.Tag] = client.node
		getOrCreate(b.moversByRoute, movedRoute{move.MiddleIndex, move.Heights.Last}).add(observed.Time, client.node)
	}
	client.hasMoves, client.adoptedAt = true, cmp.Or(client.adoptedAt, observed.Time)
}

func (b *viewBuilder) addRebuilds(client *session, requests Observation) {
	if requests.Time.Sub(client.adoptedAt) > maxRebuildDelay {
		return
	}
	for _, request := range requests.Items {
		getOrCreate(b.rebuilds, rebuildKey{request.Heights.Last, client.hasMoves}).add(requests.Time, client.node)
	}
}
