package checker

import (
	"testing"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/report"
)

// checkRestartedNode returns the report of a node that has few goroutines for most of the middle third, after a restart.
// In the last third it has addedCount more than before the restart.
func checkRestartedNode(t *testing.T, addedCount int) *report.Report {
	f := newFixture()
	start, end := f.Blocks[0].Scheduled, f.Blocks[len(f.Blocks)-1].Scheduled
	third := (end - start) / 3
	restartedAt := start + third + third/3
	f.Add(history.Fault{Time: restartedAt, Action: "restart", Nodes: []history.Node{storageNode}})
	editEvents(func(sample *history.ResourceSample) {
		sample.Goroutines = 400
		if sample.Time >= end-third {
			sample.Goroutines += addedCount
		} else if sample.Time >= restartedAt {
			sample.Goroutines = 150
		}
	})(f)
	return Check(f.Load(t))
}

func TestReturnToTheLevelBeforeARestartIsNoLeak(t *testing.T) {
	if result := checkRestartedNode(t, 0); result.Err() != nil {
		t.Errorf("violations are %q, expected none", result.Violations)
	}
}

func TestGrowthAboveTheLevelBeforeARestartIsALeak(t *testing.T) {
	expectViolation(t, checkRestartedNode(t, 77), history.CheckFlatResources, "goroutines")
}
