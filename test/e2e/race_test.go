//go:build linux && race

package e2e

import (
	"debug/buildinfo"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
)

// The detector slows a process too much for most tests of this package. These scenarios have time to spare.
func TestProcessesHaveNoDataRace(t *testing.T) {
	reportPrefix := filepath.Join(t.TempDir(), "race")
	t.Setenv("GORACE", "log_path="+reportPrefix)
	t.Setenv("GOFLAGS", "-race")
	t.Cleanup(func() {
		paths, err := filepath.Glob(reportPrefix + ".*")
		requireNoError(t, err)
		for _, path := range paths {
			content, err := os.ReadFile(path)
			requireNoError(t, err)
			t.Errorf("a process reported a data race:\n%s", content)
		}
	})
	binary, err := buildBinary()
	requireNoError(t, err)
	build, err := buildinfo.ReadFile(binary)
	requireNoError(t, err)
	if !slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		t.Fatalf("%s was built without -race", binary)
	}
	flags := []string{"--block-size", "16KiB", "--interval", "2s"}
	for _, name := range []string{"kill-all", "bad-encoding", "churn", "readers"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			startSmallScenario(t, name, flags...).waitForReport()
		})
	}
	t.Run("corrupt-shards", func(t *testing.T) {
		t.Parallel()
		// An instrumented node may not have a block's shard file 900 ms after the submission.
		replacer := strings.NewReplacer(`at = "900ms"`, `at = "5s"`, `verdict_p99 = "4s"`, `verdict_p99 = "0s"`)
		path := writeTestFile(t, "corrupt-shards.toml", replacer.Replace(runDasnet(t, "devnet", "scenarios", "corrupt-shards")))
		runScenario(t, path, withSmallNetwork(flags...)...)
	})
}
