package sampler

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
)

// The entry answers each audit with beacons signed before the block, and renews them in the same write.
func TestRenewedStaleAnswersDoNotHideABlock(t *testing.T) {
	s := newSimulation(t, 64)
	entryIndex, signedAt, hidden := s.primary.relayIndex, s.clock.Add(-lightproto.MaxBeaconAge), s.newBlock(1)
	staleAnswer := s.signBeacons(s.listBeacons(nil, s.clock.Sub(signedAt)))
	s.ignoresAudits = func(relayIndex int) bool {
		if relayIndex == entryIndex {
			s.deliverMessage(entryIndex, staleAnswer)
			for age := s.clock.Sub(signedAt); age > 0; {
				age = max(0, age-20*time.Second)
				s.deliverMessage(entryIndex, newRenewals(s.listBeacons(nil, age)))
			}
		}
		return relayIndex == entryIndex
	}
	s.published, s.hiddenHeights[entryIndex], s.claims = []*testBlock{hidden}, 1, lightproto.Beacon{Head: 1, VerifiedMask: 1}
	s.advanceClock(time.Minute)
	s.requireStatus(hidden, StatusAvailable)
}

func TestStaleAnswerIsAuditedAgainOnceBeaconsAreFresh(t *testing.T) {
	s := newSimulation(t, 64)
	entryIndex := s.primary.relayIndex
	s.ignoresDials, s.beaconDelay[entryIndex] = true, 2*lightproto.MaxBeaconAge
	s.advanceClock(30 * time.Second)
	clear(s.beaconDelay)
	s.advanceClock(lightproto.HeartbeatInterval)
	for range 300 {
		if s.advanceClock(100 * time.Millisecond); s.primary.hasFailedAudit {
			t.Fatal("the entry failed an audit although its beacons are fresh")
		}
	}
}

func TestHiddenHeightThatNoBeaconClaimsComesFromAnotherEntry(t *testing.T) {
	s := newSimulation(t, 12)
	s.published, s.hiddenHeights[s.primary.relayIndex] = []*testBlock{s.newBlock(1)}, 1
	s.claims = lightproto.Beacon{Head: 2, VerifiedMask: 1}
	s.publishBlock(s.newBlock(2))
	s.advanceClock(5 * time.Minute)
	if s.requireAvailableThrough(2); s.dialCount != 2 {
		t.Errorf("%d dials, expected 2", s.dialCount)
	}
}
