package report

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/devnet/history"
)

// newSamples returns count intervals of one second, in each of which the counters grow by increases.
func newSamples(count int, increases map[string]int64) history.Samples {
	samples := history.Samples{IntervalsMS: slices.Repeat([]int64{1000}, count), Increases: map[string][]int64{}}
	for name, increase := range increases {
		samples.Increases[name] = slices.Repeat([]int64{increase}, count)
	}
	return samples
}

func TestPhaseTablesGiveMediansAndTheLastServer(t *testing.T) {
	builder, _ := newLoad(4)
	builder.Blocks[3].Behavior, builder.Blocks[3].Honest = "a|b", true
	for blockIndex, block := range builder.Blocks {
		for relayIndex := range 10 {
			delay := time.Duration(10*(relayIndex+1)*(blockIndex+1)) * time.Millisecond
			builder.Add(history.Hop{Time: block.Scheduled.Add(delay), Node: getRelayNode(relayIndex), Stage: "exit", Height: block.Height})
		}
	}
	result := buildReport(t, builder)
	expectEqual(t, "tables", len(result.PhaseTables), 2)
	table := result.PhaseTables[0]
	expectEqual(t, "heights", table.formatHeights(), "Blocks 1 to 3")
	exit := table.Phases[slices.IndexFunc(table.Phases, func(phase Phase) bool { return phase.Stage == "exit" })]
	expectEqual(t, "half, 90%, last and worst", [4]Milliseconds{exit.Half, exit.P90, exit.Last, exit.WorstP99}, [4]Milliseconds{100, 180, 200, 300})
	expectEqual(t, "last nodes", strings.Join(exit.LastNodes, " "), "relay-9")
	for _, expected := range []string{"| relay: exit | 10 | 100 | 180 | 200 | relay-9 |", "| light: verdict | 1 | 500 | 500 | 500 |", `| Block 4 | a\|b |`} {
		if text := result.FormatPhases(); !strings.Contains(text, expected) {
			t.Errorf("the tables lack %q:\n%s", expected, text)
		}
	}
}

func TestUsageCoversTheTimeUntilTheVerdictsOnRunningMachines(t *testing.T) {
	builder, getTime := newLoad(1)
	machine := history.Samples{IntervalsMS: []int64{500, 3500}, Increases: map[string][]int64{
		history.UsageUser: {100, 0}, history.UsageKernel: {250, 0}, history.UsageDisk: {50, 0}, history.UsageIdle: {100, 3500}, history.UsageSentPackets: {30, 10},
	}}
	builder.Add(
		history.UsageSeries{Time: getTime(0), Host: "running", Samples: machine},
		history.UsageSeries{Time: getTime(0), Host: "running", Role: history.RoleRelay, Samples: newSamples(4, map[string]int64{history.UsageUser: 100, history.UsageCapacity: 400})},
		history.UsageSeries{Time: getTime(0), Host: "killed", Samples: newSamples(4, map[string]int64{history.UsageIdle: 1000})},
		history.UsageSeries{Time: getTime(0), Host: "killed", Role: history.RoleRelay, Samples: newSamples(4, nil)},
	)
	table := buildReport(t, builder).PhaseTables[0]
	expected := []Usage{
		{Scope: ScopeMachines, Role: "relay", HostCount: 1, UsedCores: 0.7, BusyShare: 0.2, SendingShare: 0.5, DiskShare: 0.1, WaitingShare: 0.2, BusiestHost: "running", BusiestWaitingShare: 0.2, SentPackets: 40},
		{Scope: ScopeProcesses, Role: "relay", HostCount: 1, UsedCores: 0.1, BusyShare: 0.25, WaitingShare: 0.75, BusiestHost: "running", BusiestWaitingShare: 0.75},
	}
	if !slices.Equal(table.Usage, expected) {
		t.Errorf("usage is %+v, expected %+v", table.Usage, expected)
	}
	expectEqual(t, "CPU seconds per block", table.CPUSecondsPerBlock[history.RoleRelay], 0.4)
}

func TestTrafficCountsAServerWhileItRuns(t *testing.T) {
	builder, getTime := newLoad(2)
	increases := map[string]int64{"servers/sent/packets": 10, "light/sent/packets": 5, "servers/sent/88": 3, "servers/sent/254": 1}
	builder.Add(
		history.TrafficSeries{Time: getTime(-2), Node: getRelayNode(0), Samples: newSamples(10, increases)},
		history.TrafficSeries{Time: getTime(0), Node: getRelayNode(1), Samples: newSamples(2, increases)},
		history.TrafficSeries{Time: getTime(6), Node: getRelayNode(1), Samples: newSamples(2, increases)},
		history.LightBytes{Time: getTime(-1), WriteCount: 100}, history.LightBytes{Time: getTime(0), WriteCount: 120},
		history.LightBytes{Time: getTime(8), WriteCount: 123},
	)
	result := buildReport(t, builder)
	relay := result.TrafficPerBlock[history.RoleRelay]
	expectEqual(t, "packets per block", relay.SentPackets, 60)
	expectEqual(t, "messages of a known kind", relay.Counters["servers/sent/Heartbeat"], 12)
	expectEqual(t, "messages of an unknown kind", relay.Counters["servers/sent/254"], 4)
	expectEqual(t, "a light node's writes per block", result.LightWritesPerBlock, 1.5)
	if counts, expected := result.ServerTraffic[1].BySecond["servers/sent/Heartbeat"], []int64{3, 3, 0, 0, 0, 0, 3, 3}; !slices.Equal(counts, expected) {
		t.Errorf("the restarted relay sent %v by second, expected %v", counts, expected)
	}
}

func TestTrafficIsNotExtrapolatedBeyondTheLastSample(t *testing.T) {
	builder, getTime := newLoad(1)
	builder.Add(history.TrafficSeries{Time: getTime(0), Node: getRelayNode(0), Samples: newSamples(1, map[string]int64{"servers/sent/packets": 10})})
	expectEqual(t, "packets per block", buildReport(t, builder).TrafficPerBlock[history.RoleRelay].SentPackets, 10)
}

func TestEventsAreDividedAmongTheTables(t *testing.T) {
	builder, getTime := newLoad(2)
	builder.Blocks[1].Size++
	builder.Add(history.MissingVerdict{Light: 3, Height: 2, Reason: "no entry"})
	for index := range 2 {
		samples := history.Samples{IntervalsMS: []int64{4000}, Increases: map[string][]int64{"queue full": {5}}}
		builder.Add(history.EventSeries{Time: getTime(1), Node: getRelayNode(index), Samples: samples})
	}
	result := buildReport(t, builder)
	expectEqual(t, "drops in the first table", result.PhaseTables[0].Events[history.RoleRelay]["queue full"], 8)
	if text := result.FormatPhases(); !strings.Contains(text, "| relay | queue full 2 |") || !strings.Contains(text, "| 3 | 2 | no entry |") {
		t.Errorf("the tables lack the remaining drops or the missing verdict:\n%s", text)
	}
}
