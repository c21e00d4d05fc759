package liveness

import (
	"log/slog"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/peers"
	"github.com/baltra/dasnet/internal/node/relay/rounds"
	"github.com/baltra/dasnet/internal/protocol/budget"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service"
)

var upState = peerState{incarnation: 1, firstHeardAt: 1, weight: lightproto.FullWeight}

// newTestMonitor returns the monitor of relay 0, with all relays up.
func newTestMonitor(relayCount int) *Monitor {
	runtime := &service.Runtime{Config: service.Config{Logger: slog.New(slog.DiscardHandler), Network: &roster.Network{}}, Budgets: budget.NewAccounts(budget.Sizes{})}
	runtime.Network.Relays = slices.Grow(runtime.Network.Relays, relayCount)[:relayCount]
	return &Monitor{links: &peers.Links{Runtime: runtime, Rounds: rounds.NewScheduler(runtime, 0)}, relays: slices.Repeat([]peerState{upState}, relayCount), roundTrips: make([]roundTripMeter, relayCount), now: time.Minute}
}

func (m *Monitor) advanceClock(duration time.Duration) {
	time.Sleep(duration)
	m.now += duration
	m.checkFaults()
	m.limitExclusions()
}

// pushBlock lasts 4 s. The pushes of the last lateCount relays follow the others' by lag.
func (m *Monitor) pushBlock(height uint64, lateCount int, lag time.Duration) {
	m.RecordPushQuorum(height, append(slices.Repeat([]bool{true}, len(m.relays)-lateCount), make([]bool, lateCount)...))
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
				if weight := m.buildTable().Weights[slowIndex]; weight != relayproto.MinWeight {
					t.Errorf("relay %d has the weight %d instead of its exclusion, expected %d", slowIndex, weight, relayproto.MinWeight)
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
			m.peakLoad.Store(load)
			for height := uint64(1); height <= 5; height++ {
				m.pushBlock(height, trailingCount, 2600*time.Millisecond)
			}
			table := m.buildTable()
			if count := table.DownRelays.Count(); count != expectedCount || table.ratings[relayCount-1] == relayproto.RatingTimely {
				t.Errorf("load %d: %d exclusions and the rating %d, expected %d and a report", load, count, table.ratings[relayCount-1], expectedCount)
			}
		}
	})
}

func TestRatingFollowsTheLesserOfTwoLags(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for lags, expected := range map[[2]time.Duration]relayproto.Rating{
			{600 * time.Millisecond, 600 * time.Millisecond}: relayproto.RatingTimely, {0, 2 * time.Second}: relayproto.RatingTimely, {2 * time.Second, 0}: relayproto.RatingTimely,
			{trailingLag, 2 * time.Second}: relayproto.RatingTrailing,
		} {
			m := newTestMonitor(6)
			m.peakLoad.Store(relayproto.FullLoad)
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
		if load := m.findNetworkLoad(getLoad); load != test.honestLoad {
			t.Errorf("a third claims %d and makes the load %d, expected %d", test.claimedLoad, load, test.honestLoad)
		}
	}
}

func TestNetworkLacksSlackOnceOverAThirdOfTheRelaysDo(t *testing.T) {
	m := newTestMonitor(12)
	for index := 7; index < len(m.relays); index++ {
		m.relays[index].load = relayproto.FullLoad
	}
	if load := m.findNetworkLoad(getLoad); load != relayproto.FullLoad {
		t.Errorf("the load is %d with 5 of 12 relays saturated, expected %d", load, relayproto.FullLoad)
	}
}

func TestWeightFallsGraduallyAndLeavesNoShareAboveItsBound(t *testing.T) {
	const relayCount = 12
	for _, trailingCount := range []int{1, 6} {
		m, remainingShare := newTestMonitor(relayCount), 1.0
		for index := trailingCount; index < relayCount; index++ {
			m.relays[index].ratingOfSelf = relayproto.RatingTrailing
		}
		for range 100 {
			dismissedShare := m.adjustWeights()
			if remainingShare *= 1 - dismissedShare; dismissedShare > 0.12 {
				t.Fatalf("%.2f of the subscribers are dismissed in one tick, expected at most 0.12", dismissedShare)
			}
			for index := range trailingCount {
				m.relays[index].weight = m.relays[0].weight
			}
		}
		weight := int(m.relays[0].weight)
		// Relays that lower their weights in the same tick may together overshoot by one unit each.
		highestRatio := float64(relayCount*lightproto.FullWeight) / float64(trailingCount*(weight+1)+(relayCount-trailingCount)*lightproto.FullWeight)
		if highestRatio > lightproto.MaxShareRatio || weight > 10 || math.Abs(remainingShare-m.relays[0].weight/lightproto.FullWeight) > 0.001 {
			t.Errorf("%d trailing relays: weight %d, highest share %.2f x uniform, %.2f of the subscribers left", trailingCount, weight, highestRatio, remainingShare)
		}
	}
}

func TestWeightIgnoresTheRatingsOfAMinority(t *testing.T) {
	const relayCount = 20
	m := newTestMonitor(relayCount)
	for index := range relayCount/2 - 1 {
		m.relays[index+1].ratingOfSelf = relayproto.RatingExcluded
	}
	if dismissedShare := m.adjustWeights(); dismissedShare != 0 || m.relays[0].weight != lightproto.FullWeight {
		t.Errorf("the weight is %v and the dismissed share %v, expected %d and 0", m.relays[0].weight, dismissedShare, lightproto.FullWeight)
	}
}

// A relay that alternated its weight would otherwise cause hints and new circuits without limit.
func TestWeightOfAPeerRisesOnlyWithTheTicks(t *testing.T) {
	m := newTestMonitor(6)
	m.handleHeartbeat(1, relayproto.Heartbeat{Incarnation: 1})
	for range 16 {
		m.handleHeartbeat(1, relayproto.Heartbeat{Incarnation: 1, Weight: lightproto.FullWeight})
		m.adjustWeights()
	}
	if weight := m.buildTable().Weights[1]; weight != 2 {
		t.Errorf("the weight is %d after 16 ticks, expected 2", weight)
	}
}

func TestFirstExclusionMovesSubscribersOnlyIntoSlack(t *testing.T) {
	const slowIndex = 1
	for load, expected := range map[int32]relayproto.Rating{10: relayproto.RatingExcluded, 70: relayproto.RatingTimely} {
		m := newTestMonitor(60)
		m.now = time.Second
		m.peakLoad.Store(load)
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
			m.RecordPushQuorum(height+1, []bool{true, true, true, false, false, false})
			m.advanceClock(2 * time.Second)
		}
		m.pushBlock(6, 3, 0)
		for index := range m.relays {
			if state := &m.relays[index]; !state.isUp() || state.getRating() != relayproto.RatingTimely || state.faultAt != 0 {
				t.Errorf("relay %d has the rating %d and a fault at %v, expected neither", index, state.getRating(), state.faultAt)
			}
		}
	})
}

// The load falls between two blocks, just when the slowest relays are furthest behind.
func TestIdleTimeBetweenBlocksIsNoSlackForAnExclusion(t *testing.T) {
	m := newTestMonitor(12)
	setLoad := func(load int, elapsed time.Duration) {
		for index := range m.relays {
			m.relays[index].load = load
		}
		m.updateLoads(elapsed)
	}
	setLoad(80, time.Second)
	if setLoad(30, 3*time.Second); m.canReplace(&m.relays[1]) || m.StretchLag(time.Second, time.Minute) < 3*time.Second {
		t.Errorf("a lag of 1s is stretched to %v 3s after a load of 80, expected at least 3s and no replacement", m.StretchLag(time.Second, time.Minute))
	}
	if setLoad(30, 12*time.Second); !m.canReplace(&m.relays[1]) || m.StretchLag(time.Second, time.Minute) != time.Second {
		t.Errorf("a lag of 1s is stretched to %v 15s after a load of 80, expected no stretch and a replacement", m.StretchLag(time.Second, time.Minute))
	}
}

func TestFailoverLeavesNoSlackForFurtherExclusions(t *testing.T) {
	for failedCount, expected := range map[int]bool{1: true, 16: false} {
		m := newTestMonitor(64)
		for index := range failedCount {
			m.addFailoverLoad(&m.relays[1+index])
		}
		if m.updateLoads(0); (m.StretchLag(time.Second, time.Minute) == time.Second) != expected {
			t.Errorf("a lag of 1s is stretched to %v after %d failures", m.StretchLag(time.Second, time.Minute), failedCount)
		}
	}
}
