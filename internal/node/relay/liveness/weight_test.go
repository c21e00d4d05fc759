package liveness

import (
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
)

// rateBlock rates a block whose pushes from lateIndices trail here and at reporterCount peers.
func (m *Monitor) rateBlock(reporterCount int, lateIndices ...int) {
	hasPushed := make([]bool, len(m.relays))
	for index := range m.relays {
		hasPushed[index], m.relays[index].trailingRelays = !slices.Contains(lateIndices, index), nil
	}
	for index := range reporterCount {
		m.relays[1+index].trailingRelays = wire.NewBitmap(len(m.relays), lateIndices)
	}
	m.RatePushes(hasPushed, 0)
	m.clearWeights()
}

func (m *Monitor) countZeroWeights() int {
	return len(slices.DeleteFunc(m.buildTable().Weights, func(weight uint8) bool { return weight != 0 }))
}

func TestWeightIsClearedOnlyIfOverAThirdOfTheRelaysAgree(t *testing.T) {
	const relayCount = 30
	for reporterCount, expected := range map[int]int{0: 0, relayCount/3 - 1: 0, relayCount / 3: 1} {
		m := newTestMonitor(relayCount)
		if m.rateBlock(reporterCount, relayCount-1); m.countZeroWeights() != expected {
			t.Errorf("%d weights are 0 with %d other reporters, expected %d", m.countZeroWeights(), reporterCount, expected)
		}
	}
}

func TestReportsAloneClearNoWeight(t *testing.T) {
	m := newTestMonitor(30)
	m.rateBlock(0)
	for index := 1; index < len(m.relays); index++ {
		m.relays[index].trailingRelays = wire.NewBitmap(len(m.relays), []int{1})
	}
	if m.clearWeights(); m.countZeroWeights() != 0 {
		t.Errorf("%d weights are 0 although every push was timely here, expected none", m.countZeroWeights())
	}
}

// The producer can starve one set of relays after another.
func TestClearedWeightsLeaveNoShareAboveItsBound(t *testing.T) {
	const relayCount = 60
	m := newTestMonitor(relayCount)
	for block := range 200 {
		firstIndex := 1 + 5*(block/2)%55
		m.rateBlock(relayCount-1, firstIndex, firstIndex+1, firstIndex+2, firstIndex+3, firstIndex+4)
		m.raiseWeights()
		weightSum := 0
		for _, weight := range m.buildTable().Weights {
			weightSum += int(weight)
		}
		if ratio := float64(relayCount*lightproto.FullWeight) / float64(weightSum); ratio > lightproto.MaxShareRatio || ratio == 1 {
			t.Fatalf("block %d: the highest share is %.3f x uniform, expected one in (1, %v]", block, ratio, lightproto.MaxShareRatio)
		}
	}
}

// A relay that is late in every second block would otherwise cause hints and new circuits without limit.
func TestClearedWeightStaysZeroForTwoMinutes(t *testing.T) {
	m := newTestMonitor(6)
	m.rateBlock(4, 5)
	for tick := 1; tick <= 128; tick++ {
		m.rateBlock(0)
		if m.raiseWeights(); int(m.relays[5].getWeight()) != tick/64*weightStep {
			t.Fatalf("the weight is %d after %d ticks, expected %d", m.relays[5].getWeight(), tick, tick/64*weightStep)
		}
	}
}

func TestSubscribersAreDismissedBetweenBlocksAndNotForAMinority(t *testing.T) {
	const relayCount = 20
	for _, test := range []struct {
		rating        relayproto.Rating
		raterCount    int
		isDuringBlock bool
		expected      bool
	}{
		{relayproto.RatingExcluded, relayCount/2 - 1, false, false},
		{relayproto.RatingExcluded, relayCount - 1, true, true},
		{relayproto.RatingTrailing, relayCount - 1, true, false},
		{relayproto.RatingTrailing, relayCount - 1, false, true},
	} {
		m := newTestMonitor(relayCount)
		for index := range test.raterCount {
			m.relays[index+1].ratingOfSelf = test.rating
		}
		if test.isDuringBlock {
			m.RecordPushQuorum(1)
		}
		if m.mustDismiss() != test.expected {
			t.Errorf("%+v: mustDismiss is %t", test, m.mustDismiss())
		}
	}
}

func TestBacklogClearsAWeightOnlyForALastingLag(t *testing.T) {
	m := newTestMonitor(6)
	m.SetBacklogged(true)
	for elapsed := time.Duration(0); elapsed <= lastingDuration; elapsed += time.Second {
		m.rateBlock(4, 5)
		if m.now += time.Second; (m.countZeroWeights() == 1) != (elapsed == lastingDuration) {
			t.Fatalf("%d weights are 0 after %v", m.countZeroWeights(), elapsed)
		}
	}
}

func TestSingleLatePushClearsOnlyTheWeightOfABusyRelay(t *testing.T) {
	const slowIndex = 5
	for _, test := range []struct{ load, networkLoad, expected int }{{60, 10, 0}, {80, 60, 0}, {80, 40, 1}} {
		m := newTestMonitor(6)
		m.relays[slowIndex].load = test.load
		m.networkLoad.Store(int32(test.networkLoad))
		m.rateBlock(0)
		if m.rateBlock(4, slowIndex); m.countZeroWeights() != test.expected {
			t.Errorf("%+v: %d weights are 0", test, m.countZeroWeights())
		}
	}
}

func TestSecondLatePushClearsAWeightWithinTheProbation(t *testing.T) {
	const slowIndex = 5
	for timelyCount, expected := range map[int]int{0: 1, probationLength - 1: 1, probationLength: 0} {
		m := newTestMonitor(6)
		m.rateBlock(0)
		m.rateBlock(4, slowIndex)
		for range timelyCount {
			m.rateBlock(0)
		}
		if m.rateBlock(4, slowIndex); m.countZeroWeights() != expected {
			t.Errorf("%d weights are 0 with %d timely pushes in between, expected %d", m.countZeroWeights(), timelyCount, expected)
		}
	}
}

func TestRelayWithoutAWeightLosesItsSubscribersOnlyToSlack(t *testing.T) {
	const slowIndex = 59
	for load, expected := range map[int32]relayproto.Rating{10: relayproto.RatingTrailing, 68: relayproto.RatingTrailing, 70: relayproto.RatingTimely} {
		m := newTestMonitor(60)
		m.peakLoad.Store(load)
		m.rateBlock(50, slowIndex)
		if table := m.buildTable(); table.Weights[slowIndex] != 0 || table.ratings[slowIndex] != expected {
			t.Errorf("load %d: the weight is %d and the rating %d, expected 0 and %d", load, table.Weights[slowIndex], table.ratings[slowIndex], expected)
		}
	}
}
