package roster_test

import (
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
)

func TestDigestNamesEachMismatchAfterEncoding(t *testing.T) {
	network, _ := rostertest.NewNetwork(t, 6, 6)
	for expected, other := range rostertest.ListMismatches(t, network) {
		encoded := other.ComputeDigest().Append(nil)
		if len(encoded) != roster.DigestSize {
			t.Fatalf("encoding has %d bytes, expected %d", len(encoded), roster.DigestSize)
		}
		err := network.ComputeDigest().Compare(roster.ReadDigest(wire.NewReader(encoded)), "peer")
		rostertest.RequireMismatch(t, err, expected)
	}
}

func TestDigestIgnoresAddressesLimitsAndAbsentRelayBLSKeys(t *testing.T) {
	network, _ := rostertest.NewNetwork(t, 6, 6)
	members := slices.Concat(network.Storage, network.Relays, network.Producers)
	members[0].Address = "moved.example:1"
	members[6].LightURL = "wss://moved.example"
	parameters := roster.Parameters{Name: "renamed", ID: network.ID, Retention: time.Hour, MaxBlockSize: 1 << 20}
	edited, err := roster.NewNetwork(parameters, members)
	if err != nil {
		t.Fatal(err)
	}
	for index := range edited.Relays {
		edited.Relays[index].BLSKey = nil // as in a file of version 3
	}
	if err := network.ComputeDigest().Compare(edited.ComputeDigest(), "peer"); err != nil {
		t.Error(err)
	}
}
