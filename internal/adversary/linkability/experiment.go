package linkability

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/baltra/dasnet/internal/history"
	"github.com/baltra/dasnet/internal/square"
)

const (
	// chanceSuccessCount is how many askers a single relay is expected to guess by chance, if the run
	// has enough cells. A guesser without advantage then fails to exclude 1.25 x chance with probability 1e-9.
	chanceSuccessCount = 1000
	// claimedPairCount bounds the success rate on pairs within 0.6 percentage points, which excludes 52%.
	// The rate is also published for defaultTrialCount pairs, which resolves the inevitable excess of about 1/(2 x relays^2).
	claimedPairCount = 20_000
	// defaultTrialCount applies to other pairs, and to the askers of larger coalitions.
	defaultTrialCount = 400_000
)

var colludingPercentages = []int{10, 20, 33}

// experiment is one adversary, simulated by several coalitions of equal size in turn.
type experiment struct {
	name       string
	coalitions []*coalition
	// An empty askerClaim omits that question.
	askerClaim, pairClaim history.Claim
	// selectCells, if set, returns the cells that each coalition is asked about.
	selectCells func(samples []sample, coalitionCount int) [][]sample
	// isItemized adds the asker results of each exposure.
	isItemized bool
	// pairCount replaces defaultTrialCount.
	pairCount int

	random *rand.Rand
	askers askerTally
	pairs  pairTally
}

// listExperiments returns the adversaries. Each includes the producer and all storage nodes.
func listExperiments(views []*view) []*experiment {
	const unlinkable, measured, control = history.ClaimUnlinkable, history.ClaimMeasured, history.ClaimControl
	timing, relayCount := trainTimingModel(views), len(views)
	singles := listCoalitions(views, 1, timing, false)
	experiments := []*experiment{
		{name: "one relay", coalitions: singles, askerClaim: unlinkable, pairClaim: unlinkable, pairCount: claimedPairCount, isItemized: true},
		{name: "one relay, high precision", coalitions: singles, pairClaim: measured},
		{name: "one relay, cells that it served", coalitions: singles, askerClaim: measured, pairClaim: measured, selectCells: groupByExit},
		{name: "one relay, uploaded cells", coalitions: singles, askerClaim: measured, pairClaim: measured, selectCells: selectUploaded},
		{name: "one relay that sees all connection times", coalitions: listCoalitions(views, 1, timing, true), askerClaim: measured, pairClaim: measured},
	}
	sizes := mapSlice(colludingPercentages, func(percentage int) int { return int(math.Round(float64(percentage*relayCount) / 100)) })
	for _, size := range slices.Compact(sizes) {
		if size > 1 {
			experiments = append(experiments, &experiment{
				name:       fmt.Sprintf("%d of %d relays (%.0f%%)", size, relayCount, 100*float64(size)/float64(relayCount)),
				coalitions: listCoalitions(views, size, timing, false), askerClaim: measured, pairClaim: measured, isItemized: true,
			})
		}
	}
	return append(experiments, &experiment{name: "all relays", coalitions: listCoalitions(views, relayCount, timing, false), askerClaim: control, pairClaim: control})
}

// listCoalitions returns every distinct run of size consecutive relays, so that
// all relays collude equally often. Coalition i starts at relay i.
func listCoalitions(views []*view, size int, timing *timingModel, seesAllConnections bool) []*coalition {
	coalitions := make([]*coalition, len(views))
	if size == len(views) {
		coalitions = coalitions[:1]
	}
	var allConnections *connectionIndex
	if seesAllConnections {
		allConnections = indexConnections(views)
	}
	for first := range coalitions {
		memberIndices := make([]int, size)
		for offset := range memberIndices {
			memberIndices[offset] = (first + offset) % len(views)
		}
		pooled := newCoalition(views, memberIndices, timing)
		pooled.connectionIndex = cmp.Or(allConnections, pooled.connectionIndex)
		coalitions[first] = pooled
	}
	return coalitions
}

// runExperiments runs every experiment on every block.
func runExperiments(known *truth, seed uint64) (results []history.Linkability) {
	experiments := listExperiments(known.views)
	for index, current := range experiments {
		current.random, current.askers, current.pairs = rand.New(rand.NewPCG(seed, uint64(index))), askerTally{}, pairTally{}
	}
	for height := uint64(1); height <= known.head; height++ {
		samples, askers := known.listSamples(height)
		var workers sync.WaitGroup
		for _, current := range experiments {
			workers.Go(func() { current.runBlockTrials(samples, askers, int(known.head)) })
		}
		workers.Wait()
	}
	for _, current := range experiments {
		results = append(results, current.listResults()...)
	}
	return results
}

// runBlockTrials runs one block's share of the trials. Each trial draws its cells
// independently, and there are never more trials than cells.
func (e *experiment) runBlockTrials(samples []sample, askers []nodeID, blockCount int) {
	askerTrialCount, shareCount := defaultTrialCount, blockCount*len(e.coalitions)
	if len(e.coalitions[0].members) == 1 {
		askerTrialCount = chanceSuccessCount * len(askers)
	}
	populations := slices.Repeat([][]sample{samples}, len(e.coalitions))
	if e.selectCells != nil {
		populations = e.selectCells(samples, len(e.coalitions))
	}
	for index, guesser := range e.coalitions {
		if population := populations[index]; len(population) > 0 {
			maxTrialCount := min(len(samples)/len(e.coalitions), len(population))
			if e.askerClaim != "" {
				e.runAskerTrials(guesser, population, askers, min(askerTrialCount/shareCount+1, maxTrialCount))
			}
			e.runPairTrials(guesser, population, min(cmp.Or(e.pairCount, defaultTrialCount)/shareCount+2, maxTrialCount))
		}
	}
}

func selectUploaded(samples []sample, coalitionCount int) [][]sample {
	var uploaded []sample
	for _, requested := range samples {
		if requested.release != nil {
			uploaded = append(uploaded, requested)
		}
	}
	return slices.Repeat([][]sample{uploaded}, coalitionCount)
}

func groupByExit(samples []sample, relayCount int) [][]sample {
	groups := make([][]sample, relayCount)
	for _, requested := range samples {
		for _, circuit := range requested.circuits {
			if group := groups[circuit.exitIndex]; len(group) == 0 || group[len(group)-1].seed != requested.seed {
				groups[circuit.exitIndex] = append(group, requested)
			}
		}
	}
	return groups
}

func (e *experiment) runAskerTrials(guesser *coalition, population []sample, askers []nodeID, trialCount int) {
	split := guesser.newBaseline(askers, population[0].height)
	for range trialCount {
		asked := population[e.random.IntN(len(population))]
		guess, chance := guesser.guessAsker(asked.challenge), 0.0
		suspects := split.listSuspects(len(guess.circuits) > 0)
		if _, isSuspected := slices.BinarySearch(suspects, asked.owner); isSuspected {
			chance = 1 / float64(len(suspects))
		}
		e.askers.addTrial(e.random, asked, guess, chance)
	}
}

// runPairTrials draws a cell, another cell of its asker and a cell of another asker, and shows the
// two pairs separately. Both have distinct shards, because the protocol's rules decide any other pair.
func (e *experiment) runPairTrials(guesser *coalition, population []sample, trialCount int) {
	for range trialCount / 2 {
		index, other := e.random.IntN(len(population)), population[e.random.IntN(len(population))]
		first, siblings := population[index], listSiblings(population, index)
		if len(siblings) == 0 || other.owner == first.owner || other.shardIndex == first.shardIndex {
			continue
		}
		for _, second := range []sample{population[siblings[e.random.IntN(len(siblings))]], other} {
			e.pairs.addTrial(first, second, guesser.comparePair(first.challenge, second.challenge))
		}
	}
}

// listSiblings returns the indices of the other samples with the owner of population[index].
func listSiblings(population []sample, index int) (siblings []int) {
	for neighbor := max(index-square.ShardCount, 0); neighbor < min(index+square.ShardCount, len(population)); neighbor++ {
		if neighbor != index && population[neighbor].owner == population[index].owner {
			siblings = append(siblings, neighbor)
		}
	}
	return siblings
}

func (e *experiment) listResults() (results []history.Linkability) {
	addResult := func(name string, question history.Question, claim history.Claim, outcome score) {
		if outcome.chanceSum > 0 {
			results = append(results, history.Linkability{
				Coalition: name, Question: question, Claim: claim,
				Trials: outcome.trialCount, Successes: outcome.successCount, Chance: outcome.chanceSum / float64(outcome.trialCount),
			})
		}
	}
	total, byExposure := e.askers.computeScores()
	addResult(e.name, history.QuestionPair, e.pairClaim, e.pairs.computeScore())
	addResult(e.name, history.QuestionAsker, e.askerClaim, total)
	if e.isItemized {
		for index, part := range byExposure {
			addResult(e.name+": "+exposureNames[index], history.QuestionAsker, history.ClaimMeasured, part)
		}
	}
	return results
}
