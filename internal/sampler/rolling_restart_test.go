package sampler

import (
	"fmt"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/sampler/connections"
	"github.com/baltra/dasnet/internal/sampler/step"
)

func TestNodeRegainsItsStandbysAfterARollingRestart(t *testing.T) {
	s := newSimulation(t, 6)
	for range s.relays {
		relayIndex := s.connections.List()[0].RelayIndex
		s.relays[relayIndex].closeConnection()
		s.HandleDisconnect(s.clock, relayIndex)
		s.advanceClock(2 * time.Second)
	}
	s.advanceClock(10 * time.Second)
	if count := s.connections.CountOpen(); count < 2 {
		t.Errorf("%d of %d connections 10 s after the last restart", count, s.connections.TargetCount)
	}
}

// setReachability ends the connection of an unreachable relay, and makes its dials fail.
func (s *simulation) setReachability(relayIndex int, isReachable bool) {
	if s.relays[relayIndex].isKilled = !isReachable; !isReachable {
		s.relays[relayIndex].closeConnection()
		s.HandleDisconnect(s.clock, relayIndex)
	}
	s.settleEvents()
}

func TestNodeKeepsOverAThirdOfItsConnectionsDuringRollingRestarts(t *testing.T) {
	for _, relayCount := range []int{6, 14, 21, 64} {
		t.Run(fmt.Sprint(relayCount), func(t *testing.T) {
			s := newSimulation(t, relayCount)
			for restartIndex := range 2 * relayCount {
				s.setReachability(restartIndex%relayCount, false)
				s.advanceClock(3 * time.Second)
				s.setReachability(restartIndex%relayCount, true)
				if count := s.connections.CountOpen(); 3*count <= s.connections.TargetCount {
					t.Fatalf("%d of %d connections after restart %d", count, s.connections.TargetCount, restartIndex)
				}
			}
		})
	}
}

func TestRedialsSubsideWhileOnlyTheEntryIsReachable(t *testing.T) {
	s := newSimulation(t, 6)
	for _, relayIndex := range step.RemoveElement([]int{0, 1, 2, 3, 4, 5}, s.getEntryIndex()) {
		s.setReachability(relayIndex, false)
	}
	// An offline node dials 28 times per minute. Without redials, this one dials each of 5 relays once.
	for minuteIndex, limit := range []int{24, 9, 7, 6, 6, 6} {
		getWork := s.measureWork()
		s.advanceClock(time.Minute)
		if dialCount, _ := getWork(); dialCount == 0 || dialCount > limit {
			t.Errorf("%d dials in minute %d, expected 1 to %d", dialCount, minuteIndex, limit)
		}
	}
}

func TestRedialsExcludeForgers(t *testing.T) {
	s := newSimulation(t, 6)
	getWork := s.measureWork()
	for _, relayIndex := range step.RemoveElement([]int{0, 1, 2, 3, 4, 5}, s.getEntryIndex()) {
		s.connections.RecordForgery(&connections.Connection{RelayIndex: relayIndex})
		s.relays[relayIndex].closeConnection()
		s.HandleDisconnect(s.clock, relayIndex)
	}
	s.advanceClock(step.RepairDelay)
	if dialCount, _ := getWork(); dialCount > 0 {
		t.Errorf("%d dials of forgers, expected none", dialCount)
	}
}
