package report

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/history/historytest"
)

func TestCostsExcludeStartupAndSurviveRestarts(t *testing.T) {
	builder := historytest.NewBuilder(10)
	builder.Run.Retention = 100 * time.Second
	ready := builder.SubmitHonest(builder.Lights...).Scheduled.Add(-time.Second)
	loaded := builder.SubmitHonest(builder.Lights...).Scheduled.Add(time.Second)
	storage, other, swarm := history.Node{Role: history.RoleStorage}, history.Node{Role: history.RoleStorage, Index: 1}, history.Node{Role: history.RoleSwarm}
	builder.Add(history.Ready{Time: ready},
		history.ResourceSample{Time: ready, Node: storage, PID: 1, CPUSeconds: 5, ReceivedBytes: 100, DiskBytes: 50},
		history.ResourceSample{Time: loaded, Node: storage, PID: 1, CPUSeconds: 8, ReceivedBytes: 900, DiskBytes: 650, ResidentBytes: 77},
		history.ResourceSample{Time: loaded + 1, Node: storage, PID: 1}, // a failed measurement
		history.ResourceSample{Time: builder.End.Time, Node: storage, PID: 2, CPUSeconds: 1, ReceivedBytes: 200, DiskBytes: 60},
		history.ResourceSample{Time: loaded, Node: swarm, PID: 3, CPUSeconds: 6},
		history.LightBytes{Time: ready, Node: swarm, PID: 3, DownloadBytes: 1000, UploadBytes: 9000},
		history.LightBytes{Time: loaded, Node: swarm, PID: 3, DownloadBytes: 401_000, UploadBytes: 19_000, StoredBytes: 40_000, StoredRecords: 10},
		history.StageSample{Time: ready, Node: storage, Stage: "verify", Count: 1, Seconds: 9},
		history.StageSample{Time: loaded, Node: storage, Stage: "verify", Count: 4, Seconds: 10.5},
		history.StageSample{Time: loaded, Node: other, Stage: "verify", Count: 1, Seconds: 2.5})
	result := buildReport(t, builder)
	expectEqual(t, "CPUSecondsPerBlock", fmt.Sprint(result.CPUSecondsPerBlock), "map[light:3 producer:0 relay:0 storage:2]")
	expectEqual(t, "storage costs", result.Roles["storage"], RoleCost{NodeCount: 1, MaxResidentBytes: 77, ReceivedBytesPerBlock: 500, DiskBytesPerBlock: 300})
	expectEqual(t, "LightNodePerBlock", result.LightNodePerBlock, LightCost{DownloadBytes: 20_000, UploadBytes: 500, StoredBytes: 4000})
	expectEqual(t, "stage", result.Stages[0], Stage{Role: "storage", Name: "verify", Count: 4, Mean: 1000, SlowestNodeMean: 2500})
	expectEqual(t, "start-up duration", result.Startup.Duration, 59_000)
	expectEqual(t, "start-up CPU", result.Startup.CPUSeconds["storage"], 5)
	expectEqual(t, "start-up upload", result.Startup.LightUploadBytes, 900)
}

func TestRebuildTimeRequiresMatchingBytesAndRunsFromTheDestruction(t *testing.T) {
	builder := historytest.NewBuilder(1)
	for range 3 {
		block := builder.SubmitHonest(0)
		builder.Add(history.Rebuild{Started: block.Scheduled.Add(8 * time.Second), Time: block.Scheduled.Add(9 * time.Second), Header: block.Header, Digest: block.Digest})
	}
	builder.Blocks[1].Digest[0]++
	builder.Add(history.Destruction{Time: builder.Blocks[2].Scheduled.Add(2 * time.Second), Header: builder.Blocks[2].Header})
	blocks := buildReport(t, builder).Blocks
	expectEqual(t, "rebuild times", fmt.Sprint(blocks[0].Rebuild, blocks[1].Rebuild, blocks[2].Rebuild), "1000 ms - 7000 ms")
}

func TestReportFileHasTheDocumentedFields(t *testing.T) {
	builder := historytest.NewBuilder(2)
	builder.SubmitHonest(0)
	path := filepath.Join(t.TempDir(), "report.json")
	if err := buildReport(t, builder).WriteFiles(Paths{JSON: path}); err != nil {
		t.Fatal(err)
	}
	data, _ := os.ReadFile(path)
	var fields map[string]any
	if err := json.Unmarshal(data, &fields); err != nil {
		t.Fatal(err)
	}
	for name, value := range fields["blocks"].([]any)[0].(map[string]any) {
		fields["block."+name] = value
	}
	for name, expected := range map[string]string{
		"block.height": "1", "block.size_bytes": "1024", "block.behavior": "honest", "block.light_nodes": "2",
		"block.available": "1", "block.ever_available": "1", "block.unknown": "1", "block.rejected": "0",
		"block.verdict_p50_ms": "500", "block.verdict_p99_ms": "<nil>", "block.verdict_max_ms": "<nil>", "block.rebuild_ms": "<nil>",
		"verdict_p99_ms": "<nil>", "violations": "[]",
		"light_node_per_block":  "map[download_bytes:0 stored_bytes:0 upload_bytes:0]",
		"cpu_seconds_per_block": "map[light:0 producer:0 relay:0 storage:0]",
	} {
		if value, found := fields[name]; !found || fmt.Sprint(value) != expected {
			t.Errorf("%s = %v (present: %t), expected %s", name, value, found, expected)
		}
	}
	var decoded Report
	if err := json.Unmarshal(data, &decoded); err != nil || decoded.VerdictP99 != infinite || decoded.VerdictP50 != 500 {
		t.Errorf("decoded p50 %s and p99 %s, error %v", decoded.VerdictP50, decoded.VerdictP99, err)
	}
}

func TestVerdictsArePooledByBehavior(t *testing.T) {
	builder := historytest.NewBuilder(2)
	builder.SubmitHonest(0)
	builder.Submit("withhold", history.ExpectUnknown)
	for _, latency := range []time.Duration{time.Second, 3 * time.Second} {
		builder.AddVerdicts(builder.Submit("partition", history.ExpectAvailable), history.StatusAvailable, latency, builder.Lights...)
	}
	expectEqual(t, "VerdictsByBehavior", fmt.Sprint(buildReport(t, builder).VerdictsByBehavior),
		"map[honest:p50 500 ms, p99 infinite, max infinite partition:p50 1000 ms, p99 3000 ms, max 3000 ms]")
}

func TestHeadlineCoversWarmUpAndLabeledAndDelayedBlocks(t *testing.T) {
	for slowIndex := range 3 {
		builder := historytest.NewBuilder(2)
		for index, label := range []string{history.BehaviorHonest, "partition", "no-quorum"} {
			block := builder.Submit(label, history.ExpectAvailable)
			block.Honest, block.Delayed = true, label == "no-quorum"
			latency := time.Second
			if index == slowIndex {
				latency = 12 * time.Second
			}
			builder.AddVerdicts(block, history.StatusAvailable, latency, builder.Lights...)
		}
		builder.Submit("delay-delivery", history.ExpectAvailable)
		expected := fmt.Sprintf("verdict p99 12000 ms over 6 verdicts on honest blocks (worst block %d: 12000 ms)",
			slowIndex+1)
		expectEqual(t, "headline", buildReport(t, builder).formatHeadline(), expected)
	}
}

func TestCostsAreDividedByDeliveredBlocks(t *testing.T) {
	builder := historytest.NewBuilder(10)
	builder.SubmitHonest(builder.Lights...)
	refused := builder.Submit(history.BehaviorHonest, history.ExpectAvailable)
	refused.Header, refused.Error = history.Hash{}, "status 413"
	withheld := builder.Submit("withhold", history.ExpectUnknown)
	withheld.Certified = withheld.Scheduled
	storage, end := history.Node{Role: history.RoleStorage}, builder.End.Time
	builder.Add(history.ResourceSample{Time: end, Node: storage, CPUSeconds: 3, ReceivedBytes: 900, DiskBytes: 600},
		history.LightBytes{Time: end, DownloadBytes: 180_000, UploadBytes: 3000})
	result := buildReport(t, builder)
	expectEqual(t, "light node costs", result.LightNodePerBlock, LightCost{DownloadBytes: 18_000, UploadBytes: 300})
	expectEqual(t, "storage CPU seconds", result.CPUSecondsPerBlock["storage"], 3)
	expectEqual(t, "storage costs", result.Roles["storage"],
		RoleCost{NodeCount: 1, ReceivedBytesPerBlock: 900, DiskBytesPerBlock: 600})
}

func TestResidentMemoryIncludesPeaksBetweenSamples(t *testing.T) {
	builder := historytest.NewBuilder(0)
	relay := history.Node{Role: history.RoleRelay}
	builder.Add(history.ResourceSample{Node: relay, ResidentBytes: 5, PeakResidentBytes: 9})
	expectEqual(t, "MaxResidentBytes", buildReport(t, builder).Roles["relay"].MaxResidentBytes, 9)
}

func TestThroughputRunsToTheLastVerdict(t *testing.T) {
	builder := historytest.NewBuilder(100)
	builder.AddVerdicts(builder.SubmitHonest(builder.Lights[:49]...), history.StatusAvailable, 200*time.Second, 49)
	throughput := buildReport(t, builder).Throughput
	expectEqual(t, "verdicts per second", throughput.VerdictsPerSecond, 0.25)
	expectEqual(t, "latencies", throughput.Distribution, Distribution{Count: 50, P50: 500, P99: 200_000, Max: 200_000})
}
