package linkability

import (
	"cmp"
	"math"
	"slices"

	"github.com/baltra/dasnet/internal/devnet/history"
)

// rule is one way to name suspects.
type rule uint8

const (
	// ruleTrace follows ciphertexts through any entry, a middle and an exit that all collude.
	ruleTrace rule = iota
	// ruleTiming matches the middle, the heights and the times at an entry with those at an exit.
	ruleTiming
	// ruleJoinHeight suspects the standbys that connected at a height from which the start of a renewal follows.
	ruleJoinHeight
	// rulePreparation suspects the node whose connections best match the time at which a circuit's spare key arrived.
	rulePreparation
	// ruleDeparture suspects the former contacts whose backlog starts where an unscheduled request does.
	ruleDeparture
	// ruleReturn suspects the one of those whose new connections best match the time of the request.
	ruleReturn
	// ruleKeepalive suspects the node whose keepalives best match the time of a renewal.
	ruleKeepalive
	// ruleClose suspects the nodes that disconnected last before a circuit's close.
	ruleClose
	// ruleNamedEntry suspects the nodes that told a standby the entry that a colluding middle saw.
	ruleNamedEntry
	// ruleNamedEntryTiming suspects the one of those that did so at the time of an unscheduled request.
	ruleNamedEntryTiming
	// ruleUploadTiming and ruleUploadConnection suspect the nodes that uploaded or connected just before an upload.
	ruleUploadTiming
	ruleUploadConnection
	// ruleUploadStandby suspects the nodes that connected just after it.
	ruleUploadStandby
	// ruleUploadExit suspects the clients whose uploads a colluding middle sent to the exit that released the cell.
	ruleUploadExit
	// ruleRelease suspects the clients that first answered the recovery call since the release before the cell's.
	ruleRelease
	// ruleEarlyAnswer and ruleLateAnswer suspect the first and the last quarter of those.
	ruleEarlyAnswer
	ruleLateAnswer
	// ruleRepeatedAnswer counts repeated answers in that period too.
	ruleRepeatedAnswer
	// ruleAction plus an action suspects the node whose such actions best match the time of an unscheduled request.
	ruleAction
	ruleCount = ruleAction + rule(actionCount)
)

const maxTimingDoubt = 3

// askerGuess holds the suspects of each rule, which are empty if it does not apply.
// A node that is listed several times is that much more likely.
type askerGuess struct {
	suspects [ruleCount][]nodeID
	// circuits are the result of listCircuits for the cell's seed.
	circuits []*exitCircuit
	// isServed means that a member was the exit of one of those or of an upload.
	isServed bool
	// timingDoubt is the negated base-8 logarithm, at most maxTimingDoubt, of the probability that ruleTiming is right.
	timingDoubt uint8
}

// guessAsker applies the rules about requests, which depend only on the cell's seed.
func (c *coalition) guessAsker(asked cell) askerGuess {
	guess := c.guessClient(asked)
	if guess.isServed && guess.suspects[ruleTrace] == nil {
		c.guessContact(&guess)
	}
	return guess
}

// guessClient applies the rules that need a colluding entry.
func (c *coalition) guessClient(asked cell) askerGuess {
	guess := askerGuess{circuits: c.listCircuits(asked.seed)}
	if len(guess.circuits) == 0 {
		return guess
	}
	guess.isServed = true
	paths := slices.Concat(guess.circuits, listPreparations(guess.circuits))
	for _, circuit := range paths {
		if _, origin := c.traceCircuit(circuit); origin != nil {
			guess.suspects[ruleTrace] = []nodeID{origin.node}
			return guess
		}
	}
	suspects, score := c.matchTiming(paths)
	guess.suspects[ruleTiming] = suspects
	guess.timingDoubt = uint8(min(-math.Log2(min(score, 1))/3, maxTimingDoubt))
	return guess
}

func listPreparations(circuits []*exitCircuit) (preparations []*exitCircuit) {
	for _, circuit := range circuits {
		if circuit.preparation != nil {
			preparations = append(preparations, circuit.preparation)
		}
	}
	return preparations
}

// findCloseTime returns when the last of circuits was closed at its exit, or 0.
func findCloseTime(circuits []*exitCircuit) (latest history.Time) {
	for _, circuit := range circuits {
		latest = max(latest, circuit.times[eventClose])
	}
	return latest
}

// findMostRevealing returns the latest of the circuits with the highest purpose.
func findMostRevealing(circuits []*exitCircuit) *exitCircuit {
	return slices.MaxFunc(circuits, func(a, b *exitCircuit) int {
		return cmp.Or(cmp.Compare(a.purpose, b.purpose), cmp.Compare(a.times[eventRequest], b.times[eventRequest]))
	})
}

// matchTiming returns the client that most likely built the circuits whose middle is honest, and its score.
func (c *coalition) matchTiming(circuits []*exitCircuit) (suspects []nodeID, bestScore float64) {
	scores := map[nodeID]float64{}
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
			likelihood := c.model.computeLikelihood(candidate, circuit) * c.getOwnerWeight(candidate.node, circuit)
			likelihoodSum += likelihood
			return likelihood
		})
		for index, candidate := range candidates {
			if scores[candidate.node] += likelihoods[index] / likelihoodSum; scores[candidate.node] > bestScore {
				suspects, bestScore = []nodeID{candidate.node}, scores[candidate.node]
			}
		}
	}
	return suspects, bestScore
}
