package swarm

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"testing"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/plan"
	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
)

// The partition keeps the nodes from dialing.
const presenceScenario = `
network = { storage = 6, light = 10 }
group = [{ name = "some", role = "light", indices = [2, 5, 9] }]
event = [
  { action = "partition", group = "light" },
  { at = "1s", action = "pause", group = "some", duration = "1s" },
  { at = "3s", action = "change-address", group = "some" },
  { at = "4s", action = "restart", group = "some" },
  { at = "5s", action = "restart", group = "some", disk = "empty" },
]`

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// recordPresences runs the events on light nodes 4 and 5, and describes the recorded Presence events.
func recordPresences(t *testing.T, dataDirectory string) (descriptions []string) {
	parsed, err := scenario.Parse([]byte(presenceScenario))
	requireNoError(t, err)
	timeline, err := parsed.Compile("seed")
	requireNoError(t, err)
	s := &swarm{
		Config: Config{Plan: &plan.Plan{Timeline: timeline}, DataDirectory: dataDirectory, HistoryDirectory: t.TempDir()},
		share:  plan.Swarm{FirstLight: 4, LightCount: 2}, logger: slog.New(slog.DiscardHandler), isEmulated: true,
	}
	s.network, _ = rostertest.NewNetwork(t, 6, 6)
	s.recorder, err = history.NewWriter(s.HistoryDirectory, history.Options{})
	requireNoError(t, err)
	defer s.recorder.Close()
	requireNoError(t, s.createMembers())
	defer forEachMember(s.members, (*member).stopNode)

	s.applyEvent(timeline.Events[0])
	cancelled, cancel := context.WithCancel(t.Context())
	cancel() // No relay will confirm a circuit.
	s.startMembers(cancelled)
	for _, event := range timeline.Events[1:] {
		s.applyEvent(event)
	}
	events, err := history.NewFollower(s.HistoryDirectory).Poll()
	requireNoError(t, err)
	for _, presence := range history.Select[history.Presence](&history.History{Events: events}) {
		descriptions = append(descriptions, fmt.Sprint(presence.Lights, presence.Online))
	}
	return descriptions
}

func TestNodesGetNewIDsExactlyWhenTheyLoseTheirStores(t *testing.T) {
	dataDirectory := t.TempDir()
	for restartCount, expected := range [][]string{
		{"[4 5] true", "[5] false", "[5] true", "[5] false", "[5] true", "[5] false", "[15] true"},
		{"[14 25] true", "[25] false", "[25] true", "[25] false", "[25] true", "[25] false", "[35] true"},
	} {
		if actual := recordPresences(t, dataDirectory); !slices.Equal(actual, expected) {
			t.Errorf("after %d restarts the swarm recorded %q, expected %q", restartCount, actual, expected)
		}
	}
}

func TestUsageCountsOnlyCurrentBlockRecords(t *testing.T) {
	var usage storeUsage
	requireUsage := func(byteCount, recordCount int64) {
		t.Helper()
		if usage.byteCount.Load() != byteCount || usage.recordCount.Load() != recordCount {
			t.Fatalf("%d bytes in %d records, expected %d in %d", usage.byteCount.Load(), usage.recordCount.Load(), byteCount, recordCount)
		}
	}
	current := newStore(&usage, [32]byte{})
	requireNoError(t, current.Put("block-a", make([]byte, 10)))
	snapshot := current.clone(new(storeUsage))
	requireNoError(t, current.Put("block-a", make([]byte, 20)))
	requireNoError(t, current.Put("block-b", make([]byte, 5)))
	requireUsage(25, 2)
	requireNoError(t, current.Delete("block-a"))
	requireUsage(5, 1)
	current.clear()
	snapshot.clone(&usage)
	requireUsage(10, 1)
}
