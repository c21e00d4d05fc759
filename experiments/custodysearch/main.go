// Command custodysearch prints, for each small number of storage nodes, a custody
// layout with the fewest shards per node that it can find. Such a table is the
// alternative to the closed-form layouts; see journal/custody.md.
package main

import (
	"flag"
	"fmt"
	"math/bits"
	"strconv"

	"github.com/baltra/dasnet/internal/protocol/custody/invariant"
)

func main() {
	firstCount := flag.Int("first", 6, "smallest number of storage nodes")
	lastCount := flag.Int("last", 95, "largest number of storage nodes")
	stepLimit := flag.Int("steps", 4000, "repair steps per attempt")
	flag.Parse()
	shardsPerNode := make(map[int]int)
	for storageCount := *firstCount; storageCount <= *lastCount; storageCount++ {
		// Three more nodes enlarge the groups by one, which rarely needs more shards.
		layout := findSmallestLayout(storageCount, max(2, shardsPerNode[storageCount-3]), *stepLimit)
		shardsPerNode[storageCount] = bits.OnesCount32(layout[0])
		fmt.Println(formatLayout(layout))
	}
}

// findSmallestLayout raises shardsPerNode until an attempt succeeds, then lowers
// it until one fails. One shard per node never satisfies the invariant.
func findSmallestLayout(storageCount, shardsPerNode, stepLimit int) []uint32 {
	var best []uint32
	for shardsPerNode >= 2 {
		layout, found := searchLayout(storageCount, invariant.GetGroupSize(storageCount), shardsPerNode, stepLimit)
		switch {
		case found:
			best = layout
			shardsPerNode--
		case best == nil:
			shardsPerNode++
		default:
			return best
		}
	}
	return best
}

// formatLayout writes one word per node and one base-32 digit per shard.
func formatLayout(layout []uint32) string {
	var line []byte
	for _, set := range layout {
		for line = append(line, ' '); set != 0; set &= set - 1 {
			line = strconv.AppendInt(line, int64(bits.TrailingZeros32(set)), 32)
		}
	}
	return string(line[1:])
}
