package report

import (
	"encoding/json"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/history/historytest"
)

func buildReport(t *testing.T, builder *historytest.Builder) *Report {
	t.Helper()
	recorded, tally := builder.Load(t), NewTally()
	tally.Add(recorded.Events...)
	return Build(recorded, tally)
}

func expectEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Errorf("%s = %+v, expected %+v", name, actual, expected)
	}
}

func TestMissingAndUnknownVerdictsAreInfinite(t *testing.T) {
	builder := historytest.NewBuilder(100)
	builder.SubmitHonest(builder.Lights...)
	builder.SubmitHonest(builder.Lights[1:]...)
	builder.AddVerdicts(builder.SubmitHonest(builder.Lights[1:]...), history.StatusUnknown, time.Second, 1)
	builder.Submit("withhold", history.ExpectUnknown)
	result := buildReport(t, builder)
	for index, expected := range []string{
		"block 1 (1.0 KiB, honest): 100/100 available, 0 unknown, 0 rejected; p50 500 ms, p99 500 ms, max 500 ms",
		"block 2 (1.0 KiB, honest): 99/100 available, 1 unknown, 0 rejected; p50 500 ms, p99 500 ms, max infinite",
		"block 3 (1.0 KiB, honest): 98/100 available, 2 unknown, 0 rejected; p50 500 ms, p99 infinite, max infinite",
		"block 4 (1.0 KiB, withhold): 0/100 available, 100 unknown, 0 rejected",
	} {
		expectEqual(t, "line", result.Blocks[index].String(), expected)
		expectEqual(t, "Settled", result.Blocks[index].Settled, index == 0)
	}
	expectEqual(t, "EverAvailable", result.Blocks[2].EverAvailable, 99)
	expectEqual(t, "headline", result.formatHeadline(), "verdict p99 500 ms over 300 verdicts on honest blocks (worst block 3: infinite)")
}

func TestSubmissionWithoutReplyIsInfinite(t *testing.T) {
	builder := historytest.NewBuilder(3)
	builder.SubmitHonest().Header = history.Hash{}
	expectEqual(t, "VerdictP99", buildReport(t, builder).VerdictP99, infinite)
}

func TestOnlineSetDoesNotDependOnVerdicts(t *testing.T) {
	builder := historytest.NewBuilder(4)
	block := builder.SubmitHonest(0, 3)
	builder.SetOnline(block.Scheduled.Add(OnlineWindow-time.Millisecond), false, 0, 1) // one fast, one slow
	builder.SetOnline(block.Scheduled.Add(OnlineWindow), false, 2)                     // slow
	builder.SetOnline(block.Scheduled.Add(time.Millisecond), true, 4)
	builder.AddVerdicts(block, history.StatusAvailable, time.Second, 4)
	summary := buildReport(t, builder).Blocks[0]
	expectEqual(t, "online, departed, unknown, ever available", [4]int{summary.LightNodes, summary.Departed, summary.Unknown, summary.EverAvailable}, [4]int{2, 2, 1, 3})
	expectEqual(t, "VerdictMax", summary.VerdictMax, infinite)
}

func TestShutdownDoesNotHideSlowNodes(t *testing.T) {
	builder := historytest.NewBuilder(2)
	builder.End.Time = builder.SubmitHonest(0).Scheduled.Add(time.Second)
	builder.SetOnline(builder.End.Time.Add(time.Millisecond), false, 0, 1)
	expectEqual(t, "VerdictP99", buildReport(t, builder).VerdictP99, infinite)
}

func TestIncrementalTallyIsIndependentOfEventOrder(t *testing.T) {
	builder := historytest.NewBuilder(6)
	block := builder.Submit("late-release", history.ExpectUnknown)
	builder.AddVerdicts(block, history.StatusUnknown, time.Second, builder.Lights...)
	builder.AddVerdicts(block, history.StatusAvailable, time.Second, 0, 1, 2, 3, 4)
	builder.SetOnline(block.Scheduled.Add(time.Second), false, 5)
	builder.SetOnline(block.Scheduled.Add(9*time.Second), true, 5)
	builder.Add(history.Release{Time: block.Scheduled, Header: block.Header},
		history.Rebuild{Started: block.Scheduled, Time: block.Scheduled.Add(time.Second), Header: block.Header, Digest: block.Digest},
		history.Submission{Time: block.Time + 1, Sequence: block.Sequence, Header: block.Header})
	block.Header = history.Hash{}
	builder.AddVerdicts(builder.SubmitHonest(0, 1), history.StatusRejected, time.Second, 1)
	blocks := buildReport(t, builder).Blocks
	expectEqual(t, "Settled", blocks[0].Settled, true)
	expected, _ := json.Marshal(blocks)

	events, random := builder.Load(t).Events, rand.New(rand.NewPCG(1, 2))
	for range 200 {
		random.Shuffle(len(events), func(a, b int) { events[a], events[b] = events[b], events[a] })
		tally := NewTally()
		for _, event := range events {
			tally.ListBlocks(0) // Fills the cache that the next event must invalidate.
			tally.Add(event)
		}
		if actual, _ := json.Marshal(tally.ListBlocks(0)); string(actual) != string(expected) {
			t.Fatalf("blocks = %s, expected %s", actual, expected)
		}
	}
}
