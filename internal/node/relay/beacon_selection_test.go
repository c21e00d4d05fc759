package relay

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
)

var testWitnesses = []int{0, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 63}

func newTestSelection(age time.Duration) *beaconSelection {
	selection := &beaconSelection{clientTime: time.Now(), unverifiedHeights: []uint64{7}}
	for relayIndex := range 64 {
		beacon := lightproto.Beacon{RelayIndex: relayIndex, Time: selection.clientTime.Add(-age)}
		selection.newest = append(selection.newest, &storedBeacon{Beacon: beacon, chainID: uint64(relayIndex + 1), verify: func() error { return nil }})
	}
	return selection
}

func TestQuorumReplacesTheWitnessesIfOneIsUnusable(t *testing.T) {
	for name, alter := range map[string]func(*storedBeacon){
		"stale":             func(b *storedBeacon) { b.Time = b.Time.Add(-3 * time.Second) },
		"early":             func(b *storedBeacon) { b.Time = b.Time.Add(3 * time.Second) },
		"invalid signature": func(b *storedBeacon) { b.verify = func() error { return errors.New("invalid") } },
		"unverified height": func(b *storedBeacon) { b.Head, b.VerifiedMask = 7, 1 },
		"too many claims":   func(b *storedBeacon) { b.Frauds = make([]lightproto.FraudClaim, lightproto.MaxFraudClaimCount) },
	} {
		selection := newTestSelection(0)
		alter(selection.newest[0])
		if selected := selection.selectBeacons(testWitnesses); len(selected) != 23 || slices.Contains(selected, selection.newest[0]) {
			t.Errorf("%s: %d beacons, expected 23 without that one", name, len(selected))
		}
	}
}

func TestWitnessesStayWhenAllBeaconsAreLate(t *testing.T) {
	for _, age := range []time.Duration{0, 3 * time.Second} {
		if selected := newTestSelection(age).selectBeacons(testWitnesses); len(selected) != len(testWitnesses) {
			t.Errorf("age %v: %d beacons, expected the %d witnesses", age, len(selected), len(testWitnesses))
		}
	}
}

func TestQuorumKeepsTheChainsThatTheClientKnows(t *testing.T) {
	selection := newTestSelection(0)
	selection.previous = selection.newest[41:]
	for _, stored := range selection.previous {
		stored.Time = stored.Time.Add(-time.Second)
	}
	for _, stored := range selection.selectBeacons(nil) {
		if !selection.canRenew(stored) {
			t.Errorf("relay %d needs a signature check", stored.RelayIndex)
		}
	}
}
