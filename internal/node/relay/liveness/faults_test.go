package liveness

import (
	"log/slog"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/peers"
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
	return &Monitor{links: &peers.Links{Runtime: runtime}, relays: slices.Repeat([]peerState{upState}, relayCount), weight: lightproto.FullWeight}
}

func TestCancelledExclusionsDoNotLengthenTheNextOne(t *testing.T) {
	const downIndex, slowIndex = 1, 2
	for name, recordFault := range map[string]func(m *Monitor, height uint64){
		"trailing": func(m *Monitor, height uint64) { m.RecordTrailing(height, []bool{true, true, false}) },
		"missed":   func(m *Monitor, _ uint64) { m.RecordMiss(slowIndex) },
	} {
		t.Run(name, func(t *testing.T) {
			m := newTestMonitor(3)
			m.relays[downIndex] = peerState{}
			pushLate := func(height uint64) {
				m.now += 2 * time.Second
				recordFault(m, height)
				m.RecordPush(slowIndex, height)
				m.limitExclusions()
			}
			for height := range uint64(10) {
				if pushLate(height + 1); !m.relays[slowIndex].isUp() {
					t.Fatalf("relay %d is excluded while a third of the relays is down", slowIndex)
				}
			}
			if weight := m.buildTable().Weights[slowIndex]; weight != relayproto.MinWeight {
				t.Errorf("relay %d has the weight %d instead of its exclusion, expected %d", slowIndex, weight, relayproto.MinWeight)
			}
			m.relays[downIndex] = upState
			pushLate(11)
			if duration := m.relays[slowIndex].excludedUntil - m.now; duration != minExclusion {
				t.Errorf("the first effective exclusion lasts %v, expected %v", duration, minExclusion)
			}
		})
	}
}

func TestTrailingRelaysAreExcludedOnlyAsFarAsTheSlackAllows(t *testing.T) {
	const relayCount, trailingCount = 60, 20
	for load, expectedCount := range map[int32]int{10: trailingCount, 60: 8, 68: 1, 70: 0, 100: 0} {
		m := newTestMonitor(relayCount)
		m.networkLoad.Store(load)
		isTimely := append(slices.Repeat([]bool{true}, relayCount-trailingCount), make([]bool, trailingCount)...)
		for height := uint64(1); height <= 5; height++ {
			m.now += 4 * time.Second
			m.RecordTrailing(height, isTimely)
			m.now += 2 * time.Second
			for relayIndex := range relayCount {
				m.RecordPush(relayIndex, height)
			}
		}
		table := m.buildTable()
		if count := table.DownRelays.Count(); count != expectedCount || table.ratings[relayCount-1] == relayproto.RatingTimely {
			t.Errorf("load %d: %d exclusions and the rating %d, expected %d and a report", load, count, table.ratings[relayCount-1], expectedCount)
		}
	}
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

func TestWeightFallsGraduallyAndLeavesNoShareAboveItsBound(t *testing.T) {
	const relayCount = 12
	for _, trailingCount := range []int{1, 6} {
		m, remainingShare := newTestMonitor(relayCount), 1.0
		for index := trailingCount; index < relayCount; index++ {
			m.relays[index].ratingOfSelf = relayproto.RatingTrailing
		}
		for range 100 {
			dismissedShare := m.adjustWeight()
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
		if highestRatio > maxShareRatio || weight > 10 || math.Abs(remainingShare-m.weight/lightproto.FullWeight) > 0.001 {
			t.Errorf("%d trailing relays: weight %d, highest share %.2f x uniform, %.2f of the subscribers left", trailingCount, weight, highestRatio, remainingShare)
		}
	}
}

func TestFirstExclusionMovesSubscribersOnlyIntoSlack(t *testing.T) {
	const slowIndex = 1
	for load, expected := range map[int32]relayproto.Rating{10: relayproto.RatingExcluded, 70: relayproto.RatingTimely} {
		m := newTestMonitor(60)
		m.now = time.Second
		m.networkLoad.Store(load)
		m.RecordMiss(slowIndex)
		if rating := m.relays[slowIndex].getRating(m.now); rating != expected {
			t.Errorf("the rating at load %d is %d, expected %d", load, rating, expected)
		}
	}
}
