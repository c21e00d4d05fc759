package report

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/history/historytest"
)

func TestExternalBlockHasALatencyOnlyWithAnEarlierSubmissionTime(t *testing.T) {
	block := &history.Submission{Scheduled: historytest.Start.Add(time.Minute), Height: 1, Header: history.Hash{1}}
	for submitted, expected := range map[history.Time]string{
		block.Scheduled: "300 ms", 0: "-", block.Scheduled.Add(time.Second): "-",
	} {
		builder := historytest.NewBuilder(2)
		builder.AddVerdicts(block, history.StatusAvailable, 300*time.Millisecond, builder.Lights...)
		builder.Add(history.ExternalHeader{Time: block.Scheduled, Header: block.Header, Submitted: submitted})
		report := buildReport(t, builder)
		if actual := report.Blocks[0].VerdictP99.String(); actual != expected || report.VerdictCount != 0 {
			t.Errorf("submitted at %d: p99 %s and %d pooled verdicts, expected %s and 0", submitted, actual, report.VerdictCount, expected)
		}
	}
}
