//go:build linux && scale

package e2e

import (
	"errors"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
	"github.com/baltra/dasnet/internal/devnet/report"
)

// findViolation runs a scenario to its end, and returns its first violation of check, or nil.
func findViolation(t *testing.T, check, nameOrPath string, flags ...string) error {
	network := launchDevnet(t, t.TempDir(), append([]string{"--share-signature-checks", "--scenario", nameOrPath}, flags...)...)
	network.waitForExit(commandTimeout)
	for _, violation := range readJSONFile[*report.Report](t, network.reportPath).Violations {
		if strings.HasPrefix(violation, check+": ") {
			return errors.New(violation)
		}
	}
	return nil
}

// listReferenceLoadFlags gives each core a thirty-second of the reference load, which needs 4 GiB.
func listReferenceLoadFlags() []string {
	scaleCount := func(count int) string { return strconv.Itoa(count * runtime.NumCPU() / 32) }
	return []string{
		"--storage", scaleCount(200), "--relays", scaleCount(64), "--light", scaleCount(50_000), "--block-size", "8MiB", "--interval", "4s",
	}
}

func TestOneRelayOfSixCannotLinkPairsOfCells(t *testing.T) {
	knownissuetest.ExpectFailure(t, findViolation(t, "P5", "linkability-steady", "--relays", "6", "--light", "400"))
}

func TestVerdictsAreTimelyUnderFaultsAtTheReferenceLoad(t *testing.T) {
	knownissuetest.ExpectFailure(t, findViolation(t, "latency", "churn", listReferenceLoadFlags()...))
}

func TestSeriesOfMisencodedBlocksIsRejectedInTimeAtTheReferenceLoad(t *testing.T) {
	knownissuetest.ExpectFailure(t, findViolation(t, "P3", "bad-encoding-at-rate-limit", listReferenceLoadFlags()...))
}

func TestAdmittedNodesAreTimelyWhileAsManyAreRefused(t *testing.T) {
	knownissuetest.ExpectFailure(t, findViolation(t, "latency", "../../scenarios/benchmarks/capacity.toml", "--env", "relay:GOMAXPROCS=1"))
}

func TestCatchUpThroughSlowRelaysEndsDespiteAPausedOne(t *testing.T) {
	knownissuetest.ExpectFailure(t, findViolation(t, "no-block-missed", writeTestFile(t, "slow-catch-up.toml", `
require = ["no-block-missed"]
settle = "25s"
network = { storage = 6, relays = 6, light = 30, block_size = "64KiB", interval = "500ms" }
group = [
  { name = "sleepers", role = "light", count = 15 },
  { name = "dead", role = "relay", count = 1 },
  { name = "slow", role = "relay", exclude = ["dead"] },
]
block = [{ count = 30 }, { count = 10, every = "2s", delayed = true }, { count = 10, every = "4s" }]
event = [
  { at = "1s", action = "pause", group = "sleepers", duration = "19s" },
  { at = "15s", action = "set-link", group = "slow", delay = "300ms", jitter = "100ms" },
  { at = "24s", action = "pause", group = "dead" },
]
`)))
}
