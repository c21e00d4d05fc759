//go:build unix

package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/baltra/dasnet/internal/devnet/report"
	"github.com/baltra/dasnet/internal/devnet/runner"
)

const maxLoggedLineCount = 5

// smallNetwork holds the devnet flags of the cheapest network. A later flag overrides an earlier one.
var smallNetwork = []string{"--storage", "6", "--relays", "6", "--light", "20", "--block-size", "64KiB", "--interval", "1s"}

var problemLinePattern = regexp.MustCompile(`(?m)^(.*"level":"(WARN|ERROR)"|panic: |fatal error: |dasnet: ).*`)

// withSmallNetwork returns smallNetwork followed by flags.
func withSmallNetwork(flags ...string) []string { return slices.Concat(smallNetwork, flags) }

// devnet is a "dasnet devnet" process. Devnets reserve their ports, so any number may run at once.
type devnet struct {
	*process
	directory, reportPath string
}

// runScenario runs a scenario to its end, requires that no check is violated, and returns the report.
func runScenario(t testing.TB, nameOrPath string, flags ...string) *report.Report {
	t.Helper()
	return launchDevnet(t, t.TempDir(), append([]string{"--scenario", nameOrPath}, flags...)...).waitForReport()
}

// startSmallScenario starts a built-in scenario on the small network. It removes only the
// latency limit of honest blocks; the deadlines of the promises still apply.
func startSmallScenario(t testing.TB, name string, flags ...string) *devnet {
	t.Helper()
	path := writeTestFile(t, name+".toml", fmt.Sprintf("extends = %q\nlimits.verdict_p99 = \"0s\"\n", name))
	return startDevnet(t, append(withSmallNetwork(flags...), "--scenario", path)...)
}

// startDevnet starts a devnet in a new directory and waits until it is ready.
func startDevnet(t testing.TB, flags ...string) *devnet {
	t.Helper()
	network := launchDevnet(t, t.TempDir(), flags...)
	network.waitForOutput("ready: ")
	return network
}

// launchDevnet starts a devnet in directory without waiting for it.
func launchDevnet(t testing.TB, directory string, flags ...string) *devnet {
	t.Helper()
	t.Cleanup(func() { logNodeProblems(t, directory) })
	reportPath := filepath.Join(t.TempDir(), "report.json")
	arguments := append([]string{"devnet", "--data-dir", directory, "--report", reportPath}, flags...)
	return &devnet{startDasnet(t, arguments...), directory, reportPath}
}

// logNodeProblems logs the last warnings and errors of each node if the test failed.
func logNodeProblems(t testing.TB, directory string) {
	if !t.Failed() {
		return
	}
	paths, _ := filepath.Glob(filepath.Join(directory, "logs", "*.log"))
	for _, path := range paths {
		content, _ := os.ReadFile(path)
		if lines := problemLinePattern.FindAllString(string(content), -1); len(lines) > 0 {
			t.Logf("%s:\n%s", filepath.Base(path), strings.Join(lines[max(0, len(lines)-maxLoggedLineCount):], "\n"))
		}
	}
}

// waitForOutput waits until the process has printed text.
func (p *process) waitForOutput(text string) {
	p.t.Helper()
	waitUntil(p.t, "the output contains "+text, func() bool { return p.hasExited() || strings.Contains(p.readOutput(), text) })
	if !strings.Contains(p.readOutput(), text) {
		p.t.Fatalf("the process exited without printing %q", text)
	}
}

// waitForReport waits for the devnet's end, requires that no check is violated, and returns the report.
func (d *devnet) waitForReport() *report.Report {
	d.t.Helper()
	d.requireExitCode(0)
	return readJSONFile[*report.Report](d.t, d.reportPath)
}

// stopDevnet is waitForReport after a SIGINT.
func (d *devnet) stopDevnet() *report.Report {
	d.t.Helper()
	d.sendSignal(syscall.SIGINT)
	return d.waitForReport()
}

func (d *devnet) getNetworkPath() string { return filepath.Join(d.directory, "network.toml") }

func (d *devnet) getProducerURL() string { return "http://" + d.listNodes("producer")[0].HTTP }

// listNodes returns the entries of nodes.json that have one of roles, or all without roles.
func (d *devnet) listNodes(roles ...string) []runner.NodeEntry {
	d.t.Helper()
	nodes := readJSONFile[[]runner.NodeEntry](d.t, filepath.Join(d.directory, runner.NodesFileName))
	return slices.DeleteFunc(nodes, func(node runner.NodeEntry) bool { return len(roles) > 0 && !slices.Contains(roles, node.Role) })
}

// killNodes kills nodes with SIGKILL and waits until the devnet has noticed.
func (d *devnet) killNodes(nodes ...runner.NodeEntry) {
	d.t.Helper()
	for _, node := range nodes {
		requireNoError(d.t, syscall.Kill(node.PID, syscall.SIGKILL))
	}
	for _, node := range nodes {
		d.waitForOutput(node.String() + " was stopped from outside")
	}
}

func readJSONFile[Value any](t testing.TB, path string) (value Value) {
	t.Helper()
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	requireNoError(t, json.Unmarshal(content, &value))
	return value
}

// requireAllAvailable requires blockCount blocks, each available at every online light node.
func requireAllAvailable(t testing.TB, result *report.Report, blockCount int) {
	t.Helper()
	if len(result.Blocks) != blockCount {
		t.Fatalf("the report has %d blocks, expected %d", len(result.Blocks), blockCount)
	}
	for _, block := range result.Blocks {
		if block.LightNodes == 0 || block.Available != block.LightNodes {
			t.Errorf("expected only available verdicts: %v", block)
		}
	}
}
