package history_test

import (
	"math"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/history/historytest"
)

const start = historytest.Start

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func openWriter(t testing.TB, directory string, options history.Options) *history.Writer {
	t.Helper()
	writer, err := history.NewWriter(directory, options)
	if err != nil {
		t.Fatal(err)
	}
	return writer
}

func TestFollowerReceivesEachConcurrentVerdictOnce(t *testing.T) {
	const lightCount = 70_000 // more than one batch holds
	directory := t.TempDir()
	writer := openWriter(t, directory, history.Options{FlushInterval: 20 * time.Millisecond})
	defer writer.Close()
	var group sync.WaitGroup
	defer group.Wait()
	for first := range history.LightID(4) {
		group.Go(func() {
			for light := first; light < lightCount; light += 4 {
				writer.RecordVerdict(history.Verdict{Light: light, Height: 1, Status: history.StatusAvailable})
			}
		})
	}
	follower, received := history.NewFollower(directory), make(map[history.LightID]bool)
	for deadline := time.Now().Add(time.Minute); len(received) < lightCount; time.Sleep(time.Millisecond) {
		events, err := follower.Poll()
		if err != nil || time.Now().After(deadline) {
			t.Fatalf("received %d of %d verdicts, error %v", len(received), lightCount, err)
		}
		for _, event := range events {
			for _, light := range event.(history.VerdictBatch).Lights {
				if received[light] {
					t.Fatalf("light node %d was delivered twice", light)
				}
				received[light] = true
			}
		}
	}
}

func TestLoadReadsTheFileOfAProcessThatDidNotClose(t *testing.T) {
	directory := t.TempDir()
	writer := openWriter(t, directory, history.Options{Host: "a/b:c", FlushInterval: time.Hour})
	defer writer.Close()
	writer.Record(history.Run{Scenario: "killed"})
	recorded := historytest.Load(t, directory)
	if run := history.Select[history.Run](recorded)[0]; run.Scenario != "killed" || run.Time == 0 {
		t.Errorf("run = %+v, expected its scenario and a default time", run)
	}
	if file := recorded.Files[0]; file.Closed || file.Host != "a/b:c" {
		t.Errorf("file = %+v, expected an unclosed file of host a/b:c", file)
	}
}

func TestCloseReturnsAnEarlierEncodingError(t *testing.T) {
	writer := openWriter(t, t.TempDir(), history.Options{})
	writer.Record(history.Linkability{Chance: math.NaN()})
	if err := writer.Close(); err == nil || !strings.Contains(err.Error(), "Linkability") {
		t.Errorf("Close returned %v, expected an error that names the event", err)
	}
}

func TestLoadRequiresExactlyOneRun(t *testing.T) {
	for expected, files := range map[string][]history.Event{
		"no *.history file": nil,
		"describes the run": {history.Ready{}},
		"a single run":      {history.Run{}, history.Run{}},
	} {
		directory := t.TempDir()
		for _, event := range files {
			historytest.WriteFile(t, directory, "host", []history.Event{event}, nil)
		}
		if _, err := history.Load(directory); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Load returned %v, expected %q", err, expected)
		}
	}
}

// newProbe simulates a round trip to a peer whose clock is ahead by peerOffset.
func newProbe(peer string, peerOffset, outbound, inbound time.Duration) history.ClockProbe {
	return history.ClockProbe{Sent: start, Time: start.Add(outbound + inbound), PeerHost: peer, PeerUnixMicro: int64(start.Add(outbound + peerOffset))}
}

func TestLoadCorrectsClocksAndBoundsTheirError(t *testing.T) {
	const ms = time.Millisecond
	directory := t.TempDir()
	for host, events := range map[string][]history.Event{
		"reference":  {history.Run{Time: start}, newProbe("asymmetric", -time.Second, 9*ms, ms)},
		"asymmetric": nil,
		"drifting":   {newProbe("reference", 0, ms, ms), newProbe("reference", 30*ms, 2*ms, 2*ms)},
		"unprobed":   nil,
	} {
		historytest.WriteFile(t, filepath.Join(directory, host, "output"), host, events, nil)
	}
	historytest.WriteFile(t, directory, "ahead", []history.Event{
		newProbe("reference", -time.Minute, 80*ms, 2*ms), newProbe("reference", -time.Minute, ms, ms),
		history.Submission{Time: start.Add(62 * time.Second), Scheduled: start.Add(61 * time.Second)},
	}, []history.Verdict{{Time: start.Add(63*time.Second) - 999}})

	recorded := historytest.Load(t, directory)
	expected := []history.Clock{
		{Host: "ahead", Measured: true, Correction: -time.Minute, Error: ms},
		{Host: "asymmetric", Measured: true, Correction: 996 * ms, Error: 5 * ms},
		{Host: "drifting", Measured: true, Error: 32 * ms},
		{Host: "reference", Measured: true},
		{Host: "unprobed"},
	}
	if !reflect.DeepEqual(recorded.Clocks, expected) {
		t.Errorf("clocks = %+v, expected %+v", recorded.Clocks, expected)
	}
	if submission := history.Select[history.Submission](recorded)[0]; !reflect.DeepEqual(submission, history.Submission{Time: start.Add(2 * time.Second), Scheduled: start.Add(time.Second)}) {
		t.Errorf("submission = %+v, expected corrected times and no certificate", submission)
	}
	if elapsed := history.Select[history.VerdictBatch](recorded)[0].Times[0].Sub(start); elapsed != 3*time.Second {
		t.Errorf("verdict at %s, expected it corrected and rounded up to 3s", elapsed)
	}
}

func TestPacketHeldByPartitionDoesNotCountAsClockDrift(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		offset, outbound, inbound time.Duration
		hasFastNeighbor           bool
		expected                  time.Duration
	}{
		"request held after a drift":              {5 * ms, 3480 * ms, ms, true, 7 * ms},
		"reply held after a drift":                {-5 * ms, ms, 3480 * ms, true, 7 * ms},
		"clock step":                              {3000 * ms, 900 * ms, ms, true, 3002 * ms},
		"slow probe that no other probe explains": {5 * ms, 3480 * ms, ms, false, 3485 * ms},
	} {
		probes := []history.Event{
			newProbe("reference", 0, ms, ms),
			newProbe("reference", test.offset, test.outbound, test.inbound),
		}
		if test.hasFastNeighbor {
			probes = append(probes, newProbe("reference", test.offset, 2*ms, 2*ms))
		}
		directory := t.TempDir()
		historytest.WriteFile(t, directory, "reference", []history.Event{history.Run{Time: start}}, nil)
		historytest.WriteFile(t, directory, "partitioned", probes, nil)
		if clock := historytest.Load(t, directory).Clocks[0]; clock.Error != test.expected {
			t.Errorf("%s: clock %+v, expected an error of %v", name, clock, test.expected)
		}
	}
}
