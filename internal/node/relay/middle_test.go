package relay

import (
	"slices"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
)

func TestExitCannotMarkOneCircuitWithAStatus(t *testing.T) {
	m := &middle{entries: make([]entryLink, 1), exits: make([]exitLink, 1), hasRequests: newSignal()}
	for index, batchID := range []uint64{1, 1, 3, 3, 5} {
		id := uint64(index + 1)
		m.exits[0].circuits = append(m.exits[0].circuits, &middleCircuit{entryID: id, exitID: id, batchID: batchID})
	}
	m.handleStatuses(0, []relayproto.Status{{CircuitID: 2}, {CircuitID: 3}, {CircuitID: 4}})
	expected := []relayproto.Status{{CircuitID: 3, State: lightproto.CircuitOverloaded}, {CircuitID: 4, State: lightproto.CircuitOverloaded}}
	if statuses := m.entries[0].statuses; !slices.Equal(statuses, expected) {
		t.Fatalf("the entry gets %+v, expected %+v", statuses, expected)
	}
}
