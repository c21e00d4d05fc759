package ranking

import (
	"slices"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/header"
)

func TestRankingIsDeterministicPermutationWithEvenLeaders(t *testing.T) {
	const storageCount, roundCount = 10, 20
	leaderCounts := make([]int, storageCount)
	for hashByte := range byte(100) {
		for round := range uint32(roundCount) {
			nodes := RankStorageNodes(storageCount, header.Hash{hashByte}, round)
			indexMask := 0
			for _, node := range nodes {
				indexMask |= 1 << node.Index
			}
			if indexMask != 1<<storageCount-1 || !slices.Equal(nodes, RankStorageNodes(storageCount, header.Hash{hashByte}, round)) {
				t.Fatalf("ranking %v is not a deterministic permutation", nodes)
			}
			leaderCounts[nodes[0].Index]++
		}
	}
	if slices.Min(leaderCounts) < 150 || slices.Max(leaderCounts) > 250 {
		t.Errorf("first-rank counts %v, expected about 200 each", leaderCounts)
	}
}
