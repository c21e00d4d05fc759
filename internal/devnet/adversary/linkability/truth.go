package linkability

import (
	"fmt"
	"slices"

	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/square"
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

// subscription is one light node's requests for one shard.
type subscription struct {
	ownedShard
	// spans holds the circuits of each seed.
	spans [][]*exitCircuit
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
		for seed, circuits := range exit.exitCircuits {
			if circuits[0].heights.First <= t.head {
				unclaimed[seed] = append(unclaimed[seed], circuits...)
			}
		}
	}
	nodes := mapSlice(recording.Connections, func(connection scenario.Connection) nodeID { return connection.Light })
	slices.Sort(nodes)
	nodes, spanLength := slices.Compact(nodes), uint64(recording.SpanLength)
	for _, node := range nodes {
		for shardIndex := range square.ShardCount {
			shard := subscription{ownedShard: ownedShard{node, shardIndex}}
			for height := uint64(1); height < t.head+spanLength; height += spanLength {
				seed := recording.DeriveSeed(node, shardIndex, height)
				if circuits := unclaimed[seed]; circuits != nil {
					shard.spans = append(shard.spans, circuits)
					delete(unclaimed, seed)
				}
			}
			t.subscriptions = append(t.subscriptions, shard)
		}
	}
	if len(unclaimed) > 0 {
		return nil, fmt.Errorf("the secrets of %d light nodes do not explain %d seeds that exits logged", len(nodes), len(unclaimed))
	}
	return t, nil
}

// listSamples returns the cells that were requested of height, grouped by owner, and their owners.
func (t *truth) listSamples(height uint64) (samples []sample, askers anonymitySet) {
	askers.isCurrent = func(s *session) bool { return s.startHead < height && height <= s.endHead }
	samples = make([]sample, 0, len(t.subscriptions))
	for index := range t.subscriptions {
		requested := t.findSample(&t.subscriptions[index], height)
		if requested.circuits == nil {
			continue
		}
		samples, askers.nodes = append(samples, requested), append(askers.nodes, requested.owner)
	}
	askers.nodes = slices.Compact(askers.nodes)
	return samples, askers
}

// findSample returns a sample without circuits if none covers height.
func (t *truth) findSample(shard *subscription, height uint64) sample {
	requested := sample{owner: shard.owner, challenge: challenge{shardIndex: shard.shardIndex, arrivals: t.recoveries[height].arrivals[shard.ownedShard]}}
	for _, circuits := range shard.spans {
		for _, circuit := range circuits {
			if circuit.heights.Contains(height) {
				requested.cell, requested.circuits = cell{circuit.seed, height}, circuits
			}
		}
	}
	return requested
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
