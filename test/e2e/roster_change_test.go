//go:build unix

package e2e

import "testing"

// The scenarios require their checks. Their transitions are timed by blocks, so a slow machine needs the longer interval.
func TestLightNodesMissNoBlockAcrossTransitions(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"roster-change", "roster-change-attacks"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScenario(t, writeUntimedScenario(t, name), withSmallNetwork("--interval", "3s")...)
		})
	}
}
