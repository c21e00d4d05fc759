package linkability

import (
	"slices"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/protocol/onion"
)

// behaviorModel holds distributions of the behavior of light nodes and relays. An adversary
// learns them from light nodes of its own; they say nothing about any one circuit.
type behaviorModel struct {
	purposes [purposePreparation + 1]purposeModel
	// renewalOffset is the most frequent number of groups from a node's connection to the start of its first renewals.
	renewalOffset uint64
}

// purposeModel describes the circuits of one purpose.
type purposeModel struct {
	// eventDelays is from an event at a circuit's entry to the same event at its exit.
	eventDelays [eventCount]delayDensity
	// actionDelays is from an action of a circuit's owner, at any relay but its entry, to the request at the exit.
	actionDelays [actionCount]delayDensity
	// typicalDelays holds the mode of each of actionDelays.
	typicalDelays [actionCount]history.Time
	// contactWeight is the ratio, at most 1, of the circuits whose exit was a contact of their owner to the others.
	contactWeight            float64
	contactCount, otherCount int
	// closeCounts counts the circuits by whether their entry, and then their exit, saw a close.
	closeCounts [2][2]float64
}

// trainBehaviorModel uses every circuit of the run.
func trainBehaviorModel(views []*view) *behaviorModel {
	model := new(behaviorModel)
	everyone := coalition{views: views, sessions: indexSessions(views)}
	actions := indexActionTimes(views)
	var offsetCounts [onion.SpanLength / onion.GroupLength]int
	for _, exit := range views {
		for _, circuit := range exit.exitCircuits {
			_, origin := everyone.traceCircuit(circuit)
			if origin == nil {
				continue
			}
			isContact := everyone.sessions.isContactOfExit(origin.node, circuit)
			model.purposes[circuit.purpose].countCircuit(origin, circuit, actions[origin.node], isContact)
			offset := circuit.heights.First/onion.GroupLength - origin.startHead/onion.GroupLength
			if circuit.purpose == purposeRenewal && offset < uint64(len(offsetCounts)) {
				offsetCounts[offset]++
			}
		}
	}
	for index := range model.purposes {
		model.purposes[index].normalize()
	}
	model.renewalOffset = uint64(slices.Index(offsetCounts[:], slices.Max(offsetCounts[:])))
	return model
}

// actionTimes holds the times of one node's actions.
type actionTimes [actionCount][]relayTime

type relayTime struct {
	relayIndex int32
	time       history.Time
}

func indexActionTimes(views []*view) map[nodeID]*actionTimes {
	index := map[nodeID]*actionTimes{}
	for relayIndex, relay := range views {
		for kind, events := range relay.actions {
			for _, event := range events {
				times := getOrCreate(index, event.node)
				times[kind] = append(times[kind], relayTime{int32(relayIndex), event.time})
			}
		}
	}
	return index
}

func (m *purposeModel) countCircuit(origin *entryCircuit, circuit *exitCircuit, actions *actionTimes, isContact bool) {
	for event, exitTime := range circuit.times {
		if entryTime := origin.times[event]; entryTime != 0 && exitTime != 0 {
			m.eventDelays[event][findBucket(exitTime-entryTime)]++
		}
	}
	m.closeCounts[origin.times.countCloses()][circuit.times.countCloses()]++
	requestTime := circuit.times[eventRequest]
	for kind, times := range actions {
		for _, seen := range times {
			if seen.relayIndex != origin.relayIndex && requestTime.Sub(seen.time).Abs() < maxActionDelay {
				m.actionDelays[kind][findBucket(requestTime-seen.time)]++
			}
		}
	}
	if isContact {
		m.contactCount++
	} else {
		m.otherCount++
	}
}

func (m *purposeModel) normalize() {
	for event := range m.eventDelays {
		m.eventDelays[event].normalize()
	}
	for kind := range m.actionDelays {
		m.actionDelays[kind].normalize()
		m.typicalDelays[kind] = m.actionDelays[kind].findMode()
	}
	m.contactWeight = min(1, float64(m.contactCount+1)/float64(m.otherCount+1))
}

// countCloses returns 0 or 1.
func (t *eventTimes) countCloses() int { return int(min(t[eventClose], 1)) }

// computeCloseRatio returns how much more often an exit sees exitCount closes if the circuit's entry sent entryCount.
func (m *purposeModel) computeCloseRatio(entryCount, exitCount int) float64 {
	counts := m.closeCounts
	conditional := (counts[entryCount][exitCount] + 1) / (counts[entryCount][0] + counts[entryCount][1] + 2)
	overall := (counts[0][exitCount] + counts[1][exitCount] + 1) / (counts[0][0] + counts[0][1] + counts[1][0] + counts[1][1] + 2)
	return conditional / overall
}

// computeLikelihood returns how well the times of candidate explain those of circuit.
func (m *behaviorModel) computeLikelihood(candidate *entryCircuit, circuit *exitCircuit) float64 {
	likelihood := m.purposes[circuit.purpose].computeCloseRatio(candidate.times.countCloses(), circuit.times.countCloses())
	for event, exitTime := range circuit.times {
		switch entryTime := candidate.times[event]; {
		case entryTime != 0 && exitTime != 0:
			likelihood *= m.purposes[circuit.purpose].eventDelays[event][findBucket(exitTime-entryTime)]
		case event != eventClose && (entryTime != 0 || exitTime != 0):
			likelihood *= minDensity
		}
	}
	return likelihood
}
