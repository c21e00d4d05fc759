package report

import (
	"fmt"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/history/historytest"
)

// newLoad returns blockCount honest blocks at intervals of 4 s, and a clock that starts at the first.
func newLoad(blockCount int) (_ *historytest.Builder, getTime func(seconds int) history.Time) {
	builder := historytest.NewBuilder(1)
	builder.Run.Interval = 4 * time.Second
	for range blockCount {
		builder.SubmitHonest(0)
	}
	return builder, func(seconds int) history.Time {
		return builder.Blocks[0].Scheduled.Add(time.Duration(seconds) * time.Second)
	}
}

func getRelayNode(index int) history.Node { return history.Node{Role: history.RoleRelay, Index: index} }

func TestWritesAndPacketsPerBlockExcludeStartup(t *testing.T) {
	builder, getTime := newLoad(2)
	for _, sample := range []history.ResourceSample{
		{Time: getTime(-2), SentPacketCount: 500}, {Time: getTime(-1), WriteCount: 100},
		{Time: getTime(8), WriteCount: 160}, {Time: getTime(9), SentPacketCount: 600},
	} {
		sample.Node, sample.PID = getRelayNode(0), 1
		builder.Add(sample)
	}
	cost := buildReport(t, builder).Roles[history.RoleRelay]
	expectEqual(t, "writes per block", cost.WritesPerBlock, 30)
	expectEqual(t, "packets per block", cost.SentPacketsPerBlock, 50)
}

func TestPeerWritesAreDividedByConnectedPeersInEachWindow(t *testing.T) {
	builder, getTime := newLoad(2)
	for relayIndex, writeCounts := range [][]int64{{900, 910, 920, 930, 940, 1010}, {0, 10, 20, 30, 40, 70}, {0, 5000}} {
		for seconds, writeCount := range writeCounts {
			builder.Add(history.PeerWriteSample{Time: getTime(seconds), Node: getRelayNode(relayIndex), WriteCount: writeCount, LinkCount: 10})
		}
	}
	expectEqual(t, "peer writes", buildReport(t, builder).RelayPeerWrites, PeerWrites{Mean: 6, WorstWindow: 8, WorstWindowAt: 1000, WorstRelay: 10})
}

func TestHopsCountFromEachBlocksSubmission(t *testing.T) {
	builder, getTime := newLoad(2)
	builder.Add(
		history.Hop{Time: getTime(1), Node: getRelayNode(0), Stage: "exit", Height: 1},
		history.Hop{Time: getTime(3), Node: getRelayNode(1), Stage: "exit", Height: 1},
		history.Hop{Time: getTime(6), Node: getRelayNode(0), Stage: "exit", Height: 2},
		history.Hop{Time: getTime(9), Node: getRelayNode(0), Stage: "exit", Height: 1}, // After a restart.
	)
	result := buildReport(t, builder)
	expectEqual(t, "pooled hop", result.Hops[len(result.Hops)-2], Hop{"relay", "exit", Distribution{3, 2000, 3000, 3000}})
	expectEqual(t, "last hop", result.Hops[len(result.Hops)-1].Stage, "verdict")
	hops := result.HopsByHeight[2]
	expectEqual(t, "hop of block 2", hops[len(hops)-1].Distribution, Distribution{1, 2000, 2000, 2000})
}

func TestMachineShareOfOtherProcessesIsTheRemainder(t *testing.T) {
	builder, getTime := newLoad(2)
	builder.Add(
		history.MachineSample{Time: getTime(0), PID: 1, CoreCount: 4, IdleSeconds: 100, StealSeconds: 10, DevnetSeconds: 5},
		history.MachineSample{Time: getTime(8), PID: 1, CoreCount: 4, IdleSeconds: 108, StealSeconds: 12, DevnetSeconds: 21},
	)
	expectEqual(t, "machine", fmt.Sprint(buildReport(t, builder).Machine), "{4 0.5 0.1875 0.0625 0.25}")
}
