package relay

import (
	"slices"
	"testing"
	"time"
)

func TestRepeatedRecoveryCallsBackOff(t *testing.T) {
	var call recoveryCall
	var broadcastSeconds []int64
	for second := range int64(300) {
		if calledBefore := call.advance(time.Unix(second, 0)); calledBefore.IsZero() {
			broadcastSeconds = append(broadcastSeconds, second)
		} else if calledBefore.Unix() != second-1 {
			t.Errorf("at second %d, clients since second %d are called", second, calledBefore.Unix())
		}
	}
	if expected := []int64{0, 10, 40, 130, 220}; !slices.Equal(broadcastSeconds, expected) {
		t.Errorf("all clients were called at %v, expected %v", broadcastSeconds, expected)
	}
}
