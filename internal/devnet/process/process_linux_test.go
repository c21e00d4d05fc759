package process

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// startScript runs script in a new group. waitForLog waits until its output ends with expected.
func startScript(t *testing.T, script string) (group *Group, started *Process, waitForLog func(expected string)) {
	t.Helper()
	directory := t.TempDir()
	logPath := filepath.Join(directory, "log")
	group, err := NewGroup()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(group.Close)
	if started, err = group.Start([]string{"/bin/sh", "-c", script}, []string{"TARGET=" + filepath.Join(directory, "target")}, logPath); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(started.Kill)
	return group, started, func(expected string) {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
			if content, _ := os.ReadFile(logPath); strings.HasSuffix(string(content), expected+"\n") {
				return
			} else if time.Now().After(deadline) {
				t.Fatalf("log %q does not end with %q", content, expected)
			}
		}
	}
}

func TestClosingTheGroupKillsPausedMembers(t *testing.T) {
	group, started, _ := startScript(t, "exec sleep 60")
	if err := started.SetPaused(true); err != nil {
		t.Fatal(err)
	}
	group.Close()
	if state := started.Wait(); state.String() != "signal: killed" {
		t.Errorf("the member ended with %v", state)
	}
}

func TestTerminateKillsOnlyAfterTheTimeout(t *testing.T) {
	for _, test := range []struct {
		trap, expected string
		timeout        time.Duration
	}{{"-", "signal: terminated", time.Minute}, {"''", "signal: killed", time.Millisecond}} {
		_, started, waitForLog := startScript(t, "trap "+test.trap+" TERM; echo ready; exec sleep 600")
		waitForLog("ready")
		started.Terminate(test.timeout)
		if state := started.Wait(); state.String() != test.expected {
			t.Errorf("with trap %s the process ended with %v, expected %s", test.trap, state, test.expected)
		}
	}
}

func TestWritesFailUntilRestoredWhileTheLogContinues(t *testing.T) {
	_, started, waitForLog := startScript(t, `trap '' XFSZ; while sleep 0.02; do echo x 2>/dev/null >"$TARGET" && echo written || echo failed; done`)
	for _, expected := range []string{"written", "failed", "written"} {
		if err := started.SetWritesFail(expected == "failed"); err != nil {
			t.Fatal(err)
		}
		waitForLog(expected)
	}
}

func TestOOMKillRequiresSignalAndRisenKernelCounter(t *testing.T) {
	if count := parseOOMKillCount([]byte("drop_slab 7\noom_kill 42\npgmigrate_fail 9\n")); count != 42 {
		t.Errorf("parsed %d out-of-memory kills, expected 42", count)
	}
	for script, expected := range map[string]bool{"kill -KILL $$": true, "exit 1": false} {
		_, started, _ := startScript(t, script)
		if started.WasOOMKilled() {
			t.Errorf("%q is an out-of-memory kill although the counter is unchanged", script)
		}
		started.initialOOMKillCount--
		if actual := started.WasOOMKilled(); actual != expected {
			t.Errorf("WasOOMKilled = %t for %q after the counter rose, expected %t", actual, script, expected)
		}
	}
}

func TestUsageOfPausedProcessIncludesFreedMemory(t *testing.T) {
	const script = `value=$(head -c 20000000 /dev/zero | tr '\0' x); unset value
		echo freed; sleep 60 >/dev/null 2>&1; :`
	group, started, waitForLog := startScript(t, script)
	defer group.Close()
	waitForLog("freed")
	if err := started.SetPaused(true); err != nil {
		t.Fatal(err)
	}
	if usage, err := started.ReadUsage(); err != nil || usage.PeakResidentBytes < 20_000_000 || usage.CPUSeconds <= 0 {
		t.Errorf("usage %+v, error %v, expected CPU time and a peak of at least 20 MB", usage, err)
	}
}

func TestThrottledProcessAlternatesUntilItsLimitIsRemoved(t *testing.T) {
	_, started, _ := startScript(t, "exec sleep 600")
	isStopped := func() bool {
		stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", started.PID()))
		return strings.Contains(string(stat), ") T ")
	}
	waitForState := func(expected bool, err error) {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); err != nil || isStopped() != expected; time.Sleep(time.Millisecond) {
			if err != nil || time.Now().After(deadline) {
				t.Fatalf("isStopped did not become %t, error %v", expected, err)
			}
		}
	}
	requireStableState := func(expected bool, err error) {
		t.Helper()
		waitForState(expected, err)
		for range 10 {
			if time.Sleep(throttlePeriod / 5); isStopped() != expected {
				t.Fatalf("isStopped did not stay %t", expected)
			}
		}
	}
	waitForState(true, started.SetRunShare(0.5))
	waitForState(false, nil)
	waitForState(true, nil)
	requireStableState(true, started.SetPaused(true))
	waitForState(false, started.SetPaused(false))
	requireStableState(true, started.SetPaused(true))
	requireStableState(true, started.SetRunShare(0))
	requireStableState(false, started.SetPaused(false))
}
