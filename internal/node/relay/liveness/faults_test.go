package liveness

import (
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/peers"
	"github.com/baltra/dasnet/internal/node/relay/rounds"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service"
)

var upState = peerState{incarnation: 1, firstHeardAt: 1, weight: lightproto.FullWeight}

// newTestMonitor returns the monitor of relay 0, with all relays up.
func newTestMonitor(relayCount int) *Monitor {
	runtime := &service.Runtime{Config: service.Config{Logger: slog.New(slog.DiscardHandler), Network: &roster.Network{}}}
	runtime.Network.Relays = slices.Grow(runtime.Network.Relays, relayCount)[:relayCount]
	return &Monitor{links: &peers.Links{Runtime: runtime, Rounds: rounds.NewScheduler(runtime, 0)}, relays: slices.Repeat([]peerState{upState}, relayCount), now: time.Minute}
}

func (m *Monitor) advanceClock(duration time.Duration) {
	time.Sleep(duration)
	m.now += duration
	m.checkFaults()
	m.limitExclusions()
}

// pushBlock lasts 4 s. The pushes of the last lateCount relays follow the others' by lag.
func (m *Monitor) pushBlock(height uint64, lateCount int, lag time.Duration) {
	m.RecordPushQuorum(height, 250*time.Millisecond, append(slices.Repeat([]bool{true}, len(m.relays)-lateCount), make([]bool, lateCount)...))
	m.advanceClock(lag)
	for relayIndex := range m.relays {
		m.RecordPush(relayIndex, height)
	}
	m.advanceClock(0)
	m.advanceClock(4*time.Second - lag)
}

func TestCancelledExclusionsDoNotLengthenTheNextOne(t *testing.T) {
	const downIndex, slowIndex = 1, 2
	for name, recordFault := range map[string]func(m *Monitor, height uint64){
		"trailing": func(m *Monitor, height uint64) { m.pushBlock(height, 1, time.Second) },
		"missed": func(m *Monitor, _ uint64) {
			m.advanceClock(2 * time.Second)
			m.RecordMiss(slowIndex)
			m.limitExclusions()
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := newTestMonitor(3)
				m.relays[downIndex] = peerState{}
				for height := range uint64(10) {
					if recordFault(m, height+1); !m.relays[slowIndex].isUp() {
						t.Fatalf("relay %d is excluded while a third of the relays is down", slowIndex)
					}
				}
				if rating := m.relays[slowIndex].getRating(); name == "trailing" && rating != lightproto.FullWeight {
					t.Errorf("relay %d has the rating %d instead of its exclusion, expected %d", slowIndex, rating, lightproto.FullWeight)
				}
				m.relays[downIndex] = upState
				recordFault(m, 11)
				if duration := m.relays[slowIndex].excludedUntil - m.now; duration != minExclusion {
					t.Errorf("the first effective exclusion lasts %v, expected %v", duration, minExclusion)
				}
			})
		})
	}
}

func TestTrailingRelaysAreExcludedOnlyAsFarAsTheSlackAllows(t *testing.T) {
	const relayCount, trailingCount = 60, 20
	synctest.Test(t, func(t *testing.T) {
		for load, expectedCount := range map[int32]int{10: trailingCount, 60: 8, 68: 1, 70: 0, 100: 0} {
			m := newTestMonitor(relayCount)
			m.networkLoad.Store(load)
			for height := uint64(1); height <= 5; height++ {
				m.pushBlock(height, trailingCount, 2600*time.Millisecond)
			}
			table := m.buildTable()
			if count := table.DownRelays.Count(); count != expectedCount || table.ratings[relayCount-1] == 0 {
				t.Errorf("load %d: %d exclusions and the rating %d, expected %d and a report", load, count, table.ratings[relayCount-1], expectedCount)
			}
		}
	})
}

func TestRatingFollowsTheLesserOfTwoLags(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for lags, expected := range map[[2]time.Duration]relayproto.Rating{
			{25 * time.Millisecond, 25 * time.Millisecond}: 0, {0, 500 * time.Millisecond}: 0, {500 * time.Millisecond, 0}: 0,
			{85 * time.Millisecond, 500 * time.Millisecond}: 8, {250 * time.Millisecond, 250 * time.Millisecond}: lightproto.FullWeight,
		} {
			m := newTestMonitor(6)
			m.pushBlock(1, 1, lags[0])
			if m.pushBlock(2, 1, lags[1]); m.relays[5].getRating() != expected {
				t.Errorf("the rating after the lags %v is %d, expected %d", lags, m.relays[5].getRating(), expected)
			}
		}
	})
}

func TestMinorityCannotChooseTheNetworkLoad(t *testing.T) {
	for _, test := range []struct{ honestLoad, claimedLoad int }{{10, 100}, {90, 0}} {
		m := newTestMonitor(12)
		for index := range m.relays {
			if m.relays[index].load = test.honestLoad; index >= 8 {
				m.relays[index].load = test.claimedLoad
			}
		}
		if load := m.findNetworkLoad(); load != test.honestLoad {
			t.Errorf("a third claims %d and makes the load %d, expected %d", test.claimedLoad, load, test.honestLoad)
		}
	}
}

func TestNetworkLacksSlackOnceOverAThirdOfTheRelaysDo(t *testing.T) {
	m := newTestMonitor(12)
	for index := 7; index < len(m.relays); index++ {
		m.relays[index].load = relayproto.FullLoad
	}
	if load := m.findNetworkLoad(); load != relayproto.FullLoad {
		t.Errorf("the load is %d with 5 of 12 relays saturated, expected %d", load, relayproto.FullLoad)
	}
}

func TestWeightFollowsHalfOfTheRelaysAndLeavesNoShareAboveItsBound(t *testing.T) {
	const relayCount = 20 // Their weights may fall by 64 in all.
	for _, test := range []struct {
		ratingCount, idleCount int
		expected               float64
	}{{relayCount/2 - 1, 0, 16}, {relayCount/2 + 1, 0, 0}, {relayCount - 1, 3, 0}, {relayCount - 1, 4, 16}} {
		m := newTestMonitor(relayCount)
		for index := range test.ratingCount {
			m.relays[index+1].ratingOfSelf = lightproto.FullWeight
		}
		for index := range test.idleCount {
			m.relays[index+1].weight = 0
		}
		for range 10 {
			m.adjustWeight()
		}
		if weight := m.relays[0].weight; weight != test.expected {
			t.Errorf("%+v: the weight is %v", test, weight)
		}
	}
}

// A relay that alternated its weight would otherwise cause hints and new circuits without limit.
func TestWeightOfAPeerRisesOnlyWithTheBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newTestMonitor(6)
		m.handleHeartbeat(1, relayproto.Heartbeat{Incarnation: 1})
		for height := range uint64(16) {
			m.handleHeartbeat(1, relayproto.Heartbeat{Incarnation: 1, Weight: lightproto.FullWeight})
			m.pushBlock(height+1, 0, 0)
		}
		if weight := m.buildTable().Weights[1]; weight != 2 {
			t.Errorf("the weight is %d after 16 blocks, expected 2", weight)
		}
	})
}

func TestSlightlySlowRelayLeavesTheBudgetToSlowerOnes(t *testing.T) {
	for rating, expected := range map[relayproto.Rating]float64{4: lightproto.FullWeight, 12: 4} {
		m := newTestMonitor(20)
		for index := range m.relays[1:] {
			m.relays[index+1].ratingOfSelf = rating
		}
		m.relays[1].weight, m.relays[2].weight = 0, 0 // They use half of the budget.
		if m.adjustWeight(); m.relays[0].weight != expected {
			t.Errorf("the weight at rating %d is %v, expected %v", rating, m.relays[0].weight, expected)
		}
	}
}

func TestFirstExclusionMovesSubscribersOnlyIntoSlack(t *testing.T) {
	const slowIndex = 1
	for load, expected := range map[int32]relayproto.Rating{10: relayproto.RatingExcluded, 70: 0} {
		m := newTestMonitor(60)
		m.now = time.Second
		m.networkLoad.Store(load)
		m.RecordMiss(slowIndex)
		if rating := m.relays[slowIndex].getRating(); rating != expected {
			t.Errorf("the rating at load %d is %d, expected %d", load, rating, expected)
		}
	}
}

func TestBlocksThatHonestRelaysOmitLowerNoRating(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newTestMonitor(6)
		for height := range uint64(5) {
			m.RecordPushQuorum(height+1, 250*time.Millisecond, []bool{true, true, true, false, false, false})
			m.advanceClock(2 * time.Second)
		}
		m.pushBlock(6, 3, 0)
		for index := range m.relays {
			if state := &m.relays[index]; !state.isUp() || state.getRating() != 0 || state.faultAt != 0 {
				t.Errorf("relay %d has the rating %d and a fault at %v, expected neither", index, state.getRating(), state.faultAt)
			}
		}
	})
}
