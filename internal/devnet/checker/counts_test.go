package checker

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/history/historytest"
)

// newCountedRun has two blocks, the second of which costs the relay twice the CPU time of the first.
func newCountedRun() *historytest.Builder {
	builder := historytest.NewBuilder(1)
	start := builder.SubmitHonest(0).Scheduled
	builder.SubmitHonest(0)
	newSamples := func(increases map[string][]int64) history.Samples {
		return history.Samples{IntervalsMS: []int64{60_000, 60_000}, Increases: increases}
	}
	for role, increases := range map[string]map[string][]int64{
		history.RoleProducer: {"servers/sent/packets": {700, 900}},
		history.RoleStorage:  {"servers/received/bytes": {1024, 2048}},
		history.RoleRelay:    {"servers/sent/packets": {10, 20}, "light/received/packets": {5, 5}},
	} {
		builder.Add(history.TrafficSeries{Time: start, Node: history.Node{Role: role}, Samples: newSamples(increases)})
	}
	builder.Add(
		history.UsageSeries{Time: start, Role: history.RoleRelay, Samples: newSamples(map[string][]int64{history.UsageUser: {100, 200}})},
		history.LightBytes{Time: start}, history.LightBytes{Time: start.Add(2 * time.Minute), WriteCount: 4},
	)
	return builder
}

func expectViolationText(t *testing.T, builder *historytest.Builder, text string, isExpected bool) {
	t.Helper()
	violations := Check(builder.Load(t)).Violations
	hasText := slices.ContainsFunc(violations, func(violation string) bool { return strings.Contains(violation, text) })
	if hasText != isExpected || len(violations) > 0 != isExpected {
		t.Errorf("violations are %q; expected one with %q: %t", violations, text, isExpected)
	}
}

func TestCountLimitsAreExact(t *testing.T) {
	for name, values := range map[string]struct{ run, secondBlock float64 }{
		history.CountLightWrites: {2, 2}, history.CountRelayPackets: {20, 25}, history.CountProducerPackets: {800, 900},
		history.CountReceivedRatio: {1.5, 2}, history.CountRelayCPURatio: {0, 2},
	} {
		for _, excess := range []float64{0, 0.01} {
			builder := newCountedRun()
			builder.Blocks[1].CountLimits = history.CountLimits{name: values.secondBlock - excess}
			expectViolationText(t, builder, name+" of blocks 2 to 2 is", excess > 0)
			builder = newCountedRun()
			builder.Run.Limits.Counts = history.CountLimits{name: values.run - excess}
			expectViolationText(t, builder, name+" of the run", excess > 0 || values.run == 0)
		}
	}
}
