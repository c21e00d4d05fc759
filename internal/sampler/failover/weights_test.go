package failover

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/sampler/connections"
	"github.com/baltra/dasnet/internal/sampler/step"
)

func newWeightedManager(weights []uint8) (_ *Manager, relayIndices []int) {
	for relayIndex := range weights {
		relayIndices = append(relayIndices, relayIndex)
	}
	return &Manager{Environment: &step.Environment{Random: rand.New(rand.NewPCG(1, 2))}, weights: weights}, relayIndices
}

func TestNoWeightsGiveARelayOverAQuarterMoreThanItsUniformShare(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 2000 {
		claimed := make([]uint8, 1+random.IntN(64))
		for index := range claimed {
			claimed[index] = uint8(random.IntN(lightproto.FullWeight+1) * random.IntN(2))
		}
		m, relayIndices := newWeightedManager(claimed)
		if weights, total := m.listWeights(relayIndices); 4*len(weights)*slices.Max(weights) > 5*total || slices.Min(weights) < 1 {
			t.Fatalf("the weights %v become %v", claimed, weights)
		}
	}
}

func TestPathsAndEntriesFollowTheWeights(t *testing.T) {
	const trialCount = 40_000
	for name, test := range map[string]struct {
		weights []uint8
		// expected is the share of relay 0, relative to the uniform one.
		expected float64
	}{
		"one slow relay": {[]uint8{4, 16, 16, 16, 16, 16, 16, 16, 16, 16, 16}, 4.0 * 11 / 164},
		"one colluder":   {[]uint8{16, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0}, 1.25},
	} {
		m, relayIndices := newWeightedManager(test.weights)
		pathCount, entryCount := 0, 0
		for range trialCount {
			pathCount += step.EncodePenalties(m.DrawRelay(relayIndices) == 0)
			m.candidates = nil
			for _, relayIndex := range m.Random.Perm(len(relayIndices)) { // The order of a node's secret.
				m.AddConnection(&connections.Connection{RelayIndex: relayIndex})
			}
			isSlow := m.newSlowPredicate()
			entryCount += step.EncodePenalties(slices.DeleteFunc(slices.Clone(m.candidates), isSlow)[0].RelayIndex == 0)
		}
		for _, count := range []int{pathCount, entryCount} {
			if share := float64(count*len(relayIndices)) / trialCount; math.Abs(share-test.expected) > 0.05 {
				t.Errorf("%s: %d paths and %d entries, expected %.2f times the uniform share", name, pathCount, entryCount, test.expected)
			}
		}
	}
}
