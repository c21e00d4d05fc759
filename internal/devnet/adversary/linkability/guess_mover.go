package linkability

import (
	"math"
	"slices"

	"github.com/baltra/dasnet/internal/devnet/history"
)

// traceMoves returns the later entries of a circuit with a colluding middle, and its owner if one of those colludes.
func (c *coalition) traceMoves(circuit *exitCircuit) (entryIndices []int, owners []nodeID) {
	middle := c.views[circuit.middleIndex]
	if middle == nil {
		return nil, nil
	}
	tag := middle.forwards[circuit.tag].entryTag
	entryIndices = middle.laterEntries[tag]
	for _, entryIndex := range entryIndices {
		if entry := c.views[entryIndex]; entry != nil {
			if owner, found := entry.movers[tag]; found {
				return entryIndices, []nodeID{owner}
			}
		}
	}
	return entryIndices, nil
}

// guessMover adds the suspects that came to a member after a circuit of guess had reached its exit.
func (c *coalition) guessMover(guess *askerGuess) {
	for _, circuit := range guess.circuits {
		exit, requestTime, lastHeight := c.views[circuit.exitIndex], circuit.times[eventRequest], circuit.heights.Last
		guess.addLaterSuspects(rulePartialRebuild, exit.rebuilds[rebuildKey{lastHeight, true}], requestTime)
		guess.addLaterSuspects(ruleFullRebuild, exit.rebuilds[rebuildKey{lastHeight, false}], requestTime)
		for _, member := range c.members {
			if member != exit && c.views[circuit.middleIndex] == nil {
				guess.addLaterSuspects(ruleMovedRoute, member.moversByRoute[movedRoute{circuit.middleIndex, lastHeight}], requestTime)
			}
		}
	}
}

func (g *askerGuess) addLaterSuspects(applied rule, events *timeline, start history.Time) {
	if events != nil {
		g.suspects[applied] = append(g.suspects[applied], events.listNodes(start, math.MaxInt64)...)
	}
}

// excludeMovers returns the nodes that moved no circuit to a member. A node moves only to a relay that none of its circuits uses.
func (c *coalition) excludeMovers(nodes []nodeID) []nodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(node nodeID) bool {
		return slices.ContainsFunc(c.sessions[node], func(s *session) bool { return s.hasMoves })
	})
}
