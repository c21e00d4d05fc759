package history

import (
	"reflect"
	"testing"
)

func TestSeriesBuilderAlignsColumnsAndContinuesAfterTakeSamples(t *testing.T) {
	var builder SeriesBuilder
	expectSamples := func(expectedStart Time, expected Samples) {
		t.Helper()
		if start, samples := builder.TakeSamples(); start != expectedStart || !reflect.DeepEqual(samples, expected) {
			t.Errorf("samples from %d are %v, expected %v from %d", start, samples, expected, expectedStart)
		}
	}
	builder.AddReading(1_000, map[string]int64{"early": 5, "constant": 1})
	builder.AddReading(2_600, map[string]int64{"early": 7, "constant": 1})
	builder.AddReading(4_200, map[string]int64{"early": 7, "constant": 1, "late": 3})
	expectSamples(1_000, Samples{IntervalsMS: []int64{1, 2}, Increases: map[string][]int64{"early": {2, 0}, "late": {0, 3}}})
	builder.AddReading(5_000, map[string]int64{"early": 7, "late": 4})
	expectSamples(4_000, Samples{IntervalsMS: []int64{1}, Increases: map[string][]int64{"late": {1}}})
}
