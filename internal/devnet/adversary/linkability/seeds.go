package linkability

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/baltra/dasnet/internal/protocol/onion"
)

// seedIndex finds the circuits that brought a seed to any exit. It takes 16 bytes per seed and circuit,
// of which a large run has tens of millions.
type seedIndex struct {
	// keys is ascending, and circuits[i] has the seed of keys[i].
	keys     []uint64
	circuits []*exitCircuit
}

// getSeedKey identifies a seed, which is pseudorandom.
func getSeedKey(seed onion.Seed) uint64 { return binary.BigEndian.Uint64(seed[:]) }

func indexSeeds(views []*view) *seedIndex {
	type element struct {
		key     uint64
		circuit *exitCircuit
	}
	elementCount := 0
	for _, exit := range views {
		for _, circuit := range exit.exitCircuits {
			elementCount += len(circuit.seeds)
		}
	}
	elements := make([]element, 0, elementCount)
	for _, exit := range views {
		for _, circuit := range exit.exitCircuits {
			for _, seed := range circuit.seeds {
				elements = append(elements, element{getSeedKey(seed), circuit})
			}
		}
	}
	slices.SortFunc(elements, func(a, b element) int {
		if a.key != b.key {
			return cmp.Compare(a.key, b.key)
		}
		return cmp.Compare(a.circuit.tag, b.circuit.tag)
	})
	return &seedIndex{
		keys:     mapSlice(elements, func(e element) uint64 { return e.key }),
		circuits: mapSlice(elements, func(e element) *exitCircuit { return e.circuit }),
	}
}

// listCircuits returns the circuits with seed. The caller must not modify the result.
func (index *seedIndex) listCircuits(seed onion.Seed) []*exitCircuit {
	key := getSeedKey(seed)
	first, _ := slices.BinarySearch(index.keys, key)
	end := first
	for end < len(index.keys) && index.keys[end] == key {
		end++
	}
	return index.circuits[first:end]
}

// countSeeds returns the number of distinct seeds of the groups up to that of height.
func (index *seedIndex) countSeeds(height uint64) (seedCount int) {
	for position, key := range index.keys {
		if position > 0 && key == index.keys[position-1] {
			continue
		}
		circuit := index.circuits[position]
		groupOffset := slices.IndexFunc(circuit.seeds, func(seed onion.Seed) bool { return getSeedKey(seed) == key })
		if circuit.heights.First/onion.GroupLength+uint64(groupOffset) <= height/onion.GroupLength {
			seedCount++
		}
	}
	return seedCount
}
