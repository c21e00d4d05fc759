//go:build unix

package e2e

import (
	"slices"
	"testing"

	"github.com/baltra/dasnet/internal/devnet/report"
)

// The scenario requires check P5, which bounds a single relay's success and needs the control to succeed.
func TestOneRelayCannotLinkCellsToLightNodes(t *testing.T) {
	results := runScenario(t, "testdata/linkability-small.toml").Linkability
	for _, traffic := range []string{"renewals", "joins and retries", "catch-up", "recovery uploads"} {
		if !slices.ContainsFunc(results, func(result report.Linkability) bool { return result.Coalition == "one relay: "+traffic }) {
			t.Errorf("no trial covers %s", traffic)
		}
	}
}
