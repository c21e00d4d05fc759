package upload

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/server/recovery"
)

func TestRepeatedRecoveryCallsBackOffAndWaitForADelivery(t *testing.T) {
	for deliverySeconds, expected := range map[int64][]int64{0: {0, 10, 40, 130, 220}, 13: {0, 13, 43, 133, 223}, 300: {0, 23, 66, 169, 272}} {
		schedule := callSchedule{calls: map[onion.CalledBlock]recoveryCall{}}
		var broadcastSeconds []int64
		for second := range int64(300) {
			round := schedule.advance(time.Unix(second, 0), recovery.OpenCalls{{}: true}, recovery.Activity{IsDelivering: second < deliverySeconds})
			if len(round.due) > 0 {
				broadcastSeconds = append(broadcastSeconds, second)
			} else if round.calledBefore.Unix() != second-1 || len(round.all) != 1 {
				t.Errorf("at second %d, clients since second %d are called for %v", second, round.calledBefore.Unix(), round.all)
			}
		}
		if !slices.Equal(broadcastSeconds, expected) {
			t.Errorf("with a delivery of %d s, all clients were called at %v, expected %v", deliverySeconds, broadcastSeconds, expected)
		}
	}
}

func TestNewCallsWaitBrieflyForThoseBeingChecked(t *testing.T) {
	schedule, open := callSchedule{calls: map[onion.CalledBlock]recoveryCall{}}, recovery.OpenCalls{}
	blockCounts := map[int]int{}
	for tick := range 15 {
		open[onion.CalledBlock{Height: uint64(tick)}] = true
		now := time.Unix(0, 0).Add(time.Duration(tick) * callTickInterval)
		if round := schedule.advance(now, open, recovery.Activity{IsChecking: tick < 14}); len(round.due) > 0 {
			blockCounts[tick] = len(round.due)
		}
	}
	if expected := map[int]int{10: 11, 14: 4}; !maps.Equal(blockCounts, expected) {
		t.Errorf("called %v blocks by tick, expected %v", blockCounts, expected)
	}
}

func TestCallIsNotRepeatedWhileItsBlockIsBeingDispersed(t *testing.T) {
	dispersing, overdue := onion.CalledBlock{Height: 1}, onion.CalledBlock{Height: 2}
	schedule, repeatSeconds := callSchedule{calls: map[onion.CalledBlock]recoveryCall{}}, map[onion.CalledBlock]int64{}
	for second := range int64(35) {
		activity := recovery.Activity{Dispersing: recovery.OpenCalls{dispersing: second < 30}}
		for _, block := range schedule.advance(time.Unix(second, 0), recovery.OpenCalls{dispersing: true, overdue: true}, activity).repeated {
			repeatSeconds[block] = second
		}
	}
	if expected := map[onion.CalledBlock]int64{dispersing: 30, overdue: 10}; !maps.Equal(repeatSeconds, expected) {
		t.Errorf("calls were repeated at the seconds %v, expected %v", repeatSeconds, expected)
	}
}
