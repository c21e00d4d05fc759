//go:build unix

package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
	"github.com/baltra/dasnet/internal/devnet/history"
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
	t.Run("several relays", func(t *testing.T) {
		var violation error
		for _, result := range results {
			if strings.Contains(result.Coalition, " of 16 relays") && result.Question == history.QuestionAsker && result.LowerBound > 1.25*result.Chance {
				violation = fmt.Errorf("%s name %.2f%% of the askers; chance is %.2f%%", result.Coalition, 100*result.Rate, 100*result.Chance)
			}
		}
		knownissuetest.ExpectFailure(t, violation)
	})
}
