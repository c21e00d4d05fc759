package frontend

import (
	"maps"
	"slices"
	"testing"
	"time"
)

func TestJoinsBeyondTheBurstAreSpreadAtTheJoinRate(t *testing.T) {
	const deferredCount = 10 * joinRate
	schedule, start := newJoinSchedule(1), time.Now()
	countsBySecond := map[time.Duration]int{}
	for index := range joinBurst + deferredCount {
		c := &client{connectedAt: start}
		delay := schedule.admit(c, start)
		if (delay == 0) != (index < joinBurst) {
			t.Fatalf("join %d has delay %v, expected none for exactly the first %d", index, delay, joinBurst)
		}
		if delay > 0 {
			countsBySecond[delay/time.Second]++
			if schedule.admit(c, start.Add(delay-time.Millisecond)) == 0 {
				t.Fatalf("join %d was admitted before its delay of %v", index, delay)
			}
		}
	}
	if maxCount := slices.Max(slices.Collect(maps.Values(countsBySecond))); maxCount > joinRate+1 || len(countsBySecond) > 11 {
		t.Errorf("returns by second: %v, expected %d in each", countsBySecond, joinRate)
	}
	if delay := schedule.admit(&client{connectedAt: start.Add(-2 * joinPeriod)}, start); delay != 0 {
		t.Errorf("a failover has delay %v, expected none", delay)
	}
	for c, returnAt := range schedule.returnTimes {
		if delay := schedule.admit(c, returnAt); delay != 0 {
			t.Fatalf("a node that returned on time has delay %v, expected none", delay)
		}
	}
}

func TestDepartedNodesDelayNoLaterJoin(t *testing.T) {
	schedule, start := newJoinSchedule(1), time.Now()
	for range 100 * joinRate {
		c := &client{connectedAt: start}
		schedule.admit(c, start)
		schedule.cancel(c)
	}
	if delay := schedule.admit(&client{connectedAt: start}, start); delay != minJoinDelay {
		t.Errorf("delay is %v, expected %v", delay, minJoinDelay)
	}
}
