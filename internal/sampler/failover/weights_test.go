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

func newWeightedManager(claimed []uint8) (_ *Manager, weights []float64) {
	m := &Manager{Environment: &step.Environment{Random: rand.New(rand.NewPCG(1, 2))}, weights: newWeightTable(claimed, make([]bool, len(claimed)))}
	for relayIndex := range claimed {
		weights = append(weights, m.GetWeight(relayIndex))
	}
	return m, weights
}

func TestNoWeightsGiveARelayOverAQuarterMoreThanItsUniformShare(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 2000 {
		claimed := make([]uint8, 1+random.IntN(64))
		for index := range claimed {
			claimed[index] = uint8(random.IntN(lightproto.FullWeight+1) * random.IntN(2))
		}
		_, weights := newWeightedManager(claimed)
		total := 0.0
		for _, weight := range weights {
			total += weight
		}
		if slices.Max(weights) == 0 || slices.Max(weights)*float64(len(weights)) > 1.250001*total {
			t.Fatalf("the weights %v become %v", claimed, weights)
		}
	}
}

func TestEntriesFollowTheWeights(t *testing.T) {
	const trialCount = 40_000
	for name, test := range map[string]struct {
		weights []uint8
		// expected is the share of relay 0, relative to the uniform one.
		expected float64
	}{
		"one slow relay":   {[]uint8{4, 16, 16, 16, 16, 16, 16, 16, 16, 16, 16}, 4.0 * 11 / 164},
		"many slow relays": {[]uint8{0, 8, 8, 8, 8, 8, 16, 16, 16, 16, 16}, 0},
		"one colluder":     {[]uint8{16, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0}, 1.25},
	} {
		m, _ := newWeightedManager(test.weights)
		entryCount := 0
		for range trialCount {
			m.candidates = nil
			for _, relayIndex := range m.Random.Perm(len(test.weights)) { // The order of a node's secret.
				m.AddConnection(&connections.Connection{RelayIndex: relayIndex})
			}
			entryCount += step.EncodePenalties(slices.DeleteFunc(slices.Clone(m.candidates), m.isSlow)[0].RelayIndex == 0)
		}
		if share := float64(entryCount*len(test.weights)) / trialCount; math.Abs(share-test.expected) > 0.05 {
			t.Errorf("%s: %.2f times the uniform share of the entries, expected %.2f", name, share, test.expected)
		}
	}
}
