package knownissuetest

import (
	"errors"
	"testing"
)

// failureRecorder counts the failures that are reported to it.
type failureRecorder struct {
	testing.TB
	failureCount int
}

func (r *failureRecorder) Errorf(string, ...any) { r.failureCount++ }

func TestExpectFailureFailsOnlyWithoutViolation(t *testing.T) {
	for violation, expectedCount := range map[error]int{nil: 1, errors.New("wrong verdict"): 0} {
		recorder := &failureRecorder{TB: t}
		ExpectFailure(recorder, violation)
		if recorder.failureCount != expectedCount {
			t.Errorf("violation %v: %d failures, expected %d", violation, recorder.failureCount, expectedCount)
		}
	}
}
