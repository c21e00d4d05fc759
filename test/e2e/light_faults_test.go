//go:build unix

package e2e

import (
	"fmt"
	"testing"
)

// writeUntimedScenario returns a copy of a built-in scenario without its limits on time, which a busy machine can miss.
func writeUntimedScenario(t *testing.T, name string) string {
	return writeTestFile(t, name+".toml", fmt.Sprintf("extends = %q\nsettle = '60s'\nlimits = { verdict_p99 = '0s', catch_up_all = '0s' }", name))
}

func TestLightNodesMissNoBlockUnderFaults(t *testing.T) {
	t.Parallel()
	for name, blockCount := range map[string]int{"relay-crash": 10, "relay-pause": 10, "mobile-links": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := runScenario(t, writeUntimedScenario(t, name), withSmallNetwork("--blocks", fmt.Sprint(blockCount))...)
			requireAllAvailable(t, result, blockCount)
			if limit := int64(result.Run.LightCount * blockCount); result.LightDialCount > limit {
				t.Errorf("light nodes dialed %d times, expected at most %d", result.LightDialCount, limit)
			}
			// The block crosses at least three server links of 50 ms and one mobile link of 150 ms.
			if name == "mobile-links" && result.VerdictP50 < 300 {
				t.Errorf("median latency %v is below the emulated delay", result.VerdictP50)
			}
		})
	}
}

func TestSleepingLightNodesCatchUp(t *testing.T) {
	t.Parallel()
	if catchUp := runScenario(t, writeUntimedScenario(t, "light-sleep"), smallNetwork...).CatchUp.All; catchUp.Count != 6+2 || !catchUp.Max.IsFinite() {
		t.Errorf("catch-up %+v, expected finite times for 8 nodes", catchUp)
	}
}

const membershipScenario = `
require = ["no-block-missed", "no-block-lost"]
settle = "60s"
group = [
  { name = "late", role = "light", count = 5, offline = true },
  { name = "leaving", role = "light", count = 2, exclude = ["late"] },
  { name = "restored", role = "light", count = 2, exclude = ["late", "leaving"] },
  { name = "spare", role = "storage", count = 1, offline = true },
]
block = [{ at = "2s" }, { at = "6s" }]
event = [
  { at = "0s", action = "leave", group = "leaving", duration = "4s" },
  { at = "0s", action = "clock-offset", group = "restored", offset = "-1h" },
  { at = "4s", action = "join", groups = ["late", "spare"] },
  { at = "11s", action = "restart", group = "restored", disk = "old", disk_age = "6s" },
]`

func TestNodesJoinAndLeave(t *testing.T) {
	result := runScenario(t, writeTestFile(t, "membership.toml", membershipScenario), smallNetwork...)
	requireAllAvailable(t, result, 2)
	if first, second := result.Blocks[0].LightNodes, result.Blocks[1].LightNodes; first != 13 || second != 20 || result.Roles["storage"].NodeCount != 6 {
		t.Errorf("%d and %d light nodes were online, expected 13 and 20; %d storage nodes ran", first, second, result.Roles["storage"].NodeCount)
	}
}
