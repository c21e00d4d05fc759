package relay

import (
	"log/slog"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/server/service"
)

func TestCancelledExclusionsDoNotLengthenTheNextOne(t *testing.T) {
	const downIndex, slowIndex = 1, 2
	for name, recordFault := range map[string]func(m *monitor, height uint64){
		"trailing": func(m *monitor, height uint64) { m.recordTrailing(height, []bool{true, true, false}) },
		"missed":   func(m *monitor, _ uint64) { m.relays[slowIndex].exclude(m.now, firstExclusion) },
	} {
		t.Run(name, func(t *testing.T) {
			up := peerState{incarnation: 1, firstHeardAt: 1, hasBeenTimely: true}
			m := &monitor{peers: &peers{runtime: &service.Runtime{}}, relays: []peerState{up, {}, up}}
			m.runtime.Logger = slog.New(slog.DiscardHandler)
			pushLate := func(height uint64) {
				m.now += 2 * time.Second
				recordFault(m, height)
				m.recordPush(slowIndex, height)
				m.limitExclusions()
			}
			for height := range uint64(10) {
				if pushLate(height + 1); !m.relays[slowIndex].isUp() {
					t.Fatalf("relay %d is excluded while a third of the relays is down", slowIndex)
				}
			}
			m.relays[downIndex] = up
			pushLate(11)
			if duration := m.relays[slowIndex].excludedUntil - m.now; duration != minExclusion {
				t.Errorf("the first effective exclusion lasts %v, expected %v", duration, minExclusion)
			}
		})
	}
}
