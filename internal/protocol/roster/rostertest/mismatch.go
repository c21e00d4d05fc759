package rostertest

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/roster"
)

// ListMismatches returns networks with the ID of network and one difference each,
// keyed by the words with which an error must name that difference.
func ListMismatches(t testing.TB, network *roster.Network) map[string]*roster.Network {
	t.Helper()
	assemble := func(epoch uint32, servers ...[]roster.Member) *roster.Network {
		parameters := roster.Parameters{Name: network.Name, ID: network.ID, Epoch: epoch}
		assembled, err := roster.NewNetwork(parameters, append(slices.Concat(servers...), network.Producers...))
		if err != nil {
			t.Fatal(err)
		}
		return assembled
	}
	relayCount := len(network.Relays)
	other, _ := NewNetwork(t, roster.MinStorageCount, relayCount+1)
	return map[string]*roster.Network{
		"epoch":        assemble(network.Epoch+1, network.Storage, network.Relays),
		"relays":       assemble(network.Epoch, network.Storage, network.Relays, other.Relays[relayCount:]),
		"storage keys": assemble(network.Epoch, other.Storage[:1], network.Storage[1:], network.Relays),
		"relay keys":   assemble(network.Epoch, network.Storage, other.Relays[:1], network.Relays[1:]),
	}
}

// RequireMismatch ends the test unless err wraps roster.ErrMismatch and contains expectedText.
func RequireMismatch(t testing.TB, err error, expectedText string) {
	t.Helper()
	if !errors.Is(err, roster.ErrMismatch) || !strings.Contains(err.Error(), expectedText) {
		t.Fatalf("error %v, expected %v with %q", err, roster.ErrMismatch, expectedText)
	}
}
