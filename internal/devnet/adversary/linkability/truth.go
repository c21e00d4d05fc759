package linkability

import (
	"fmt"
	"slices"

	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/protocol/onion"
)

// truth is what only the scorer knows: who owns each seed that reached an exit.
type truth struct {
	views []*view
	head  uint64
	// subscriptions is grouped by owner.
	subscriptions []subscription
	// recoveries is indexed by height.
	recoveries map[uint64]recoveryTruth
}

type ownedShard struct {
	owner      nodeID
	shardIndex int
}

// subscription is one light node's requests for one class.
type subscription struct {
	owner nodeID
	class onion.Class
	// groups holds the circuits with the seed of each group of heights.
	groups [][]*exitCircuit
}

// sample is a challenge and its answer.
type sample struct {
	challenge
	owner nodeID
	// circuits are all those with the challenge's seed.
	circuits []*exitCircuit
}

// newTruth fails unless the nodes' secrets explain every request for an existing block.
func newTruth(views []*view, recording Recording) (*truth, error) {
	t := &truth{views: views, recoveries: traceRecoveries(views)}
	for _, relayView := range views {
		t.head = max(t.head, relayView.head)
	}
	unclaimed := map[onion.Seed][]*exitCircuit{}
	for _, exit := range views {
		for seed, circuits := range exit.circuitsBySeed {
			if circuits[0].findGroupIndex(seed) <= t.head/onion.GroupLength {
				unclaimed[seed] = append(unclaimed[seed], circuits...)
			}
		}
	}
	nodes := mapSlice(recording.Connections, func(connection scenario.Connection) nodeID { return connection.Light })
	slices.Sort(nodes)
	nodes = slices.Compact(nodes)
	for _, node := range nodes {
		for class := range onion.Class(onion.ClassCount) {
			requests := subscription{owner: node, class: class}
			for height := uint64(0); height <= t.head; height += onion.GroupLength {
				seed := recording.DeriveSeed(node, class, height)
				requests.groups = append(requests.groups, unclaimed[seed])
				delete(unclaimed, seed)
			}
			t.subscriptions = append(t.subscriptions, requests)
		}
	}
	if len(unclaimed) > 0 {
		return nil, fmt.Errorf("the secrets of %d light nodes do not explain %d seeds that exits logged",
			len(nodes), len(unclaimed))
	}
	return t, nil
}

// listSamples returns the cells that were requested of height, grouped by owner, and their owners.
func (t *truth) listSamples(height uint64) (samples []sample, askers anonymitySet) {
	askers.isCurrent = func(s *session) bool { return s.startHead < height && height <= s.endHead }
	samples = make([]sample, 0, len(t.subscriptions)*onion.ShardsPerClass)
	coversHeight := func(circuit *exitCircuit) bool { return circuit.heights.Contains(height) }
	for _, requests := range t.subscriptions {
		circuits := requests.groups[height/onion.GroupLength]
		if !slices.ContainsFunc(circuits, coversHeight) {
			continue
		}
		askers.nodes = append(askers.nodes, requests.owner)
		for position := range onion.ShardsPerClass {
			asked := challenge{cell: cell{circuits[0].getSeed(height), height}}
			asked.shardIndex = requests.class.GetShard(position)
			asked.arrivals = t.recoveries[height].arrivals[ownedShard{requests.owner, asked.shardIndex}]
			samples = append(samples, sample{asked, requests.owner, circuits})
		}
	}
	askers.nodes = slices.Compact(askers.nodes)
	return samples, askers
}

// exposure classifies a cell by the most revealing way in which it travelled: a purpose, or exposureUpload.
type exposure uint8

const (
	exposureUpload = exposure(purposeCount)
	exposureCount  = exposureUpload + 1
)

var exposureNames = [exposureCount]string{"renewals", "start-up", "joins and retries", "catch-up", "recovery uploads"}

func (s sample) getExposure() (worst exposure) {
	if len(s.arrivals) > 0 {
		return exposureUpload
	}
	for _, circuit := range s.circuits {
		worst = max(worst, exposure(circuit.purpose))
	}
	return worst
}
