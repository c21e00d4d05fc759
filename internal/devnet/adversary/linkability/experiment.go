package linkability

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/dasnet/internal/devnet/history"
)

const (
	// chanceSuccessCount is how many askers a single relay is expected to guess by chance, if the run
	// has enough cells. A guesser without advantage then fails to exclude 1.25 x chance with probability 1e-9.
	chanceSuccessCount = 1000
	// claimedPairCount bounds the success rate on pairs within 0.6 percentage points, which excludes 52%.
	// It applies to pairs of two classes. The rate on all pairs has an inherent excess, and is only bounded.
	claimedPairCount = 20_000
	// defaultTrialCount applies to other pairs, and to the askers of larger coalitions.
	defaultTrialCount = 400_000
	// largeCoalitionTrialCount replaces it for the coalitions of a roster over maxOverlappingRelayCount, each of whose trials compares hundreds of circuits.
	largeCoalitionTrialCount = 80_000
	// crossBlockPairCount applies to pairs of two blocks, of which one in 14 is admitted.
	crossBlockPairCount = 4_000_000
	// maxMeasuredTrialCount bounds the time spent on an asker figure that the check does not enforce.
	maxMeasuredTrialCount = 8_000_000
	// minHolderCount is the fewest holders of a block for which the figures on uploaded cells are bounded.
	// With fewer, an entry has so few clients that one late node changes them.
	minHolderCount = 500
	// maxOverlappingRelayCount is the largest roster whose coalitions overlap. Each one indexes its members' logs again.
	maxOverlappingRelayCount = 20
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
	// isAcrossClasses restricts pairs to the cells of two classes. An exit always links the cells of one circuit.
	isAcrossClasses bool
	// pairCount replaces defaultTrialCount.
	pairCount int
	// isAboutUploads restricts the cells to those that storage nodes received, and chance to the block's holders.
	isAboutUploads bool
	// isAcrossBlocks restricts pairs of uploaded cells to those of two blocks, which one upload may carry.
	isAcrossBlocks bool

	// runners holds the trials of each coalition.
	runners []*trialRunner
}

// listExperiments returns the adversaries and the control. Each includes the producer and all storage nodes.
func listExperiments(known *truth, colluderIndices []int) []*experiment {
	control := &experiment{
		name: "all relays", coalitions: known.listCoalitions(len(known.views), false),
		askerClaim: history.ClaimControl, pairClaim: history.ClaimControl,
	}
	if len(colluderIndices) == 0 {
		return append(listPassiveExperiments(known), control)
	}
	active := newCoalitionExperiment([]*coalition{known.newCoalition(colluderIndices)})
	active.name += ", active"
	return []*experiment{active, control}
}

func newCoalitionExperiment(coalitions []*coalition) *experiment {
	size, relayCount := len(coalitions[0].members), len(coalitions[0].views)
	return &experiment{
		name:       fmt.Sprintf("%d of %d relays (%.0f%%)", size, relayCount, 100*float64(size)/float64(relayCount)),
		coalitions: coalitions, askerClaim: history.ClaimMeasured, pairClaim: history.ClaimMeasured, isItemized: true,
	}
}

func listPassiveExperiments(known *truth) []*experiment {
	const unlinkable, bounded, measured = history.ClaimUnlinkable, history.ClaimBounded, history.ClaimMeasured
	uploadClaim := bounded
	for _, recovered := range known.recoveries {
		if len(recovered.holders.nodes) < minHolderCount {
			uploadClaim = measured
		}
	}
	relayCount := len(known.views)
	singles := known.listCoalitions(1, false)
	experiments := []*experiment{
		{name: "one relay", coalitions: singles, askerClaim: unlinkable, pairClaim: bounded, isItemized: true},
		{
			name: "one relay, cells of two classes", coalitions: singles,
			pairClaim: unlinkable, pairCount: claimedPairCount, isAcrossClasses: true,
		},
		{
			name: "one relay, cells that it served", coalitions: singles,
			askerClaim: measured, pairClaim: measured, selectCells: groupByExit, isAcrossClasses: true,
		},
		{
			name: "one relay, uploaded cells", coalitions: singles,
			askerClaim: uploadClaim, pairClaim: uploadClaim, isAboutUploads: true,
		},
		{
			name: "one relay, uploaded cells of two blocks", coalitions: singles,
			pairClaim: uploadClaim, pairCount: crossBlockPairCount, isAboutUploads: true, isAcrossBlocks: true,
		},
		{
			name: "one relay that sees all connection times", coalitions: known.listCoalitions(1, true),
			askerClaim: measured, pairClaim: measured,
		},
	}
	sizes := mapSlice(colludingPercentages, func(percentage int) int {
		return int(math.Round(float64(percentage*relayCount) / 100))
	})
	for _, size := range slices.Compact(sizes) {
		if size > 1 {
			experiments = append(experiments, newCoalitionExperiment(known.listCoalitions(size, false)))
		}
	}
	return experiments
}

// listCoalitions returns runs of size consecutive relays, so that all relays collude about equally often: every
// distinct run of a small roster, and runs that follow each other in a large one. A single relay has its own index.
func (r *runLogs) listCoalitions(size int, seesAllConnections bool) (coalitions []*coalition) {
	relayCount, step := len(r.views), 1
	if relayCount > maxOverlappingRelayCount || size == relayCount {
		step = size
	}
	var allConnections *contactIndex
	if seesAllConnections {
		allConnections = indexContacts(r.views)
	}
	for first := 0; first < relayCount; first += step {
		memberIndices := make([]int, size)
		for offset := range memberIndices {
			memberIndices[offset] = (first + offset) % relayCount
		}
		pooled := r.newCoalition(memberIndices)
		pooled.contactIndex = cmp.Or(allConnections, pooled.contactIndex)
		coalitions = append(coalitions, pooled)
	}
	return coalitions
}

// runExperiments runs every experiment on every block from firstHeight on.
func runExperiments(known *truth, experiments []*experiment, firstHeight, seed uint64) (results []history.Linkability) {
	for index, current := range experiments {
		for first, guesser := range current.coalitions {
			random := rand.New(rand.NewPCG(seed, uint64(index*len(known.views)+first)))
			runner := &trialRunner{guesser: guesser, random: random, askers: askerTally{}, pairs: pairTally{}}
			current.runners = append(current.runners, runner)
		}
	}
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	var previousUploaded []sample
	for height := firstHeight; height <= known.head; height++ {
		samples, askers := known.listSamples(height)
		uploaded := selectUploaded(samples)
		for _, current := range experiments {
			if recovered, found := known.recoveries[height]; !current.isAboutUploads {
				current.startBlockTrials(&workers, samples, askers, int(known.head+1-firstHeight))
			} else if found {
				current.startBlockTrials(&workers, current.listUploadPopulation(previousUploaded, uploaded), recovered.holders, len(known.recoveries))
			}
		}
		previousUploaded = uploaded
		_ = workers.Wait() // No function of the group fails.
	}
	for _, current := range experiments {
		results = append(results, current.listResults()...)
	}
	return results
}

// startBlockTrials starts one block's share of the trials. Each trial draws its cells independently.
// Only the few uploaded cells get more trials than there are cells.
func (e *experiment) startBlockTrials(workers *errgroup.Group, samples []sample, askers anonymitySet, blockCount int) {
	askerTrialCount, pairTrialCount, shareCount := defaultTrialCount, cmp.Or(e.pairCount, defaultTrialCount), blockCount*len(e.coalitions)
	if first := e.coalitions[0]; len(first.members) == 1 {
		askerTrialCount = chanceSuccessCount * len(askers.nodes)
	} else if len(first.views) > maxOverlappingRelayCount {
		askerTrialCount, pairTrialCount = largeCoalitionTrialCount, largeCoalitionTrialCount
	}
	if e.askerClaim == history.ClaimMeasured {
		askerTrialCount = min(askerTrialCount, maxMeasuredTrialCount)
	}
	populations := slices.Repeat([][]sample{samples}, len(e.coalitions))
	if e.selectCells != nil {
		populations = e.selectCells(samples, len(e.coalitions))
	}
	for index, population := range populations {
		if len(population) == 0 {
			continue
		}
		maxTrialCount := min(len(samples)/len(e.coalitions), len(population))
		if e.isAboutUploads {
			maxTrialCount = math.MaxInt
		}
		workers.Go(func() error {
			runner := e.runners[index]
			if e.askerClaim != "" {
				runner.runAskerTrials(population, askers, min(askerTrialCount/shareCount+1, maxTrialCount))
			}
			runner.runPairTrials(population, min(pairTrialCount/shareCount+2, maxTrialCount), e.admitsPairs)
			return nil
		})
	}
}

// admitsPairs reports whether first is compared with sibling, which has its asker, and with decoy, which has another.
func (e *experiment) admitsPairs(first, sibling, decoy sample) bool {
	switch {
	case e.isAcrossBlocks && (sibling.height == first.height || decoy.height != sibling.height):
		return false
	case !e.isAcrossBlocks && decoy.shardIndex == first.shardIndex: // Two cells of one shard never have one asker.
		return false
	case e.isAboutUploads: // A node retains cells of one group of shards.
		return decoy.shardIndex/retentionGroupSize == sibling.shardIndex/retentionGroupSize
	case e.isAcrossClasses:
		return first.getClass() != sibling.getClass() && first.getClass() != decoy.getClass()
	}
	return true
}

func selectUploaded(samples []sample) (uploaded []sample) {
	for _, requested := range samples {
		if len(requested.arrivals) > 0 {
			uploaded = append(uploaded, requested)
		}
	}
	return uploaded
}

func groupByExit(samples []sample, relayCount int) [][]sample {
	groups := make([][]sample, relayCount)
	for _, requested := range samples {
		exitIndices := mapSlice(requested.circuits, func(circuit *exitCircuit) int32 { return circuit.exitIndex })
		slices.Sort(exitIndices)
		for _, exitIndex := range slices.Compact(exitIndices) {
			groups[exitIndex] = append(groups[exitIndex], requested)
		}
	}
	return groups
}

func (e *experiment) listResults() (results []history.Linkability) {
	addResult := func(name string, question history.Question, claim history.Claim, outcome score) {
		if outcome.chanceSum > 0 {
			results = append(results, history.Linkability{
				Coalition: name, Question: question, Claim: claim,
				Trials: outcome.trialCount, Successes: outcome.successCount,
				Chance: outcome.chanceSum / float64(outcome.trialCount),
			})
		}
	}
	askers, pairs, ruleGain := askerTally{}, pairTally{}, minRuleGain
	for _, runner := range e.runners {
		askers.addTally(runner.askers)
		pairs.addTally(runner.pairs)
	}
	if e.isAboutUploads {
		ruleGain = 1 // These trials resolve gains below the bound, which the figure must show.
	}
	total, byExposure := askers.computeScores(ruleGain)
	addResult(e.name, history.QuestionPair, e.pairClaim, pairs.computeScore())
	addResult(e.name, history.QuestionAsker, e.askerClaim, total)
	if e.isItemized {
		for index, part := range byExposure {
			addResult(e.name+": "+exposureNames[index], history.QuestionAsker, history.ClaimMeasured, part)
		}
	}
	return results
}
