package upload

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/retained"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/internal/sampler/connections"
	"github.com/baltra/dasnet/internal/sampler/step"
)

func TestUploadsAvoidContactsAndShareExitsAsOftenAsIndependentDraws(t *testing.T) {
	const relayCount, trialCount = 20, 20_000
	network, _ := rostertest.NewNetwork(t, 6, relayCount)
	environment := &step.Environment{Network: network, Random: rand.New(rand.NewPCG(1, 2))}
	table := connections.New(environment, nil, connections.Hooks{})
	u := New(environment, nil, table, nil, nil)
	current := call{caller: &connections.Connection{RelayIndex: slices.Index(table.RelayRanks, 0)}, isDown: func(int) bool { return false }}
	sharedCount := 0
	for range trialCount {
		paths := u.choosePaths(current, u.Random, nil, retained.MaxCellCount)
		for _, path := range paths {
			if table.IsContact(path.Exit) || path.Middle == path.Entry || path.Middle == path.Exit {
				t.Fatalf("path %+v, expected distinct relays and an exit that is no contact", path)
			}
		}
		if paths[0].Exit == paths[len(paths)-1].Exit {
			sharedCount++
		}
	}
	if rate := float64(sharedCount) / trialCount; math.Abs(rate-1.0/relayCount) > 0.008 {
		t.Errorf("two cells share an exit with probability %.4f, expected 1/%d", rate, relayCount)
	}
}
