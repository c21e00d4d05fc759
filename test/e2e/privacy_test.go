//go:build linux

package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/baltra/dasnet/internal/devnet/scenario"
)

// Light nodes sample, crash, change their addresses and replay requests.
const disconnectionScenario = `
group = [
  { name = "killed", role = "light", count = 4 },
  { name = "roaming", role = "light", count = 4, exclude = ["killed"] },
  { name = "replaying", role = "light", count = 1, behavior = "replay", exclude = ["killed", "roaming"] },
]
block = [{ count = 3 }]
event = [
  { after_block = 2, action = "kill", group = "killed" },
  { after_block = 2, action = "change-address", group = "roaming" },
]`

func TestRelayLogsOmitLightNodeAddresses(t *testing.T) {
	t.Parallel()
	path := writeTestFile(t, "disconnections.toml", disconnectionScenario)
	network := startDevnet(t, withSmallNetwork("--scenario", path, "--log-level", "debug")...)
	relays := network.listNodes("relay")
	lightCount := network.waitForReport().Run.LightCount
	for _, relay := range relays {
		log, err := os.ReadFile(filepath.Join(network.directory, "logs", relay.String()+".log"))
		if err != nil || len(log) == 0 {
			t.Fatalf("the log of %s is empty (error %v)", relay, err)
		}
		for lightIndex := range lightCount {
			for addressChangeCount := range 2 {
				if address := scenario.GetLightAddress(lightIndex, addressChangeCount); bytes.Contains(log, []byte(address.String())) {
					t.Errorf("the log of %s contains %s, the address of light node %d", relay, address, lightIndex)
				}
			}
		}
	}
}
