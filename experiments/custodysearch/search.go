package main

import (
	"math"
	"math/bits"
	"math/rand/v2"

	"github.com/baltra/dasnet/internal/protocol/custody/invariant"
)

const (
	shardCount = 32
	// restartCount is the number of hill climbs tried before the exact search.
	restartCount = 300
	// maxCounterexampleCount bounds the cost of one repair step.
	maxCounterexampleCount = 4096
)

// layoutSearch alternates between finding 15 shards that contain groupSize
// nodes' sets and moving one of those nodes' shards to where it does the least
// harm to the recent counterexamples.
type layoutSearch struct {
	layout          []uint32
	groupSize       int
	random          *rand.Rand
	counterexamples []counterexample
}

type counterexample struct {
	shards         uint32
	containedCount int // sets of the current layout inside shards
}

func searchLayout(storageCount, groupSize, shardsPerNode, stepLimit int) ([]uint32, bool) {
	search := layoutSearch{
		layout:    make([]uint32, storageCount),
		groupSize: groupSize,
		random:    rand.New(rand.NewPCG(uint64(storageCount), uint64(shardsPerNode))),
	}
	for index := range search.layout {
		search.layout[index] = search.drawShards(shardsPerNode)
	}
	for range stepLimit {
		shards, found := search.findCounterexample()
		if !found {
			return search.layout, true
		}
		if len(search.counterexamples) == maxCounterexampleCount {
			search.counterexamples = search.counterexamples[1:]
		}
		search.counterexamples = append(search.counterexamples, counterexample{shards, countContained(shards, search.layout...)})
		search.replaceSet(search.chooseRepair(shards))
	}
	return nil, false
}

func countContained(shards uint32, sets ...uint32) (count int) {
	for _, set := range sets {
		if set&^shards == 0 {
			count++
		}
	}
	return count
}

func (s *layoutSearch) drawShards(count int) (set uint32) {
	for bits.OnesCount32(set) < count {
		set |= 1 << s.random.IntN(shardCount)
	}
	return set
}

func (s *layoutSearch) findCounterexample() (uint32, bool) {
	for range restartCount {
		shards := s.drawShards(invariant.MaxUndecodableCount)
		for range 20 {
			shards = s.exchangeShard(shards)
			if countContained(shards, s.layout...) >= s.groupSize {
				return shards, true
			}
		}
	}
	return invariant.FindViolation(s.layout, s.groupSize)
}

// exchangeShard adds the shard that completes the most sets, then removes the
// other shard that belongs to the fewest contained sets.
func (s *layoutSearch) exchangeShard(shards uint32) uint32 {
	var costs [shardCount]float64
	for _, set := range s.layout {
		if missing := set &^ shards; missing&(missing-1) == 0 {
			addCost(&costs, missing, -1)
		}
	}
	added, _ := s.findCheapestShard(&costs, ^shards)
	for _, set := range s.layout {
		if set&^(shards|added) == 0 {
			addCost(&costs, set, 1)
		}
	}
	removed, _ := s.findCheapestShard(&costs, shards)
	return shards&^removed | added
}

// chooseRepair returns the cheapest change of one shard that takes a set out of shards.
func (s *layoutSearch) chooseRepair(shards uint32) (bestIndex int, bestSet uint32) {
	bestCost, candidateCount := math.Inf(1), 0
	for _, index := range s.random.Perm(len(s.layout)) {
		set := s.layout[index]
		if set&^shards != 0 || candidateCount == 6 {
			continue
		}
		candidateCount++
		for rest := set; rest != 0; rest &= rest - 1 {
			kept := set &^ (rest & -rest)
			costs := s.computeCosts(set, kept)
			added, cost := s.findCheapestShard(&costs, ^shards)
			if cost -= costs[bits.TrailingZeros32(rest)]; cost < bestCost {
				bestCost, bestIndex, bestSet = cost, index, kept|added
			}
		}
	}
	return bestIndex, bestSet
}

// computeCosts returns, for each shard, the penalty of replacing set by kept and
// that shard. A counterexample's penalty quadruples with each set it contains.
func (s *layoutSearch) computeCosts(set, kept uint32) (costs [shardCount]float64) {
	for _, example := range s.counterexamples {
		if kept&^example.shards != 0 {
			continue
		}
		level := example.containedCount - countContained(example.shards, set) - s.groupSize + 4
		if level > 0 {
			addCost(&costs, example.shards, float64(int(1)<<(2*min(level, 8))))
		}
	}
	return costs
}

func addCost(costs *[shardCount]float64, shards uint32, cost float64) {
	for ; shards != 0; shards &= shards - 1 {
		costs[bits.TrailingZeros32(shards)] += cost
	}
}

// findCheapestShard breaks ties between integer costs at random.
func (s *layoutSearch) findCheapestShard(costs *[shardCount]float64, candidates uint32) (shard uint32, bestCost float64) {
	for bestCost = math.Inf(1); candidates != 0; candidates &= candidates - 1 {
		if cost := costs[bits.TrailingZeros32(candidates)] + s.random.Float64(); cost < bestCost {
			shard, bestCost = candidates&-candidates, cost
		}
	}
	return shard, bestCost
}

func (s *layoutSearch) replaceSet(index int, set uint32) {
	for i := range s.counterexamples {
		example := &s.counterexamples[i]
		example.containedCount += countContained(example.shards, set) - countContained(example.shards, s.layout[index])
	}
	s.layout[index] = set
}
