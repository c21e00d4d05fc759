package suite

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/baltra/dasnet/internal/devnet/report"
)

const (
	outcomePassed      = "passed"
	outcomeFailed      = "FAILED"
	outcomeInterrupted = "interrupted"
	outcomeNotRun      = "not run"
)

// result is one row of the table.
type result struct {
	name, outcome string
	duration      time.Duration
	// worstP99 is empty if no verdict was measured.
	worstP99 string
	// cause is the first violation, or the error of a devnet that recorded none.
	cause string
}

// readReport changes nothing if the devnet failed before it wrote its report.
func (r *result) readReport(path string) {
	var decoded report.Report
	if content, err := os.ReadFile(path); err != nil || json.Unmarshal(content, &decoded) != nil {
		return
	}
	if decoded.VerdictCount > 0 {
		r.worstP99 = decoded.WorstBlockP99.String()
	}
	if len(decoded.Violations) > 0 {
		r.cause = decoded.Violations[0]
	}
}

// writeResults prints the table, and returns an error unless every scenario passed.
func writeResults(output io.Writer, results []result) error {
	slices.SortFunc(results, func(a, b result) int { return cmp.Compare(a.name, b.name) })
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nSCENARIO\tRESULT\tDURATION\tWORST P99\tFIRST VIOLATION")
	passedCount := 0
	for _, r := range results {
		cause := strings.Join(strings.Fields(r.cause), " ")
		fmt.Fprintf(table, "%s\t%s\t%v\t%s\t%.200s\n", r.name, r.outcome, r.duration.Round(time.Second), cmp.Or(r.worstP99, "-"), cmp.Or(cause, "-"))
		if r.outcome == outcomePassed {
			passedCount++
		}
	}
	fmt.Fprintf(table, "\n%d of %d scenarios passed\n", passedCount, len(results))
	if err := table.Flush(); err != nil || passedCount == len(results) {
		return err
	}
	return fmt.Errorf("%d of %d scenarios did not pass", len(results)-passedCount, len(results))
}
