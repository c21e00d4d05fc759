package linkability

import (
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/protocol/onion"
)

// changeMode is how a node of a synthetic protocol takes its circuits to its second entry.
type changeMode uint8

const (
	changeNever changeMode = iota
	// changeByMoves keeps the second entry off every path, and moves all circuits.
	changeByMoves
	// changeByPartialRebuild rebuilds the circuits whose exit is the second entry, and moves the others.
	changeByPartialRebuild
	changeByFullRebuild
)

func (m changeMode) isExcluded(path onion.Path, relayCount int) bool {
	secondEntry := (path.Entry + 1) % relayCount
	return m == changeByMoves && (path.Middle == secondEntry || path.Exit == secondEntry)
}

// addChangeOfEntry takes the circuit that was added last to the relay after its entry.
func (r *syntheticRun) addChangeOfEntry(client scenario.Connection, shardIndex int, path onion.Path) {
	if r.secondEntry == changeNever {
		return
	}
	entryIndex, changedAt := (path.Entry+1)%len(r.logs), history.Time(0).Add(48*time.Hour)
	if shardIndex == 0 {
		r.addObservation(entryIndex, Observation{Kind: EntryConnected, Time: changedAt, Address: client.LocalAddress})
	}
	circuit := Item{Heights: onion.HeightRange{First: testHead, Last: testHead + uint64(shardIndex)}}
	if r.secondEntry == changeByFullRebuild || path.Exit == entryIndex {
		r.addObservation(entryIndex, Observation{Kind: EntryReceivedRequests, Time: changedAt + 1, Address: client.LocalAddress}, circuit)
		return
	}
	circuit.Tag, circuit.MiddleIndex = Tag(2*r.circuitID), path.Middle
	r.addObservation(entryIndex, Observation{Kind: EntryReceivedMoves, Time: changedAt, Address: client.LocalAddress}, circuit)
	r.addObservation(path.Middle, Observation{Kind: MiddleReceivedMoves, Time: changedAt, PeerIndex: entryIndex}, circuit)
}

func TestGuesserFollowsMovesToALaterEntry(t *testing.T) {
	views, err := buildViews(generateRecording(leaks{secondEntry: changeByMoves}, testRelayCount, testNodeCount))
	if err != nil {
		t.Fatal(err)
	}
	const owner, laterEntry = 0, 1
	asked := challenge{cell: cell{deriveTestSeed(owner, 0, 1), 1}}
	circuit := (&coalition{members: views}).listCircuits(asked.seed)[0]
	listSuspects := func(applied rule, otherMembers ...int) []nodeID {
		return newCoalition(views, append(otherMembers, int(circuit.exitIndex)), new(timingModel)).guessAsker(asked).suspects[applied]
	}
	if suspects := listSuspects(ruleTrace, laterEntry, circuit.middleIndex); !slices.Equal(suspects, []nodeID{owner}) {
		t.Errorf("the later entry, the middle and the exit trace %v, expected node %d", suspects, owner)
	}
	if suspects := slices.Concat(listSuspects(ruleTrace, laterEntry), listSuspects(ruleTrace, circuit.middleIndex)); len(suspects) > 0 {
		t.Errorf("two relays trace %v, expected no node", suspects)
	}
	if suspects := listSuspects(ruleMovedRoute, laterEntry); !slices.Contains(suspects, owner) || len(suspects) > 4 {
		t.Errorf("the later entry and the exit suspect %v, expected node %d among at most 4", suspects, owner)
	}
	if remaining := newCoalition(views, []int{laterEntry}, nil).excludeMovers([]nodeID{owner, 5}); !slices.Equal(remaining, []nodeID{5}) {
		t.Errorf("the later entry suspects %v of its cells, expected node 5", remaining)
	}
}
