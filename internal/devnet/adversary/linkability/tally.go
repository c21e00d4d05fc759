package linkability

import (
	"math/rand/v2"
)

// The guesser is calibrated by two-fold cross-validation. The seeds are split
// into two folds. For each kind of evidence, a fold's trials are scored with the
// rule or answer that did best in the other fold. A bad rule therefore cannot
// hide a leak by pulling the result below chance.
const (
	foldCount = 2
	// minRuleGain is the factor by which a rule must beat the baseline to replace it.
	minRuleGain = 1.25
)

func (s sample) getFold() int { return int(s.seed[0]) % foldCount }

// score is the outcome of some trials.
type score struct {
	trialCount, successCount int
	// chanceSum is the expected number of successes by chance.
	chanceSum float64
}

func (s *score) add(other score) {
	s.trialCount += other.trialCount
	s.successCount += other.successCount
	s.chanceSum += other.chanceSum
}

// askerEvidence is what the guesser's choice of a rule may depend on.
type askerEvidence struct {
	hasSuspects [ruleCount]bool
	purpose     purpose
	isServed    bool
	timingDoubt uint8
}

// askerOutcomes holds the outcome of each rule and, at index ruleCount, of the baseline.
type askerOutcomes struct {
	trialCount     int
	successCounts  [ruleCount + 1]int
	expectedCounts [ruleCount + 1]float64
}

func (o *askerOutcomes) add(other askerOutcomes) {
	o.trialCount += other.trialCount
	for applied := range o.successCounts {
		o.successCounts[applied] += other.successCounts[applied]
		o.expectedCounts[applied] += other.expectedCounts[applied]
	}
}

func getOrCreate[Key comparable, Value any](values map[Key]*Value, key Key) *Value {
	value := values[key]
	if value == nil {
		value = new(Value)
		values[key] = value
	}
	return value
}

type askerTally map[askerEvidence]*[foldCount][exposureCount]askerOutcomes

// addTrials draws trialCount suspects for each rule. chance is the baseline's success probability.
func (t askerTally) addTrials(random *rand.Rand, asked sample, guess *askerGuess, chance float64, trialCount int) {
	evidence := askerEvidence{isServed: guess.isServed, timingDoubt: guess.timingDoubt}
	probabilities := [ruleCount + 1]float64{ruleCount: chance}
	for applied, suspects := range &guess.suspects {
		evidence.hasSuspects[applied] = len(suspects) > 0
		probabilities[applied] = estimateFrequency(random, suspects, asked.owner)
	}
	for _, circuit := range guess.circuits {
		evidence.purpose = max(evidence.purpose, circuit.purpose)
	}
	outcomes := &getOrCreate(t, evidence)[asked.getFold()][asked.getExposure()]
	outcomes.trialCount += trialCount
	for range trialCount {
		draw := random.Float64()
		for applied, probability := range probabilities {
			if outcomes.expectedCounts[applied] += probability; draw < probability {
				outcomes.successCounts[applied]++
			}
		}
	}
}

// estimateFrequency returns the fraction of suspects that equal owner. Of a long
// list it reads a random cyclic window, which leaves the estimate unbiased.
func estimateFrequency(random *rand.Rand, suspects []nodeID, owner nodeID) float64 {
	const maxWindowLength = 128
	if len(suspects) == 0 {
		return 0
	}
	first, windowLength := random.IntN(len(suspects)), min(len(suspects), maxWindowLength)
	window, matchCount := suspects[first:min(first+windowLength, len(suspects))], 0
	for _, part := range [][]nodeID{window, suspects[:windowLength-len(window)]} {
		for _, suspect := range part {
			if suspect == owner {
				matchCount++
			}
		}
	}
	return float64(matchCount) / float64(windowLength)
}

func (t askerTally) addTally(other askerTally) {
	for evidence, folds := range other {
		sums := getOrCreate(t, evidence)
		for fold := range folds {
			for index, outcomes := range folds[fold] {
				sums[fold][index].add(outcomes)
			}
		}
	}
}

// computeScores uses a rule only if it beats the baseline by ruleGain.
func (t askerTally) computeScores(ruleGain float64) (total score, byExposure [exposureCount]score) {
	for _, folds := range t {
		for fold := range foldCount {
			best := selectRule(&folds[1-fold], ruleGain)
			for index, outcomes := range folds[fold] {
				part := score{outcomes.trialCount, outcomes.successCounts[best], outcomes.expectedCounts[ruleCount]}
				total.add(part)
				byExposure[index].add(part)
			}
		}
	}
	return total, byExposure
}

// selectRule returns ruleCount for the baseline.
func selectRule(calibration *[exposureCount]askerOutcomes, ruleGain float64) rule {
	var expectedCounts [ruleCount + 1]float64
	for _, outcomes := range calibration {
		for applied, count := range outcomes.expectedCounts {
			expectedCounts[applied] += count
		}
	}
	expectedCounts[ruleCount] *= ruleGain
	best := ruleCount
	for applied := range ruleCount {
		if expectedCounts[applied] > expectedCounts[best] {
			best = applied
		}
	}
	return best
}

type pairCounts struct{ sameCount, differentCount int }

type pairTally map[pairEvidence]*[foldCount]pairCounts

func (t pairTally) addTrial(first, second sample, evidence pairEvidence) {
	if counts := &getOrCreate(t, evidence)[first.getFold()]; first.owner == second.owner {
		counts.sameCount++
	} else {
		counts.differentCount++
	}
}

func (t pairTally) addTally(other pairTally) {
	for evidence, folds := range other {
		sums := getOrCreate(t, evidence)
		for fold, counts := range folds {
			sums[fold].sameCount += counts.sameCount
			sums[fold].differentCount += counts.differentCount
		}
	}
}

func (t pairTally) computeScore() (total score) {
	for _, folds := range t {
		for fold, counts := range folds {
			trialCount, successCount := counts.sameCount+counts.differentCount, counts.differentCount
			if calibration := folds[1-fold]; calibration.sameCount > calibration.differentCount {
				successCount = counts.sameCount
			}
			total.add(score{trialCount, successCount, float64(trialCount) / 2})
		}
	}
	return total
}
