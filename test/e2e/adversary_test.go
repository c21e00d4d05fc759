//go:build unix

package e2e

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/report"
	"github.com/baltra/dasnet/internal/devnet/runner"
)

// finishAttack is waitForReport, and requires that every honest block is available everywhere.
func (d *devnet) finishAttack() *report.Report {
	d.t.Helper()
	result := d.waitForReport()
	for _, block := range result.Blocks {
		if block.Behavior == history.BehaviorHonest && (block.LightNodes == 0 || block.Available != block.LightNodes) {
			d.t.Errorf("expected only available verdicts: %v", block)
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
		"light-recovery-server-churn":            {"--light", "200"},
		"light-recovery-too-few":                 nil,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			startSmallScenario(t, name, flags...).finishAttack()
		})
	}
}

// waitForRelayDrop shows that an attack reached the guard that counts reason.
func waitForRelayDrop(t *testing.T, network *devnet, reason string) {
	t.Helper()
	waitUntil(t, "a relay counts a drop for "+reason, func() bool {
		return slices.ContainsFunc(network.listNodes("relay"), func(relay runner.NodeEntry) bool {
			url := "http://" + relay.HTTP + "/metrics"
			return fetchStatusCode(url) == http.StatusOK && strings.Contains(fetchResponseBody(t, http.MethodGet, url, ""), reason)
		})
	})
}

func TestRecoveryRefusesGarbageUploads(t *testing.T) {
	t.Parallel()
	network := startSmallScenario(t, "light-recovery", "--light", "200")
	network.waitForOutput("recovered height 1")
	waitForRelayDrop(t, network, "invalid_upload")
	network.finishAttack()
}

func TestRelaysContainMisbehavingClients(t *testing.T) {
	t.Parallel()
	network := startSmallScenario(t, "misbehaving-clients", "--light", "50")
	waitForRelayDrop(t, network, "request_replayed_or_stale")
	network.finishAttack()
}

func TestSamplingAloneDetectsWithholding(t *testing.T) {
	t.Parallel()
	result := startSmallScenario(t, "withhold-all-collude", "--light", "100", "--blocks", "12").finishAttack()
	if result.Sampling.Verdicts != 1100 {
		t.Errorf("%d verdicts were pooled, expected 1100", result.Sampling.Verdicts)
	}
}

func TestBurstOfFraudDoesNotHideEarlierFraud(t *testing.T) {
	t.Parallel()
	runScenario(t, writeTestFile(t, "burst.toml", `
		require = ["P3"]
		group = [{ name = "silent-entries", role = "relay", fraction = "1/3", collude = true }]
		block = [
		  { behavior = "honest" },
		  { behavior = "bad-encoding", options = { silent_entries = true } },
		  { behavior = "bad-encoding", count = 10, every = "20ms" },
		]`), smallNetwork...)
}

func TestHiddenRootAndStalledProofsAreRejectedInTime(t *testing.T) {
	t.Parallel()
	runScenario(t, writeTestFile(t, "stalled.toml", `
		require = ["P3"]
		group = [{ name = "silent-entries", role = "relay", fraction = "1/3", collude = true }]
		block = [
		  { behavior = "honest" },
		  { behavior = "bad-encoding", size = "2MiB", options = { defect = "column-root", hide_roots = true, silent_entries = true } },
		  { behavior = "bad-encoding", every = "0s", options = { delivery = "truncated" } },
		  { behavior = "bad-encoding", every = "0s", options = { delivery = "slow" } },
		]`), smallNetwork...)
}

// This control shows that the attack and the check of P1 both work.
func TestColludingMajorityDeceivesOneVictim(t *testing.T) {
	t.Parallel()
	path := writeTestFile(t, "majority.toml", `
		group = [
		  { name = "colluding-storage", role = "storage", collude = true },
		  { name = "colluding-relays", role = "relay", count = 5, collude = true },
		]
		block = [
		  { behavior = "honest" },
		  # duration must exceed the run, which includes the 30 s rebuild timeout. At expiry, samples in flight bypass the audience filters.
		  { behavior = "selective-disclosure", options = { audience = "victim", duration = "2m" } },
		  { behavior = "honest", gap = "20s" }, # The victim's circuits through the honest exit must time out first.
		]`)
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
