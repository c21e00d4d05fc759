package relay

import (
	"slices"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
)

func TestExitCannotMarkOneCircuitWithAStatus(t *testing.T) {
	m := &middle{entries: make([]entryLink, 1), exits: make([]exitLink, 1), hasRequests: newSignal()}
	for index, batchID := range []uint64{1, 1, 3, 3, 5} {
		id := uint64(index + 1)
		m.exits[0].circuits = append(m.exits[0].circuits, &middleCircuit{entryID: id, exitID: id, batchID: batchID})
	}
	m.handleStatuses(0, []relayproto.Status{{CircuitID: 2}, {CircuitID: 3, Established: true}, {CircuitID: 4}})
	expected := []relayproto.Status{{CircuitID: 3, Established: true}, {CircuitID: 4, Established: true}}
	if statuses := m.entries[0].statuses; !slices.Equal(statuses, expected) {
		t.Fatalf("the entry gets %+v, expected %+v", statuses, expected)
	}
}

// The exit repeats an empty frame for a height that few circuits cover.
func TestExitCannotMakeAMiddleRetainManyFrames(t *testing.T) {
	const floodedCount = 8
	m := &middle{entries: make([]entryLink, 1), exits: make([]exitLink, 1), pools: map[poolKey]*replyPool{}, hasLateReplies: newSignal()}
	link := &m.exits[0]
	for id := range uint64(relayproto.MaxLinkCircuitCount) {
		link.circuits = append(link.circuits, &middleCircuit{lifetime: lifetime{heights: onion.HeightRange{First: 1, Last: 1}}, exitID: id + 1, batchID: 1, isDetached: true})
	}
	for _, circuit := range link.circuits[:floodedCount] {
		circuit.heights.Last = 32
		for range maxCircuitReplyCount {
			m.handleReplies(0, &relayproto.Replies{Height: 32, FirstBatchID: 1, LastBatchID: 1, ReplySize: 1})
			m.releaseLateReplies()
		}
	}
	size := 0
	for _, frame := range link.frames {
		size += 8*cap(frame.circuits) + len(frame.buffer.Bytes)
	}
	if size > 1<<20 {
		t.Errorf("%d retained frames of %d MiB for %d circuits, expected at most 1 MiB", len(link.frames), size>>20, floodedCount)
	}
}
