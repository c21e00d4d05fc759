//go:build unix

package e2e

import (
	"regexp"
	"strings"
	"testing"

	"github.com/baltra/dasnet/internal/devnet/report"
)

// waitForFailedReport requires that the devnet fails, and that the line with the p99 names check.
func (d *devnet) waitForFailedReport(check string) *report.Report {
	d.t.Helper()
	pattern := regexp.MustCompile(`\nverdict p99 .*; FAILED, violated checks: \[` + check + `\]\n`)
	if output := d.requireExitCode(1); !pattern.MatchString(output) {
		d.t.Errorf("the output does not match %s", pattern)
	}
	return readJSONFile[*report.Report](d.t, d.reportPath)
}

const labeledPauseScenario = `
limits.verdict_p99 = "2500ms"
settle = "60s"
block = [{ at = "1s" }]
event = [{ action = "pause", group = "storage", duration = "4s", label = "paused" }]`

func TestLabelDoesNotHideSlowBlock(t *testing.T) {
	t.Parallel()
	path := writeTestFile(t, "labeled.toml", labeledPauseScenario)
	result := launchDevnet(t, t.TempDir(), withSmallNetwork("--scenario", path)...).waitForFailedReport("latency")
	block := result.Blocks[0]
	if block.Behavior != "paused" || result.VerdictCount != 20 || result.WorstBlockP99 < 3000 {
		t.Errorf("worst p99 %v over %d verdicts, expected that of %v", result.WorstBlockP99, result.VerdictCount, block)
	}
}

func TestKilledSwarmFailsTheRunAndStaysInTheDenominator(t *testing.T) {
	t.Parallel()
	path := writeTestFile(t, "late-block.toml", "settle = '1s'\nblock = [{ at = '5s' }]")
	network := startDevnet(t, withSmallNetwork("--scenario", path)...)
	network.killNodes(network.listNodes("swarm")...)
	result := network.waitForFailedReport("evidence")
	if result.VerdictCount != 20 || result.VerdictP99.IsFinite() || !strings.Contains(result.Violations[0], "swarm-0") {
		t.Errorf("p99 %v over %d verdicts, violations %q", result.VerdictP99, result.VerdictCount, result.Violations)
	}
}
