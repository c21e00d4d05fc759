package sampler

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
)

func TestKeepalivesOfAllNodesLeaveAtTheSameWallClockTimes(t *testing.T) {
	runWithSeeds(t, 3, nil, func(t *testing.T, seed byte) {
		s, statusCount := newSimulation(t, 21), 0
		s.skew = time.Duration(seed) * 137 * time.Millisecond
		s.publishBlocks(3)
		s.configureRelays(func(relayIndex int) bool { return relayIndex != s.getEntryIndex() }, func(relay *testRelay) {
			relay.alterMessage = func(message lightproto.Message) lightproto.Message {
				if _, isStatus := message.(*lightproto.Status); isStatus {
					if statusCount++; s.WallClock().UnixMilli()%500 != 250 {
						t.Errorf("a standby was polled at %v, expected an odd multiple of 250 ms", s.WallClock())
					}
				}
				return message
			}
		})
		if s.publishBlocks(9); statusCount != 8 {
			t.Errorf("%d polls in 36 s, expected 8", statusCount)
		}
	})
}

func TestSpareKeysOfANewNetworkDoNotWaitForTheLastStandby(t *testing.T) {
	s := newSimulation(t, 64)
	s.configureRelays(selectAll, func(relay *testRelay) { relay.greetingDelay = 2 * time.Second })
	initialKeyCount := s.countCachedKeys()
	s.restartNode()
	s.advanceClock(12 * time.Second)
	if keyCount := s.countCachedKeys() - initialKeyCount; !s.connections.IsBootstrapping() || keyCount != 4*onion.ClassCount {
		t.Errorf("isBootstrapping is %t with %d spare keys, expected true with %d", s.connections.IsBootstrapping(), keyCount, 4*onion.ClassCount)
	}
}
