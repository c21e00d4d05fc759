// Package historytest builds synthetic histories for tests.
package historytest

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/devnet/history"
)

// Start is the time at which every synthetic run begins.
const Start = history.Time(1_800_000_000_000_000)

// Builder collects the events of a run with 12 storage nodes and 6 relays.
// Tests may edit its fields until they call Write or Load.
type Builder struct {
	Run      history.Run
	End      history.End // omitted if its Time is zero
	Lights   []history.LightID
	Blocks   []*history.Submission
	Events   []history.Event
	Verdicts []history.Verdict
}

// NewBuilder returns a one-hour run whose light nodes are online from Start.
func NewBuilder(lightCount int) *Builder {
	b := &Builder{
		Run: history.Run{Time: Start, StorageCount: 12, RelayCount: 6, LightCount: lightCount, BlockSize: 1024, Interval: time.Minute},
		End: history.End{Time: Start.Add(time.Hour)},
	}
	for id := range history.LightID(lightCount) {
		b.Lights = append(b.Lights, id)
	}
	b.SetOnline(Start, true, b.Lights...)
	return b
}

// Add appends events.
func (b *Builder) Add(events ...history.Event) { b.Events = append(b.Events, events...) }

// SetOnline starts or stops lights.
func (b *Builder) SetOnline(at history.Time, online bool, lights ...history.LightID) {
	b.Add(history.Presence{Time: at, Online: online, Lights: lights})
}

// Submit adds a block at the next height, scheduled at Start + height * Run.Interval.
func (b *Builder) Submit(behavior string, expected history.Expectation) *history.Submission {
	height := len(b.Blocks) + 1
	scheduled := Start.Add(time.Duration(height) * b.Run.Interval)
	block := &history.Submission{
		Time: scheduled, Scheduled: scheduled, Sequence: height, Height: uint64(height), Behavior: behavior, Expected: expected,
		Size:   b.Run.BlockSize,
		Header: history.ComputeDigest(fmt.Append(nil, "header", height)),
		Digest: history.ComputeDigest(fmt.Append(nil, "content", height)),
	}
	b.Blocks = append(b.Blocks, block)
	return block
}

// SubmitHonest adds a block that is certified after 100 ms, and that lights
// report available after 500 ms.
func (b *Builder) SubmitHonest(lights ...history.LightID) *history.Submission {
	block := b.Submit(history.BehaviorHonest, history.ExpectAvailable)
	block.Certified = block.Scheduled.Add(100 * time.Millisecond)
	b.AddVerdicts(block, history.StatusAvailable, 500*time.Millisecond, lights...)
	return block
}

// AddVerdicts makes lights report status at latency after block's scheduled time.
func (b *Builder) AddVerdicts(block *history.Submission, status history.Status, latency time.Duration, lights ...history.LightID) {
	verdict := history.Verdict{Time: block.Scheduled.Add(latency), Height: block.Height, Header: block.Header, Status: status}
	if status == history.StatusUnknown {
		verdict.Reason = "samples missing"
	}
	for _, verdict.Light = range lights {
		b.Verdicts = append(b.Verdicts, verdict)
	}
}

// Write records the run on the host "reference" and returns its directory.
func (b *Builder) Write(t testing.TB) string {
	t.Helper()
	events := slices.Concat([]history.Event{b.Run}, b.Events)
	for _, block := range b.Blocks {
		events = append(events, *block)
	}
	if b.End.Time != 0 {
		events = append(events, b.End)
	}
	directory := t.TempDir()
	WriteFile(t, directory, "reference", events, b.Verdicts)
	return directory
}

// Load returns the run as it is read back from disk.
func (b *Builder) Load(t testing.TB) *history.History {
	t.Helper()
	return Load(t, b.Write(t))
}

// Load merges the histories below directory, or fails the test.
func Load(t testing.TB, directory string) *history.History {
	t.Helper()
	recorded, err := history.Load(directory)
	if err != nil {
		t.Fatal(err)
	}
	return recorded
}

// WriteFile writes one process's history.
func WriteFile(t testing.TB, directory, host string, events []history.Event, verdicts []history.Verdict) {
	t.Helper()
	writer, err := history.NewWriter(directory, history.Options{Host: host, Process: "test"})
	if err != nil {
		t.Fatal(err)
	}
	for _, event := range events {
		writer.Record(event)
	}
	for _, verdict := range verdicts {
		writer.RecordVerdict(verdict)
	}
	if err := cmp.Or(writer.Flush(), writer.Close()); err != nil {
		t.Fatal(err)
	}
}
