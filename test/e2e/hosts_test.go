//go:build unix

package e2e

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/devnet/plan"
	"github.com/baltra/dasnet/internal/devnet/report"
	"github.com/baltra/dasnet/internal/devnet/runner"
)

const hostsFileFormat = `
base_port = %d
host = [
  { name = "producer", address = "127.0.0.1", roles = ["producer"] },
  { name = "storage{1..2}", address = "127.0.0.1", roles = ["storage"] },
  { name = "relays", address = "127.0.0.1", roles = ["relay"] },
  { name = "light", address = "localhost", roles = ["light"] },
  { name = "reader", address = "127.0.0.1", roles = ["light", "reader"] },
]`

const powerLossScenario = `
require = ["P1", "reads", "no-block-lost"]
settle = "8s"
block = [{ count = 2 }, { count = 2, gap = "8s" }]
`

func TestHostsContinueAfterPowerLoss(t *testing.T) {
	directory := t.TempDir()
	planDirectory, historyDirectory := filepath.Join(directory, "plan"), filepath.Join(directory, "histories")
	// The hosts' ports fit in the reserved block.
	reservation := plan.NewPortReservation(0)
	t.Cleanup(reservation.Close)
	basePort, err := reservation.NextPort(plan.LoopbackAddress)
	requireNoError(t, err)
	hostsPath := writeTestFile(t, "hosts.toml", fmt.Sprintf(hostsFileFormat, basePort))
	scenarioPath := writeTestFile(t, "power-loss.toml", powerLossScenario)
	runDasnet(t, append([]string{"devnet", "plan"}, withSmallNetwork("--hosts", hostsPath, "--scenario", scenarioPath, "--output", planDirectory)...)...)

	start := time.Now().Add(8 * time.Second)
	startHost := func(name string, start time.Time) *process {
		t.Cleanup(func() { logNodeProblems(t, filepath.Join(directory, name)) })
		return startDasnet(t, "devnet", "run", "--plan", planDirectory, "--host", name, "--start", start.Format(time.RFC3339),
			"--data-dir", filepath.Join(directory, name), "--history-dir", filepath.Join(historyDirectory, name))
	}
	hosts := map[string]*process{}
	for _, name := range []string{"producer", "storage1", "storage2", "relays", "light", "reader"} {
		hosts[name] = startHost(name, start)
	}
	hosts["light"].waitForOutput("block 2 ")
	for _, name := range []string{"producer", "storage1", "storage2", "light"} {
		nodes := readJSONFile[[]runner.NodeEntry](t, filepath.Join(directory, name, runner.NodesFileName))
		hosts[name].sendSignal(syscall.SIGKILL)
		waitUntil(t, "the nodes end with the runner of host "+name, func() bool { return hosts[name].hasExited() && !slices.ContainsFunc(nodes, isListening) })
		if output := startHost(name, start.Add(time.Hour)).requireExitCode(1); !strings.Contains(output, "holds the run that started at") {
			t.Errorf("another start time was refused with %q", output)
		}
		hosts[name] = startHost(name, start)
	}
	for _, host := range hosts {
		host.requireExitCode(0)
	}

	reportPath := filepath.Join(directory, "report.json")
	runDasnet(t, "check", historyDirectory, "--report", reportPath)
	result := readJSONFile[*report.Report](t, reportPath)
	requireAllAvailable(t, result, 4)
	if result.HostCount != len(hosts) || !result.ClockError.IsFinite() || result.Blocks[3].LightNodes != 20 {
		t.Errorf("%d hosts, clock error %v, %d light nodes on the last block", result.HostCount, result.ClockError, result.Blocks[3].LightNodes)
	}
}
