package headersync

import (
	"math/rand/v2"
	"testing"

	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/store/ledger"
)

func TestCombinedPrunedSetHasTheHeightsThatEnoughPeersHavePruned(t *testing.T) {
	const heightCount, peerCount = 8, 5
	random := rand.New(rand.NewPCG(1, 1))
	for range 1000 {
		var sets []prunedSet
		var prunedCounts [heightCount]int
		for range random.IntN(peerCount + 1) {
			tip, isListed := dispersalproto.Inventory{PrunedHeight: random.Uint64N(heightCount)}, map[uint64]bool{}
			for range random.IntN(heightCount) { // A faulty peer lists heights repeatedly and in any order.
				height := random.Uint64N(heightCount)
				isListed[height] = true
				tip.Summaries = append(tip.Summaries, ledger.Summary{Height: height, Flags: ledger.FlagCertified | ledger.FlagShardRoots})
			}
			for height := range tip.PrunedHeight + 1 {
				if !isListed[height] {
					prunedCounts[height]++
				}
			}
			sets = append(sets, newPrunedSet(tip))
		}
		requiredCount := 1 + random.IntN(peerCount)
		combined := combinePrunedSets(sets, requiredCount)
		for height, count := range prunedCounts {
			if height > 0 && combined.containsHeight(uint64(height)) != (count >= requiredCount) {
				t.Fatalf("%v with requiredCount %d gives %v, but %d have pruned height %d", sets, requiredCount, combined, count, height)
			}
		}
	}
}
