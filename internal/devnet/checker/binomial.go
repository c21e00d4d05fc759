package checker

import "math"

// confidence is the level of every one-sided bound.
const confidence = 0.95

// binomialSample is the outcome of independent trials. 0 <= successes <= trials.
type binomialSample struct{ trials, successes int }

func (s binomialSample) computeRate() float64 { return float64(s.successes) / float64(s.trials) }

// countFailures returns the sample with successes and failures exchanged.
func (s binomialSample) countFailures() binomialSample {
	return binomialSample{s.trials, s.trials - s.successes}
}

// computeLowerTail returns P(X <= successes) for the given success probability.
func (s binomialSample) computeLowerTail(probability float64) float64 {
	trials, successes := float64(s.trials), float64(s.successes)
	switch {
	case s.successes >= s.trials || probability <= 0:
		return 1
	case probability >= 1:
		return 0
	case successes > trials*probability:
		// Sum the other tail, whose terms decrease.
		return 1 - binomialSample{s.trials, s.successes + 1}.computeUpperTail(probability)
	}
	term := math.Exp(computeLogFactorial(trials) - computeLogFactorial(successes) - computeLogFactorial(trials-successes) +
		successes*math.Log(probability) + (trials-successes)*math.Log1p(-probability))
	sum := 0.0
	for count := successes; term > sum*1e-16; count-- {
		sum += term
		term *= count / (trials - count + 1) * (1 - probability) / probability
	}
	return sum
}

// computeUpperTail returns P(X >= successes) for the given success probability.
func (s binomialSample) computeUpperTail(probability float64) float64 {
	return s.countFailures().computeLowerTail(1 - probability)
}

// computeUpperBound returns the exact (Clopper-Pearson) one-sided upper
// confidence bound on the success probability.
func (s binomialSample) computeUpperBound() float64 {
	low, high := s.computeRate(), 1.0
	for range 60 {
		if middle := (low + high) / 2; s.computeLowerTail(middle) > 1-confidence {
			low = middle
		} else {
			high = middle
		}
	}
	return high
}

func (s binomialSample) computeLowerBound() float64 {
	return 1 - s.countFailures().computeUpperBound()
}

func computeLogFactorial(value float64) float64 {
	logarithm, _ := math.Lgamma(value + 1)
	return logarithm
}
