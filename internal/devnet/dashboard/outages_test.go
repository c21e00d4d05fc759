package dashboard

import (
	"slices"
	"testing"

	"github.com/baltra/dasnet/internal/devnet/history"
)

// newProbe returns one node of role for each character of states, in which "x" is a node that is down.
func newProbe(role, states string) (nodes []nodeHealth) {
	for index, state := range states {
		nodes = append(nodes, nodeHealth{Node{Role: role, Index: index}, healthReady})
		if state == 'x' {
			nodes[index].Health = healthDown
		}
	}
	return nodes
}

func TestOutageLastsWhileAStartedNodeIsDown(t *testing.T) {
	var log outageLog
	for index, states := range []string{"xxx", "..x", "x.x", "xxx", ".x.", "...", "..x"} {
		log.addProbe(probePeriod{history.Time(10*index + 10), history.Time(10*index + 12)}, newProbe(history.RoleRelay, states))
	}
	expected := []outage{
		{Role: history.RoleRelay, MaxDownCount: 2, NodeCount: 3, Start: 30, End: 62},
		{Role: history.RoleRelay, MaxDownCount: 1, NodeCount: 3, Start: 70},
	}
	if actual := log.listOutages(); !slices.Equal(actual, expected) {
		t.Errorf("outages = %+v, expected %+v", actual, expected)
	}
	for instant, isExpected := range map[history.Time]bool{29: false, 30: true, 62: false, 99: true} {
		if isDuringOutage(expected, instant) != isExpected {
			t.Errorf("isDuringOutage(%d) = %t", instant, !isExpected)
		}
	}
}

func TestFullLogKeepsTheOutageThatLasts(t *testing.T) {
	var log outageLog
	log.addProbe(probePeriod{1, 1}, newProbe(history.RoleStorage, "."))
	log.addProbe(probePeriod{1, 1}, newProbe(history.RoleStorage, "x"))
	for _, states := range slices.Repeat([]string{".", "x"}, 2*maxOutageCount) {
		log.addProbe(probePeriod{2, 3}, append(newProbe(history.RoleStorage, "x"), newProbe(history.RoleRelay, states)...))
	}
	isOfStorage := func(o outage) bool { return o.Role == history.RoleStorage && o.Start == 1 }
	if outages := log.listOutages(); len(outages) != maxOutageCount || !slices.ContainsFunc(outages, isOfStorage) {
		t.Errorf("outages = %+v, expected %d, with that of the storage node", outages, maxOutageCount)
	}
}
