package relay

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
)

func TestOnlyAPersistentlyLateExitIsSlow(t *testing.T) {
	tracker, now := newPushTracker(6), time.Unix(1, 0)
	playRounds := func(roundCount int, delays ...time.Duration) {
		for range roundCount {
			for exitIndex, delay := range delays {
				tracker.recordArrival(exitIndex, header.Hash{}, now.Add(delay))
			}
			now = now.Add(roundDuration)
			tracker.scoreRounds(now, func(int) bool { return true })
		}
	}
	if playRounds(slowRoundCount, 0, 0); tracker.isSlow(5) {
		t.Error("a block that a minority pushed made another exit slow")
	}
	if playRounds(slowRoundCount, 0, time.Second, time.Second, time.Second, time.Second, 2*time.Second); tracker.isSlow(5) {
		t.Error("an exit is slow although all are spread out")
	}
	if playRounds(slowRoundCount-1, 0, 0, 0, 0, 0, 2*time.Second); tracker.isSlow(5) {
		t.Errorf("an exit is slow after %d late rounds", slowRoundCount-1)
	}
	if playRounds(1, 0, 0, 0, 0, 0); !tracker.isSlow(5) || tracker.isSlow(4) {
		t.Error("expected only the exit that was late or absent to be slow")
	}
	if playRounds(recoveryRoundCount, 0, 0, 0, 0, 0, 0); tracker.isSlow(5) {
		t.Error("a punctual exit is still slow")
	}
}
