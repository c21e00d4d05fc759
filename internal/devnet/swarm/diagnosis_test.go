package swarm

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	prometheusmodel "github.com/prometheus/client_model/go"

	"github.com/baltra/dasnet/light"
)

func TestRecordsBelowTheLogLevelAreCountedByReason(t *testing.T) {
	var output strings.Builder
	counts := newEventCounter()
	logger := slog.New(countingHandler{slog.NewTextHandler(&output, nil), counts}).With("light", 1)
	logger.Debug("leaving", "entry", 3, "reason", "down")
	logger.Debug("leaving", "entry", 4, "reason", "down")
	logger.Warn("damaged")
	for event, expected := range map[string]float64{"leaving: down": 2, "damaged": 1} {
		var metric prometheusmodel.Metric
		if err := counts.WithLabelValues(event).Write(&metric); err != nil || metric.GetCounter().GetValue() != expected {
			t.Errorf("%q has the count %v, error %v; expected %v", event, metric.GetCounter().GetValue(), err, expected)
		}
	}
	if text := output.String(); strings.Contains(text, "leaving") || !strings.Contains(text, "damaged light=1") {
		t.Errorf("the log is %q, expected only the warning", text)
	}
}

// stalledNode has pruned height 2, and has a verdict only on height 3.
type stalledNode struct{}

func (stalledNode) GetStatus() light.NodeStatus { return light.NodeStatus{Head: 5} }
func (stalledNode) IsPruned(height uint64) bool { return height == 2 }
func (stalledNode) GetVerdict(height uint64) light.Verdict {
	if height == 3 {
		return light.Verdict{Status: light.StatusAvailable}
	}
	return light.Verdict{Reason: "samples missing"}
}

func TestDiagnosisNamesTheLowestHeightThatANodeOwes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var progress swarmProgress
		progress.addVerdict(light.Verdict{Height: 1, Status: light.StatusAvailable})
		time.Sleep(time.Second)
		progress.addStart(7)
		for _, verdict := range []light.Verdict{{Height: 2, Status: light.StatusAvailable}, {Height: 3, Status: light.StatusAvailable}, {Height: 4}} {
			progress.addVerdict(verdict)
		}
		if missing, found := progress.describeMissing(7, stalledNode{}); found {
			t.Errorf("the node is described as %+v, but owes no verdict", missing)
		}
		progress.addVerdict(light.Verdict{Height: 6, Status: light.StatusRejected})
		progress.addVerdict(light.Verdict{Height: 5, Status: light.StatusAvailable})
		if missing, _ := progress.describeMissing(7, stalledNode{}); missing.Height != 5 || missing.Reason != "samples missing" || !strings.Contains(missing.NodeStatus, "Head:5") {
			t.Errorf("the node is described as %+v, expected height 5 with its reason and status", missing)
		}
	})
}
