package plan

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// createNetwork returns the timeline of a scenario file and the network file that the devnet writes for it.
func createNetwork(t *testing.T, scenarioText string) (*scenario.Timeline, *roster.Network) {
	t.Helper()
	source, err := scenario.ParseWithBase([]byte(scenarioText))
	requireNoError(t, err)
	timeline, err := source.Compile("seed")
	requireNoError(t, err)
	file, err := ParseHosts([]byte(exampleHosts))
	requireNoError(t, err)
	created, err := Create(t.TempDir(), timeline, Settings{}, file.Hosts, file.NewPortSource())
	requireNoError(t, err)
	network, err := roster.LoadNetwork(created.GetNetworkPath())
	requireNoError(t, err)
	return timeline, network
}

func TestRateLimitsComeFromTheScenarioOrTheLoad(t *testing.T) {
	const outage = "block = [{ count = 9, delayed = true }]\nevent = [{ action = 'pause', group = 'storage' }]"
	for text, expected := range map[string]string{
		``:                         "250ms 32 128MiB 1GiB",
		`block = [{ count = 50 }]`: "2s 6 4MiB 48MiB",
		`extends = "burst"`:        "2s 6 4MiB 48MiB",
		"extends = 'burst'\nrate_limits = { min_block_interval = '4s', burst_size = '32MiB' }":      "4s 6 4MiB 32MiB",
		"extends = 'burst'\nrate_limits = { burst_block_count = 2, max_bytes_per_second = '1MiB' }": "2s 2 1MiB 48MiB",
		outage: "2s 10 4MiB 80MiB",
	} {
		_, network := createNetwork(t, text)
		actual := fmt.Sprint(network.MinBlockInterval, network.BurstBlockCount,
			scenario.Size(network.MaxBytesPerSecond), scenario.Size(network.BurstSize))
		if actual != expected {
			t.Errorf("%q has the rate limits %s, expected %s", text, actual, expected)
		}
	}
}

func TestRateLimitsDelayNoBlockOfBuiltInScenario(t *testing.T) {
	for _, name := range scenario.ListBuiltInNames() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			timeline, network := createNetwork(t, fmt.Sprintf("extends = %q", name))
			blockLimiter := rate.NewLimiter(rate.Every(network.MinBlockInterval), network.BurstBlockCount)
			byteLimiter := rate.NewLimiter(rate.Limit(network.MaxBytesPerSecond), int(network.BurstSize))
			for _, block := range timeline.Blocks {
				at := time.Unix(0, int64(block.At))
				if !blockLimiter.AllowN(at, 1) || !byteLimiter.AllowN(at, block.Size) {
					t.Fatalf("block %d at %v exceeds the rate limits", block.Index, block.At)
				}
			}
		})
	}
}

func TestNoticeNamesOnlyTheRateLimitsThatDiffer(t *testing.T) {
	for text, expected := range map[string]string{
		"block = [{ count = 2 }]": "",
		"block = [{ count = 2 }]\nrate_limits = { burst_block_count = 31 }": fmt.Sprintf(
			"rate limits differ from those of \"dasnet network create\": burst_block_count 31 instead of %d\n", roster.DefaultBurstBlockCount),
	} {
		timeline, _ := createNetwork(t, text)
		var output strings.Builder
		(&Plan{Timeline: timeline}).WriteRateLimitNotice(&output)
		if output.String() != expected {
			t.Errorf("%q printed %q, expected %q", text, output.String(), expected)
		}
	}
}
