package relay

import (
	"testing"
	"time"
)

func TestLateBeaconsOfAnEighthOfTheRelaysIndicateCongestion(t *testing.T) {
	m := &monitor{relays: make([]relayState, 64)}
	for relayIndex := 1; relayIndex <= 8; relayIndex++ {
		if m.isCongested() {
			t.Fatalf("%d late relays indicate congestion", relayIndex-1)
		}
		m.relays[relayIndex].silentTickCount = silenceTickCount
		m.handleBeacon(relayIndex, beaconFrame{})
	}
	if m.updateCommonSilence(); !m.isCongested() || m.commonSilence < silenceTickCount-1 {
		t.Errorf("congested %t with a common silence of %v ticks, expected true and about %d", m.isCongested(), m.commonSilence, silenceTickCount)
	}
	for range congestionTickCount {
		m.updateCommonSilence()
	}
	if m.isCongested() {
		t.Error("congestion outlasts the late beacons")
	}
}

func TestOwnLatenessCountsAsCommonUnlessItWasAnOutage(t *testing.T) {
	for lateness, expected := range map[time.Duration]float64{0: beaconTickCount, time.Second: beaconTickCount + 10, time.Minute: 0} {
		m := &monitor{relays: make([]relayState, 64), updatedAt: time.Now()}
		m.observeOwnLateness(m.updatedAt.Add(monitorInterval + lateness))
		if m.updateCommonSilence(); m.commonSilence != expected {
			t.Errorf("lateness %v: common silence of %v ticks, expected %v", lateness, m.commonSilence, expected)
		}
	}
}
