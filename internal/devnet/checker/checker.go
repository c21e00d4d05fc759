// Package checker validates a recorded history against the promises P1 to P5
// and the properties that its run declares. The rules are listed in
// docs/checking.md.
package checker

import (
	"fmt"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/report"
)

// maxListedViolations bounds the messages of one check; the rest are counted.
const maxListedViolations = 10

type definition struct {
	name     history.Check
	validate func(*input, *finding)
	// isDeclared is nil for a check that applies to every run. Other checks run
	// if it returns true or Run.Required names them.
	isDeclared func(*input) bool
}

func hasNoLimit(*input) bool { return false }

var definitions = []definition{
	{history.CheckP1, checkRebuilds, nil},
	{history.CheckP2, checkWithholding, nil},
	{history.CheckP3, checkRejections, nil},
	{history.CheckP4, checkUnknownVerdicts, nil},
	{history.CheckP5, checkLinkability, nil},
	{history.CheckVerdicts, checkVerdicts, nil},
	{history.CheckOneCertificate, checkOneCertificate, nil},
	{history.CheckRecovery, checkRecoveries, nil},
	{history.CheckReads, checkReads, nil},
	{history.CheckNoBlockLost, checkNoBlockLost, hasNoLimit},
	{history.CheckNoBlockMissed, checkNoBlockMissed, hasNoLimit},
	{history.CheckTransitions, checkTransitions, hasTransitions},
	{history.CheckAdmission, checkAdmission, hasRefusals},
	{history.CheckLatency, checkLatency, hasLatencyLimit},
	{history.CheckMaxLatency, checkMaxLatency, hasMaxLatencyLimit},
	{history.CheckReceipts, checkReceipts, hasReceiptLimit},
	{history.CheckBlobs, checkBlobs, hasTenants},
	{history.CheckFairness, checkFairness, hasTenants},
	{history.CheckWalletCost, checkWalletCost, hasTenants},
	{history.CheckFollowers, checkFollowers, hasFollowers},
	{history.CheckCounts, checkCounts, hasCountLimit},
	{history.CheckCatchUp, checkCatchUp, hasCatchUpLimit},
	{history.CheckMemory, checkMemory, hasMemoryLimit},
	{history.CheckFlatResources, checkFlatResources, hasNoLimit},
	{history.CheckEvidence, checkEvidence, nil},
}

// ParseCheck returns the check with the given name.
func ParseCheck(name string) (history.Check, error) {
	var names []history.Check
	for _, check := range definitions {
		names = append(names, check.name)
	}
	if !slices.Contains(names, history.Check(name)) {
		return "", fmt.Errorf("unknown check %q, expected one of %v", name, names)
	}
	return history.Check(name), nil
}

// Check measures and validates recorded. Report.Err tells whether it passed.
func Check(recorded *history.History) *report.Report {
	in := newInput(recorded)
	for _, check := range definitions {
		required := slices.Contains(in.run.Required, check.name) || (check.isDeclared != nil && check.isDeclared(in))
		if check.isDeclared != nil && !required {
			continue
		}
		var found finding
		check.validate(in, &found)
		if required && !found.exercised && found.violationCount == 0 {
			found.addViolation("required, but not exercised: %s", found.evidence)
		}
		found.appendTo(in.report, check.name)
	}
	for _, name := range in.run.Required {
		if _, err := ParseCheck(string(name)); err != nil {
			var found finding
			found.addViolation("%v", err)
			found.appendTo(in.report, name)
		}
	}
	return in.report
}

// block is one header with its summary.
type block struct {
	*report.Observation
	summary report.Block
}

func (b block) String() string {
	if b.Header.IsZero() {
		return fmt.Sprintf("submission %d (%s, no header)", b.Sequence, b.Behavior)
	}
	return fmt.Sprintf("block %d (%s, header %.8s)", b.Height, b.Behavior, b.Header)
}

// input is a history, indexed for the checks.
type input struct {
	history       *history.History
	report        *report.Report
	run           history.Run
	end           history.Time // zero if the run did not finish
	isInterrupted bool
	blocks        []block
	lights        []*report.Light
	destructions  map[history.Hash]history.Destruction
	// verdictBatches holds every verdict change by header, for the checks that need more than the tally keeps.
	verdictBatches map[history.Hash][]history.VerdictBatch
}

func newInput(recorded *history.History) *input {
	tally := report.NewTally()
	tally.Add(recorded.Events...)
	observations, lights := tally.ListObservations()
	in := &input{
		history: recorded, report: report.Build(recorded, tally), run: tally.GetRun(), lights: lights,
		destructions:   make(map[history.Hash]history.Destruction),
		verdictBatches: groupEvents(recorded, func(batch history.VerdictBatch) history.Hash { return batch.Header }),
	}
	for index, observation := range observations {
		in.blocks = append(in.blocks, block{observation, in.report.Blocks[index]})
	}
	for _, destruction := range history.Select[history.Destruction](recorded) {
		in.destructions[destruction.Header] = destruction
	}
	if ends := history.Select[history.End](recorded); len(ends) > 0 {
		in.end, in.isInterrupted = ends[0].Time, ends[0].Interrupted
	}
	return in
}

// exceedsLimit reports whether latency, measured between two hosts, may exceed
// limit. Clock error always counts against the network.
func (in *input) exceedsLimit(latency report.Milliseconds, limit time.Duration) bool {
	if in.report.ClockError.IsFinite() { // An unbounded error fails checkEvidence.
		latency += in.report.ClockError
	}
	return latency > report.ToMilliseconds(limit)
}

// groupEvents indexes the events of type E, keeping their time order.
func groupEvents[E history.Event, K comparable](recorded *history.History, getKey func(E) K) map[K][]E {
	groups := make(map[K][]E)
	for _, event := range history.Select[E](recorded) {
		groups[getKey(event)] = append(groups[getKey(event)], event)
	}
	return groups
}

// finding collects the result of one check.
type finding struct {
	exercised      bool
	evidence       string
	violations     []string
	violationCount int
}

func (f *finding) addViolation(format string, arguments ...any) {
	if f.violationCount++; f.violationCount <= maxListedViolations {
		f.violations = append(f.violations, fmt.Sprintf(format, arguments...))
	}
}

// setEvidence describes the evidence if exercised, and otherwise uses absence,
// which says what the history lacks.
func (f *finding) setEvidence(exercised bool, absence, format string, arguments ...any) {
	f.exercised, f.evidence = exercised, absence
	if exercised {
		f.evidence = fmt.Sprintf(format, arguments...)
	}
}

func (f *finding) appendTo(result *report.Report, name history.Check) {
	outcome := report.OutcomeNotExercised
	if f.violationCount > 0 {
		outcome = report.OutcomeViolated
	} else if f.exercised {
		outcome = report.OutcomePassed
	}
	result.Checks = append(result.Checks, report.CheckResult{Name: name, Outcome: outcome, Evidence: f.evidence, ViolationCount: f.violationCount})
	for _, violation := range f.violations {
		result.Violations = append(result.Violations, fmt.Sprintf("%s: %s", name, violation))
	}
	if omitted := f.violationCount - len(f.violations); omitted > 0 {
		result.Violations = append(result.Violations, fmt.Sprintf("%s: %d more violations", name, omitted))
	}
}
