package linkability

import (
	"fmt"
	"slices"

	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/protocol/onion"
)

// truth is what only the scorer knows: who owns each seed that reached an exit.
type truth struct {
	*runLogs
	head uint64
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
	t := &truth{runLogs: newRunLogs(views), recoveries: traceRecoveries(views)}
	for _, relayView := range views {
		t.head = max(t.head, relayView.head)
	}
	unexplainedCount := t.seeds.countSeeds(t.head)
	nodes := mapSlice(recording.Connections, func(connection scenario.Connection) nodeID { return connection.Light })
	nodes = sortDistinct(nodes)
	for _, node := range nodes {
		for class := range onion.Class(onion.ClassCount) {
			requests := subscription{owner: node, class: class, groups: make([][]*exitCircuit, t.head/onion.GroupLength+1)}
			for groupIndex := range requests.groups {
				requests.groups[groupIndex] = t.seeds.listCircuits(recording.DeriveSeed(node, class, uint64(groupIndex)*onion.GroupLength))
				if len(requests.groups[groupIndex]) > 0 {
					unexplainedCount--
				}
			}
			t.subscriptions = append(t.subscriptions, requests)
		}
	}
	if unexplainedCount > 0 {
		return nil, fmt.Errorf("the secrets of %d light nodes do not explain %d seeds that exits logged",
			len(nodes), unexplainedCount)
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

// exposure classifies a cell by the most revealing way in which it travelled: a purpose, exposureUpload or exposureClosed.
type exposure uint8

const (
	exposureUpload = exposure(purposeCount)
	// exposureClosed is a renewal that was closed before its last height, as after its owner has left.
	exposureClosed = exposureUpload + 1
	exposureCount  = exposureClosed + 1
)

var exposureNames = [exposureCount]string{"renewals", "start-up", "joins and retries", "catch-up", "recovery uploads", "closed renewals"}

func (s sample) getExposure() (worst exposure) {
	if len(s.arrivals) > 0 {
		return exposureUpload
	}
	for _, circuit := range s.circuits {
		worst = max(worst, exposure(circuit.purpose))
	}
	if purpose(worst) == purposeRenewal && findCloseTime(s.circuits) != 0 {
		return exposureClosed
	}
	return worst
}
