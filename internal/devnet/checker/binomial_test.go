package checker

import (
	"math"
	"testing"
)

func TestBinomialTailsMatchConvolution(t *testing.T) {
	const trials = 60
	for _, probability := range []float64{1e-4, 0.1, 1.0 / 3, 0.5, 0.7, 0.999} {
		mass := make([]float64, trials+1)
		mass[0] = 1
		for range trials {
			for count := trials; count > 0; count-- {
				mass[count] = mass[count]*(1-probability) + mass[count-1]*probability
			}
			mass[0] *= 1 - probability
		}
		below := 0.0
		for successes, term := range mass {
			sample := binomialSample{trials, successes}
			lower, upper := sample.computeLowerTail(probability), sample.computeUpperTail(probability)
			if math.Abs(lower-below-term) > 1e-9 || math.Abs(upper-1+below) > 1e-9 {
				t.Fatalf("%+v at %g: tails %g and %g, expected %g and %g", sample, probability, lower, upper, below+term, 1-below)
			}
			below += term
		}
	}
}

func TestConfidenceBoundsMatchClosedForms(t *testing.T) {
	for _, test := range []struct {
		sample       binomialSample
		lower, upper float64
	}{
		{binomialSample{1000, 0}, 0, 1 - math.Pow(0.05, 1e-3)},
		{binomialSample{20, 20}, math.Pow(0.05, 1.0/20), 1},
		{binomialSample{2, 1}, 1 - math.Sqrt(0.95), math.Sqrt(0.95)},
		{binomialSample{1e8, 5e7}, 0.5 - 1.644854*0.5e-4, 0.5 + 1.644854*0.5e-4}, // normal limit
	} {
		lower, upper := test.sample.computeLowerBound(), test.sample.computeUpperBound()
		if math.Abs(lower-test.lower) > 1e-7 || math.Abs(upper-test.upper) > 1e-7 {
			t.Errorf("%+v: bounds [%g, %g], expected [%g, %g]", test.sample, lower, upper, test.lower, test.upper)
		}
	}
}
