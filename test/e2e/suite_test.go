//go:build unix

package e2e

import (
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/baltra/dasnet/internal/devnet/report"
)

func TestSuiteTabulatesScenariosAndFailsIfOneFails(t *testing.T) {
	t.Parallel()
	const network = "network = { storage = 6, relays = 6, light = 5, block_size = '64KiB' }\n"
	outputDirectory := t.TempDir()
	output := startDasnet(t, "devnet", "suite", "--parallel", "2", "--output", outputDirectory,
		writeTestFile(t, "possible.toml", network+"[[block]]"),
		writeTestFile(t, "too-strict.toml", network+"limits.verdict_p99 = '100us'\n[[block]]"),
		writeTestFile(t, "without-blocks.toml", network),
	).requireExitCode(1)
	for _, expected := range []string{
		`possible +passed +\w+s +\d+ ms +-`,
		`too-strict +FAILED +\w+s +\d+ ms +latency: p99 of`,
		`without-blocks +FAILED +\w+s +- +.*has no \[\[block\]\] or \[\[tenant\]\] table`,
		`1 of 3 scenarios passed`,
	} {
		if !regexp.MustCompile("(?m)^" + expected).MatchString(output) {
			t.Errorf("no line matches %q:\n%s", expected, output)
		}
	}
	hops := readJSONFile[report.Report](t, filepath.Join(outputDirectory, "possible.json")).Hops
	for _, stage := range []string{"verified", "certified", "exit", "middle", "entry", "verdict"} {
		if !slices.ContainsFunc(hops, func(hop report.Hop) bool { return hop.Stage == stage }) {
			t.Errorf("the report's hops %v lack stage %q", hops, stage)
		}
	}
}
