package checker

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/report"
)

// requiresVerdict reports whether light, which started before block was scheduled,
// had time to reach a verdict on it: a session that lasted for
// report.CatchUpWindow, or to the end of the run, while the block was
// obtainable.
func (in *input) requiresVerdict(light *report.Light, block block) bool {
	if len(light.Sessions) == 0 || light.Sessions[0].Start > block.Scheduled {
		return false
	}
	obtainable := max(block.Scheduled, block.Released)
	if block.Delayed {
		obtainable = max(obtainable, block.Certified, block.FirstAvailable)
	}
	return slices.ContainsFunc(light.Sessions, func(session report.Session) bool {
		start := max(session.Start, obtainable)
		return session.Covers(start, report.CatchUpWindow) && block.IsRetained(start, in.run.Retention)
	})
}

// isRefused reports whether the producer refused a block that the scenario
// submitted during an overload or outage, so that it has no header.
func (b block) isRefused() bool { return b.Delayed && b.Header.IsZero() && b.Error != "" }

// checkNoBlockMissed validates that every light node ends with the expected
// verdict on every block since its first start, its backlog included.
func checkNoBlockMissed(in *input, found *finding) {
	verdictCount := 0
	for _, block := range in.blocks {
		expected := block.GetExpectedStatus()
		if expected == history.StatusUnknown || block.summary.InFlight || block.isRefused() || in.destructions[block.Header].Unrecoverable {
			continue
		}
		var missing []history.LightID
		for _, light := range in.lights {
			if !in.requiresVerdict(light, block) {
				continue
			}
			if verdictCount++; block.GetVerdict(light).GetFinalStatus() != expected {
				missing = append(missing, light.ID)
			}
		}
		if len(missing) > 0 {
			found.addViolation("%d light nodes, such as node %d, lack the expected verdict on %s", len(missing), missing[0], block)
		}
	}
	found.setEvidence(verdictCount > 0, "no light node owed a verdict", "%d verdicts were owed", verdictCount)
}

// listTimedBlocks returns the honest blocks that have latencies.
func (in *input) listTimedBlocks() []block {
	return slices.DeleteFunc(slices.Clone(in.blocks), func(b block) bool {
		return !b.IsHonest() || b.summary.InFlight || b.summary.LightNodes == 0
	})
}

// getLatencyLimit returns the bound on the p99 of an honest block, or 0 if it has none.
func (in *input) getLatencyLimit(block block) time.Duration {
	if block.Delayed {
		return block.VerdictP99Limit
	}
	return cmp.Or(block.VerdictP99Limit, in.run.Limits.VerdictP99)
}

func hasLatencyLimit(in *input) bool {
	hasOwnLimit := func(b block) bool { return b.VerdictP99Limit > 0 }
	return in.run.Limits.VerdictP99 > 0 || slices.ContainsFunc(in.blocks, hasOwnLimit)
}

// checkLatency validates the declared p99 on each honest block, which is
// stricter than on all of them together.
func checkLatency(in *input, found *finding) {
	blockCount, exemptCount := 0, 0
	var worst report.Milliseconds
	var limitOfWorst time.Duration
	for _, block := range in.listTimedBlocks() {
		limit := in.getLatencyLimit(block)
		if limit == 0 {
			exemptCount++
			continue
		}
		blockCount++
		p99 := block.summary.VerdictP99
		if p99 >= worst {
			worst, limitOfWorst = p99, limit
		}
		if in.exceedsLimit(p99, limit) {
			found.addViolation("p99 of %s is %s with clock error %s, limit %s", block, p99, in.report.ClockError, limit)
		}
	}
	exemptions := fmt.Sprintf("%d blocks exempt", exemptCount)
	found.setEvidence(blockCount > 0, "no honest block is under a latency limit; "+exemptions,
		"worst p99 of %d blocks %s, limit %s; %s", blockCount, worst, limitOfWorst, exemptions)
}

func hasMaxLatencyLimit(in *input) bool { return in.run.Limits.VerdictMax > 0 }

// checkMaxLatency validates the declared bound on the slowest online node of each honest block.
func checkMaxLatency(in *input, found *finding) {
	limit := in.run.Limits.VerdictMax
	blockCount, exemptCount := 0, 0
	var worst report.Milliseconds
	for _, block := range in.listTimedBlocks() {
		if limit == 0 || block.Delayed {
			exemptCount++
			continue
		}
		blockCount++
		slowest := block.summary.VerdictMax
		worst = max(worst, slowest)
		if in.exceedsLimit(slowest, limit) {
			found.addViolation("the slowest verdict on %s is %s with clock error %s, limit %s",
				block, slowest, in.report.ClockError, limit)
		}
	}
	found.setEvidence(blockCount > 0, "no honest block has a limit on its slowest verdict",
		"slowest verdict on %d blocks %s, limit %s; %d blocks exempt", blockCount, worst, limit, exemptCount)
}

func hasCatchUpLimit(in *input) bool {
	return in.run.Limits.CatchUpNewest > 0 || in.run.Limits.CatchUpAll > 0
}

// checkCatchUp validates the declared bounds on the slowest returning node.
func checkCatchUp(in *input, found *finding) {
	catchUp, limits := in.report.CatchUp, in.run.Limits
	exercised := limits.CatchUpNewest > 0 || limits.CatchUpAll > 0
	checkBound := func(subject string, times report.Distribution, limit time.Duration) {
		if limit == 0 {
			return
		}
		if exercised = exercised && times.Count > 0; in.exceedsLimit(times.Max, limit) {
			found.addViolation("the slowest catch-up on %s is %s, limit %s", subject, times.Max, limit)
		}
	}
	checkBound("the newest block", catchUp.Newest, limits.CatchUpNewest)
	checkBound("the whole backlog", catchUp.All, limits.CatchUpAll)
	found.setEvidence(exercised, "no limit, or no light node returned to a backlog",
		"%d returns to up to %d blocks; slowest: newest block %s, all %s", catchUp.Newest.Count, catchUp.MaxBacklogBlocks, catchUp.Newest.Max, catchUp.All.Max)
}
