package linkability

import (
	"cmp"
	"slices"
	"sync"

	"github.com/baltra/dasnet/internal/protocol/onion"
)

// unknownRelay is the index of a relay that a coalition cannot identify.
const unknownRelay = -1

// coalition is everything that the guesser knows. It is safe for concurrent use.
type coalition struct {
	// views is indexed by relay, and nil for honest relays. members lists the others.
	views, members []*view
	// seeds covers all relays, so only appendCircuits may read it.
	seeds *seedIndex
	model *behaviorModel
	*contactIndex
	sessions       sessionIndex
	clientsByEntry map[int][]nodeID
	// joinedNodes caches findJoinedNodes.
	joinedNodes sync.Map
	// sendersByRoute caches listSendersToExit.
	sendersByRoute sync.Map
}

// challenge is a cell that the scorer asks about.
type challenge struct {
	cell
	shardIndex int
	// arrivals holds the cell's uploads in time order, if storage nodes received it during a recovery.
	arrivals []*arrival
}

func (c challenge) getClass() onion.Class { return onion.Class(c.shardIndex % onion.ClassCount) }

// runLogs is what coalitions are formed from.
type runLogs struct {
	views []*view
	seeds *seedIndex
	model *behaviorModel
}

func newRunLogs(views []*view) *runLogs {
	return &runLogs{views, indexSeeds(views), trainBehaviorModel(views)}
}

// newCoalition pools the views of the relays with memberIndices.
func (r *runLogs) newCoalition(memberIndices []int) *coalition {
	c := &coalition{views: make([]*view, len(r.views)), seeds: r.seeds, model: r.model}
	for _, index := range memberIndices {
		c.views[index] = r.views[index]
		c.members = append(c.members, r.views[index])
	}
	c.contactIndex = indexContacts(c.members)
	c.sessions, c.clientsByEntry = indexSessions(c.members), indexClientsByEntry(c.members)
	return c
}

// listCircuits returns the circuits that brought seed to a member, followed by those that other seeds link to them.
// A circuit and its replacements repeat the seeds of the groups that both overlap, so all have one owner.
func (c *coalition) listCircuits(seed onion.Seed) []*exitCircuit {
	circuits := c.appendCircuits(nil, seed)
	for index := 0; index < len(circuits); index++ {
		for _, linkedSeed := range circuits[index].seeds {
			circuits = c.appendCircuits(circuits, linkedSeed)
		}
	}
	return circuits
}

// appendCircuits appends the members' circuits with seed that dst lacks.
func (c *coalition) appendCircuits(dst []*exitCircuit, seed onion.Seed) []*exitCircuit {
	for _, circuit := range c.seeds.listCircuits(seed) {
		if c.views[circuit.exitIndex] != nil && !slices.Contains(dst, circuit) {
			dst = append(dst, circuit)
		}
	}
	return dst
}

// traceCircuit follows a circuit's ciphertexts back from its exit, up to the first honest relay.
func (c *coalition) traceCircuit(circuit *exitCircuit) (entryIndex int, origin *entryCircuit) {
	middle := c.views[circuit.middleIndex]
	if middle == nil {
		return unknownRelay, nil
	}
	hop, found := middle.forwards[circuit.tag]
	if !found {
		return unknownRelay, nil
	}
	if entry := c.views[hop.entryIndex]; entry != nil {
		origin = entry.entryCircuits[hop.entryTag]
	}
	for _, member := range c.members { // An earlier entry may have carried the key of the middle's layer.
		origin = cmp.Or(origin, member.entryCircuits[hop.keyTag])
	}
	return hop.entryIndex, origin
}

// minStrangerRatio keeps the baseline from resting on a few nodes: with fewer
// than one in this many that a coalition has not seen, it adds its former clients.
const minStrangerRatio = 10

// baseline defines chance: the guesser that knows only the protocol's rules and
// its own clients. A node avoids the relays that it connected to as
// exits, so a relay suspects nodes that it has not seen of a cell that it served,
// and its clients of any other cell. Both lists are sorted.
type baseline struct{ clients, others []nodeID }

// anonymitySet is the sorted nodes that may own a cell of one block.
type anonymitySet struct {
	nodes []nodeID
	// isCurrent reports whether a session may have carried the cell.
	isCurrent func(*session) bool
}

// newBaseline splits the candidates for the cells of height.
func (c *coalition) newBaseline(candidates anonymitySet, height uint64) (split baseline) {
	askers := candidates.nodes
	isCurrentSubscription := func(s *session) bool { return s.isSubscription && candidates.isCurrent(s) }
	var formerClients []nodeID
	for _, node := range askers {
		sessions := c.sessions[node]
		switch {
		case slices.ContainsFunc(sessions, isCurrentSubscription):
			split.clients = append(split.clients, node)
		case !slices.ContainsFunc(sessions, func(s *session) bool { return s.startHead <= height }):
			split.others = append(split.others, node)
		default:
			formerClients = append(formerClients, node)
		}
	}
	if len(split.others) < len(askers)/minStrangerRatio {
		split.others = slices.Sorted(slices.Values(append(split.others, formerClients...)))
	}
	if len(split.clients) == 0 || len(split.others) == 0 {
		return baseline{askers, askers}
	}
	return split
}

func (b baseline) listSuspects(isServed bool) []nodeID {
	if isServed {
		return b.others
	}
	return b.clients
}
