package liveness

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/peers"
	"github.com/baltra/dasnet/internal/node/relay/rounds"
	"github.com/baltra/dasnet/internal/protocol/budget"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service"
)

var upState = peerState{incarnation: 1, firstHeardAt: 1, weight: lightproto.FullWeight, probationCount: 1}

// newTestMonitor returns the monitor of relay 0, with all relays up.
func newTestMonitor(relayCount int) *Monitor {
	runtime := &service.Runtime{Config: service.Config{Logger: slog.New(slog.DiscardHandler), Network: &roster.Network{}}, Budgets: budget.NewAccounts(budget.Sizes{})}
	runtime.Network.Relays = slices.Grow(runtime.Network.Relays, relayCount)[:relayCount]
	return &Monitor{links: &peers.Links{Runtime: runtime, Rounds: rounds.NewScheduler(runtime, 0)}, relays: slices.Repeat([]peerState{upState}, relayCount), roundTrips: make([]roundTripMeter, relayCount), now: time.Minute}
}

func TestCancelledExclusionsDoNotLengthenTheNextOne(t *testing.T) {
	const downIndex, slowIndex = 1, 2
	m := newTestMonitor(3)
	recordFault := func() {
		m.now += 2 * time.Second
		m.relays[slowIndex].expireFaults(m.now)
		m.RecordMiss(slowIndex)
		m.limitExclusions()
	}
	m.relays[downIndex] = peerState{}
	for range 10 {
		if recordFault(); !m.relays[slowIndex].isUp() {
			t.Fatalf("relay %d is excluded while a third of the relays is down", slowIndex)
		}
	}
	if weight := m.buildTable().Weights[slowIndex]; weight != cancelledWeight {
		t.Errorf("relay %d has the weight %d instead of its exclusion, expected %d", slowIndex, weight, cancelledWeight)
	}
	m.relays[downIndex] = upState
	recordFault()
	if duration := m.relays[slowIndex].excludedUntil - m.now; duration != minExclusion {
		t.Errorf("the first effective exclusion lasts %v, expected %v", duration, minExclusion)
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

func TestFirstExclusionMovesSubscribersOnlyIntoSlack(t *testing.T) {
	const slowIndex = 1
	for load, expected := range map[int32]relayproto.Rating{10: relayproto.RatingExcluded, 70: relayproto.RatingTimely} {
		m := newTestMonitor(60)
		m.now = time.Second
		m.peakLoad.Store(load)
		m.RecordMiss(slowIndex)
		if rating := m.getRating(&m.relays[slowIndex]); rating != expected {
			t.Errorf("the rating at load %d is %d, expected %d", load, rating, expected)
		}
	}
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
			m.addFailover(&m.relays[1+index])
		}
		if m.updateLoads(0); (m.StretchLag(time.Second, time.Minute) == time.Second) != expected {
			t.Errorf("a lag of 1s is stretched to %v after %d failures", m.StretchLag(time.Second, time.Minute), failedCount)
		}
	}
}

func TestFailoverCountsTheBlocksOfEachSilence(t *testing.T) {
	m := newTestMonitor(8)
	m.period.height = 12
	m.relays[1].heardHeight, m.relays[2].heardHeight, m.relays[3].heardHeight, m.relays[4].heardHeight = 10, 10, 12, 5
	m.relays[4].excludedUntil = m.now + time.Minute // It has no circuits.
	for index := 1; index <= 4; index++ {
		m.addFailover(&m.relays[index])
	}
	if failover := m.buildTable().failover; failover.LostBlocks != 0.5 || failover.LastHeight != 12 {
		t.Errorf("the failover is %+v, expected 0.5 lost blocks up to height 12", failover)
	}
}
