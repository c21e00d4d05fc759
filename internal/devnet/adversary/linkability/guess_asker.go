package linkability

import (
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/devnet/history"
)

// rule is one way to name suspects, in descending order of reliability.
type rule uint8

const (
	// ruleTrace follows ciphertexts through any entry, a middle and an exit that all collude.
	ruleTrace rule = iota
	// ruleTiming matches the middle, the heights and the times at an entry with those at an exit.
	ruleTiming
	// ruleConnection and ruleDisconnection suspect the nodes that did so just before an unscheduled request.
	ruleConnection
	ruleDisconnection
	// ruleDeparture suspects the former clients whose backlog starts where an unscheduled request does.
	ruleDeparture
	// ruleUploadTiming and ruleUploadConnection are ruleTiming and ruleConnection for an upload.
	ruleUploadTiming
	ruleUploadConnection
	// ruleUploadExit suspects the clients whose uploads a colluding middle sent to the exit that released the cell.
	ruleUploadExit
	// ruleRelease suspects the clients that first answered the recovery call between the cell's release and the previous one.
	ruleRelease
	// ruleEarlyAnswer and ruleLateAnswer suspect the first and the last quarter of those.
	ruleEarlyAnswer
	ruleLateAnswer
	// ruleRepeatedAnswer counts repeated answers in that period too.
	ruleRepeatedAnswer
	ruleCount
)

const (
	// minRequestDelay and maxRequestDelay bound the time from a connection event to a resulting request at an exit.
	minRequestDelay = 10 * time.Millisecond
	maxRequestDelay = 3 * time.Second
)

// askerGuess holds the suspects of each rule, which are empty if it does not apply.
// A node that is listed several times is that much more likely.
type askerGuess struct {
	suspects [ruleCount][]nodeID
	// circuits are those with which the cell was requested from the coalition.
	circuits []*exitCircuit
	// isServed means that a member was the exit of one of those or of an upload.
	isServed bool
}

func (c *coalition) guessAsker(asked challenge) askerGuess {
	guess := askerGuess{circuits: c.listCircuits(asked.seed)}
	guess.isServed = len(guess.circuits) > 0
	for _, circuit := range guess.circuits {
		if _, origin := c.traceCircuit(circuit); origin != nil {
			guess.suspects[ruleTrace] = []nodeID{origin.node}
			return guess
		}
	}
	guess.suspects[ruleTiming] = c.matchTiming(guess.circuits)
	if index := slices.IndexFunc(guess.circuits, func(circuit *exitCircuit) bool { return circuit.purpose >= purposeJoin }); index >= 0 {
		circuit := findLatest(guess.circuits[index:])
		guess.suspects[ruleConnection] = c.findRecentNodes(&c.connections, circuit.times[eventRequest])
		guess.suspects[ruleDisconnection] = c.findRecentNodes(&c.disconnections, circuit.times[eventRequest])
		guess.suspects[ruleDeparture] = c.findDepartedNodes(circuit)
	}
	if len(asked.arrivals) > 0 {
		c.guessUploader(&guess, asked.arrivals)
	}
	return guess
}

func findLatest(circuits []*exitCircuit) *exitCircuit {
	return slices.MaxFunc(circuits, func(a, b *exitCircuit) int { return int(a.times[eventRequest] - b.times[eventRequest]) })
}

// matchTiming returns the client that most likely built the circuits whose middle is honest.
func (c *coalition) matchTiming(circuits []*exitCircuit) (suspects []nodeID) {
	if len(c.members) == 1 || len(circuits) == 0 {
		return nil
	}
	scores, bestScore := map[nodeID]float64{}, 0.0
	for _, circuit := range circuits {
		if c.views[circuit.middleIndex] != nil {
			continue // The middle has named an honest entry.
		}
		var candidates []*entryCircuit
		for _, member := range c.members {
			if member != c.views[circuit.exitIndex] {
				candidates = append(candidates, member.cohorts[circuit.cohort]...)
			}
		}
		likelihoodSum := 1.0 // The circuit may have come from an honest entry.
		likelihoods := mapSlice(candidates, func(candidate *entryCircuit) float64 {
			likelihood := c.timing.computeLikelihood(candidate, circuit)
			likelihoodSum += likelihood
			return likelihood
		})
		for index, candidate := range candidates {
			if scores[candidate.node] += likelihoods[index] / likelihoodSum; scores[candidate.node] > bestScore {
				suspects, bestScore = []nodeID{candidate.node}, scores[candidate.node]
			}
		}
	}
	return suspects
}

// findRecentNodes returns the nodes with the last events before a request reached
// an exit. It omits the coalition's clients, whose requests other rules find.
func (c *coalition) findRecentNodes(events *timeline, arrival history.Time) (suspects []nodeID) {
	const maxSuspectCount = 16
	isConnected := func(s *session) bool { return s.hasCircuits() && s.start <= arrival && arrival < s.end }
	for window := 16 * minRequestDelay; window < maxRequestDelay && len(suspects) == 0; window *= 2 {
		for _, node := range slices.Backward(events.listNodes(arrival.Add(-window), arrival.Add(-minRequestDelay))) {
			if len(suspects) == maxSuspectCount {
				break
			}
			if !slices.ContainsFunc(c.sessions[node], isConnected) {
				suspects = append(suspects, node)
			}
		}
	}
	return suspects
}

// findDepartedNodes returns the nodes whose first missed height is the lowest that circuit covers.
func (c *coalition) findDepartedNodes(circuit *exitCircuit) []nodeID {
	for height := circuit.heights.First; height <= circuit.heights.Last; height++ {
		if nodes := c.departures[height]; len(nodes) > 0 {
			return nodes
		}
	}
	return nil
}
