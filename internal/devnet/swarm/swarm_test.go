package swarm

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"testing"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/plan"
	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/protocol/retained"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/light"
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

// startTestSwarm starts light nodes 4 and 5 of presenceScenario.
func startTestSwarm(t *testing.T, dataDirectory string) *swarm {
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
	t.Cleanup(func() { s.recorder.Close() })
	requireNoError(t, s.createMembers())
	t.Cleanup(func() { forEachMember(s.members, (*member).stopNode) })

	s.applyEvent(timeline.Events[0])
	cancelled, cancel := context.WithCancel(t.Context())
	cancel() // No relay will confirm a circuit.
	s.startMembers(cancelled)
	return s
}

// runTestEvents applies the events that follow the partition, and returns the recorded history.
func runTestEvents(t *testing.T, s *swarm) *history.History {
	for _, event := range s.Plan.Timeline.Events[1:] {
		s.applyEvent(event)
	}
	requireNoError(t, s.recorder.Flush())
	events, err := history.NewFollower(s.HistoryDirectory).Poll()
	requireNoError(t, err)
	return &history.History{Events: events}
}

func TestStoppedNodeIsAskedAgainForItsAvailableVerdicts(t *testing.T) {
	s := startTestSwarm(t, t.TempDir())
	s.members[1].recordVerdict(light.Verdict{Height: 1, HeaderHash: light.Hash{7}, Status: light.StatusAvailable})
	losses := history.Select[history.LostVerdicts](runTestEvents(t, s))
	if len(losses) != 2 || losses[1].Light != 5 || !slices.Equal(losses[1].Headers, []history.Hash{{7}}) {
		t.Errorf("lost verdicts %+v, expected that of node 5 at each of its 2 restarts", losses)
	}
}

// recordPresences describes the Presence events of presenceScenario.
func recordPresences(t *testing.T, dataDirectory string) (descriptions []string) {
	for _, presence := range history.Select[history.Presence](runTestEvents(t, startTestSwarm(t, dataDirectory))) {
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
	current, err := newStore(&usage, newStoreContent([32]byte{}))
	requireNoError(t, err)
	requireNoError(t, current.Put("block-a", make([]byte, 10)))
	snapshot := current.copyContent()
	requireNoError(t, current.Put("block-a", make([]byte, 20)))
	requireNoError(t, current.Put("block-b", make([]byte, 5)))
	requireUsage(25, 2)
	requireNoError(t, current.Delete("block-a"))
	requireUsage(5, 1)
	current.clear()
	_, err = newStore(&usage, snapshot)
	requireNoError(t, err)
	requireUsage(10, 1)
}

func TestReusedPagesAlterNoValue(t *testing.T) {
	const pageSize = retained.MaxSize
	usage := storeUsage{pages: pageAllocator{pageSize: pageSize}}
	expected := bytes.Repeat([]byte{1}, pageSize)
	current, err := newStore(&usage, storeContent{"block-a": expected, "block-b": expected})
	requireNoError(t, err)
	deleted, _ := current.Get("block-a")
	snapshot := current.copyContent()
	requireNoError(t, current.Delete("block-a"))
	for size := range pageSize + 2 {
		requireNoError(t, current.Put("block-c", make([]byte, size)))
	}
	kept, _ := current.Get("block-b")
	for name, actual := range map[string][]byte{"deleted": deleted, "snapshot": snapshot["block-a"], "kept": kept} {
		if !bytes.Equal(actual, expected) {
			t.Errorf("the %s value has changed", name)
		}
	}
	if pageCount := (mappingSize - len(usage.pages.unused)) / pageSize; pageCount != 3 {
		t.Errorf("%d pages were allocated, expected 3", pageCount)
	}
}
