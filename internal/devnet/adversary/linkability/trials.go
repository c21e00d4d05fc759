package linkability

import (
	"math/rand/v2"
	"slices"

	"github.com/baltra/dasnet/internal/square"
)

// trialRunner asks one coalition the questions of one experiment.
type trialRunner struct {
	guesser *coalition
	random  *rand.Rand
	askers  askerTally
	pairs   pairTally
}

func (r *trialRunner) runAskerTrials(population []sample, askers anonymitySet, trialCount int) {
	split := r.guesser.newBaseline(askers, population[0].height)
	draws := make([]int32, trialCount) // Drawn first, so that each cell is guessed once and in memory order.
	for index := range draws {
		draws[index] = r.random.Int32N(int32(len(population)))
	}
	slices.Sort(draws)
	var seedGuess askerGuess
	var guessedCell cell
	for len(draws) > 0 {
		asked, drawCount := population[draws[0]], 1
		for drawCount < len(draws) && draws[drawCount] == draws[0] {
			drawCount++
		}
		draws = draws[drawCount:]
		if asked.cell != guessedCell { // The samples of one seed are adjacent.
			guessedCell = asked.cell
			seedGuess = r.guesser.guessAsker(asked.cell)
		}
		guess, chance := seedGuess, 0.0
		r.guesser.guessUploader(&guess, asked.arrivals)
		suspects := split.listSuspects(guess.isServed)
		if _, isSuspected := slices.BinarySearch(suspects, asked.owner); isSuspected {
			chance = 1 / float64(len(suspects))
		}
		r.askers.addTrials(r.random, asked, &guess, chance, drawCount)
	}
}

// runPairTrials draws a cell, another cell of its asker and a cell of another asker, and shows the
// two pairs separately.
func (r *trialRunner) runPairTrials(population []sample, trialCount int, admitsPairs func(_, _, _ sample) bool) {
	for range trialCount / 2 {
		index, decoy := r.random.IntN(len(population)), population[r.random.IntN(len(population))]
		first, siblings := population[index], listSiblings(population, index)
		if len(siblings) == 0 || decoy.owner == first.owner {
			continue
		}
		sibling := population[siblings[r.random.IntN(len(siblings))]]
		if !admitsPairs(first, sibling, decoy) {
			continue
		}
		for _, second := range []sample{sibling, decoy} {
			r.pairs.addTrial(first, second, r.guesser.comparePair(first.challenge, second.challenge))
		}
	}
}

// listSiblings returns the indices of the other samples with the owner of population[index].
func listSiblings(population []sample, index int) (siblings []int) {
	end := min(index+square.ShardCount, len(population))
	for neighbor := max(index-square.ShardCount, 0); neighbor < end; neighbor++ {
		if neighbor != index && population[neighbor].owner == population[index].owner {
			siblings = append(siblings, neighbor)
		}
	}
	return siblings
}
