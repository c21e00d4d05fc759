package linkability

import (
	"math"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/onion"
)

const (
	// maxActionDelay bounds the time between a request and the related actions, which may precede or follow it.
	maxActionDelay = 8 * time.Second
	// maxCandidateCount bounds the actions that are compared with one request.
	maxCandidateCount = 64
)

// guessContact adds the suspects that the members' connections reveal. It needs no colluding entry.
func (c *coalition) guessContact(guess *askerGuess) {
	circuit := findMostRevealing(guess.circuits)
	entryIndex, _ := c.traceCircuit(circuit)
	clients := c.clientsByEntry[entryIndex]
	guess.suspects[ruleNamedEntry] = clients
	if closeTime := findCloseTime(guess.circuits); closeTime != 0 {
		departed := c.actions[actionDisconnect].listNodes(0, closeTime)
		guess.suspects[ruleClose] = departed[max(0, len(departed)-len(c.members)):]
	}
	if circuit.purpose == purposeRenewal {
		guess.suspects[ruleJoinHeight] = c.findJoinedNodes(circuit)
		guess.suspects[ruleKeepalive] = c.matchActions(circuit, actionPoll, clients)
		return
	}
	if len(clients) > 0 {
		guess.suspects[ruleNamedEntryTiming] = c.matchActions(circuit, actionMonitor, clients)
	}
	for kind := range actionCount {
		guess.suspects[ruleAction+rule(kind)] = c.matchActions(circuit, kind, nil)
	}
	for _, preparation := range listPreparations(guess.circuits) {
		suspects := c.matchActions(preparation, actionConnect, nil)
		guess.suspects[rulePreparation] = append(guess.suspects[rulePreparation], suspects...)
	}
	departed := c.findDepartedNodes(circuit)
	if len(departed) > 0 {
		guess.suspects[ruleDeparture] = departed
		guess.suspects[ruleReturn] = c.matchActions(circuit, actionConnect, departed)
	}
}

// matchActions returns the node whose actions of kind best explain the time of circuit's request. It omits the
// members' clients, whose requests other rules find. eligible is sorted, and restricts the result unless it is nil.
func (c *coalition) matchActions(circuit *exitCircuit, kind action, eligible []nodeID) (suspects []nodeID) {
	type candidate struct {
		node                    nodeID
		logDensity, actionCount float64
	}
	var candidates []candidate
	requestTime := circuit.times[eventRequest]
	model := &c.model.purposes[circuit.purpose]
	visitedCount := 0
	for event := range c.actions[kind].iterateNearest(requestTime-model.typicalDelays[kind], maxActionDelay) {
		if _, isEligible := slices.BinarySearch(eligible, event.node); eligible != nil && !isEligible {
			continue
		}
		index := slices.IndexFunc(candidates, func(other candidate) bool { return other.node == event.node })
		if index < 0 {
			index = len(candidates)
			candidates = append(candidates, candidate{node: event.node})
		}
		candidates[index].logDensity += math.Log(model.actionDelays[kind][findBucket(requestTime-event.time)])
		candidates[index].actionCount++
		visitedCount++
		if visitedCount == maxCandidateCount {
			break
		}
	}
	bestScore := 0.0
	for _, current := range candidates {
		score := math.Exp(current.logDensity / current.actionCount)
		if score <= bestScore || c.sessions.isSubscribed(current.node, requestTime) {
			continue
		}
		score *= c.getOwnerWeight(current.node, circuit)
		if score > bestScore {
			suspects, bestScore = []nodeID{current.node}, score
		}
	}
	return suspects
}

// getOwnerWeight is at most 1. It is lower for a contact of circuit's exit, as far as nodes avoid such exits.
func (c *coalition) getOwnerWeight(node nodeID, circuit *exitCircuit) float64 {
	if c.views[circuit.exitIndex].hasSession(node) && c.sessions.isContactOfExit(node, circuit) {
		return c.model.purposes[circuit.purpose].contactWeight
	}
	return 1
}

// findDepartedNodes returns, in ascending order, the nodes whose first missed height is the lowest that circuit covers.
func (c *coalition) findDepartedNodes(circuit *exitCircuit) []nodeID {
	for height := circuit.heights.First; height <= circuit.heights.Last; height++ {
		if nodes := c.departures[height]; len(nodes) > 0 {
			return nodes
		}
	}
	return nil
}

// renewalBatch is the renewals with one first height at one exit.
type renewalBatch struct {
	exitIndex   int32
	firstHeight uint64
}

// findJoinedNodes returns the standbys whose first renewal should start at the same height as renewal.
// It returns the exit's own standbys only if there are no others.
func (c *coalition) findJoinedNodes(renewal *exitCircuit) []nodeID {
	batch := renewalBatch{renewal.exitIndex, renewal.heights.First}
	if cached, found := c.joinedNodes.Load(batch); found {
		return cached.([]nodeID)
	}
	var suspects, contacts []nodeID
	requestTime := renewal.times[eventRequest]
	for _, connection := range c.connectionsByGroup[batch.firstHeight/onion.GroupLength-c.model.renewalOffset] {
		switch {
		case !connection.overlaps(requestTime, requestTime) || c.sessions.isSubscribed(connection.node, requestTime):
		case c.sessions.isContactOfExit(connection.node, renewal):
			contacts = append(contacts, connection.node)
		default:
			suspects = append(suspects, connection.node)
		}
	}
	if len(suspects) == 0 {
		suspects = contacts
	}
	c.joinedNodes.Store(batch, suspects)
	return suspects
}
