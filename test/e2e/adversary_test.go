//go:build unix

package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/baltra/dasnet/internal/history"
	"github.com/baltra/dasnet/internal/report"
)

// runAttack runs a built-in scenario on a small network. It removes only the
// latency limit of honest blocks; the deadlines of the promises still apply.
func runAttack(t *testing.T, name string, flags ...string) *report.Report {
	t.Helper()
	path := writeTestFile(t, "scenario.toml", fmt.Sprintf("extends = %q\nlimits.verdict_p99 = \"0s\"\n", name))
	result := runScenario(t, path, withSmallNetwork(flags...)...)
	for _, block := range result.Blocks {
		if block.Behavior == history.BehaviorHonest && (block.LightNodes == 0 || block.Available != block.LightNodes) {
			t.Errorf("expected only available verdicts: %v", block)
		}
	}
	return result
}

func TestPromisesHoldUnderAttack(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string][]string{
		"withhold":                               nil,
		"withhold-colluding-storage":             nil,
		"bad-encoding":                           {"--light", "40"},
		"bad-encoding-colluding-storage":         {"--light", "40"},
		"equivocate":                             nil,
		"equivocate-colluding-storage":           nil,
		"selective-disclosure":                   {"--relays", "7"},
		"selective-disclosure-colluding-storage": {"--relays", "7"},
		"light-recovery":                         {"--light", "200"},
		"light-recovery-server-churn":            {"--light", "200"},
		"light-recovery-too-few":                 nil,
		"misbehaving-clients":                    {"--light", "50"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runAttack(t, name, flags...)
		})
	}
}

func TestSamplingAloneDetectsWithholding(t *testing.T) {
	t.Parallel()
	result := runAttack(t, "withhold-all-collude", "--light", "100", "--blocks", "12")
	if result.Sampling.Verdicts != 1100 {
		t.Errorf("%d verdicts were pooled, expected 1100", result.Sampling.Verdicts)
	}
}

// This control shows that the attack and the check of P1 both work.
func TestColludingMajorityDeceivesOneVictim(t *testing.T) {
	t.Parallel()
	path := writeTestFile(t, "majority.toml", `
		group = [
		  { name = "colluding-storage", role = "storage", collude = true },
		  { name = "colluding-relays", role = "relay", count = 5, collude = true },
		]
		block = [{ behavior = "honest" }, { behavior = "selective-disclosure", options = { audience = "victim" } }]`)
	network := launchDevnet(t, t.TempDir(), withSmallNetwork("--scenario", path, "--light", "80")...)
	network.requireExitCode(1)
	result := readJSONFile[*report.Report](t, network.reportPath)
	if disclosed := result.Blocks[1]; disclosed.EverAvailable != 1 {
		t.Errorf("expected 1 available verdict: %v", disclosed)
	}
	if !slices.ContainsFunc(result.Violations, func(violation string) bool { return strings.HasPrefix(violation, "P1: block 2 ") }) {
		t.Errorf("violations %q, expected one of P1 on block 2", result.Violations)
	}
}
