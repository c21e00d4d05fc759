package sampler

import (
	"fmt"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
)

func TestNodeRegainsItsStandbysAfterARollingRestart(t *testing.T) {
	s := newSimulation(t, 6)
	for range s.relays {
		relayIndex := s.connections[0].relayIndex
		s.relays[relayIndex].closeConnection()
		s.HandleDisconnect(s.clock, relayIndex)
		s.advanceClock(2 * time.Second)
	}
	s.advanceClock(10 * time.Second)
	var violation error
	if count := s.countOpenConnections(); count < 2 {
		violation = fmt.Errorf("%d of %d connections 10 s after the last restart", count, s.targetCount)
	}
	knownissuetest.ExpectFailure(t, violation)
}
