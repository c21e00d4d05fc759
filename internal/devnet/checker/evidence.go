package checker

import (
	"cmp"
	"slices"

	"github.com/baltra/dasnet/internal/devnet/history"
)

var expectations = []history.Expectation{
	history.ExpectAvailable, history.ExpectUnknown, history.ExpectRejected,
	history.ExpectNeverAvailable, history.ExpectRebuildable, history.ExpectSamplingOnly,
}

// checkEvidence validates that the history is complete enough for the other
// checks to mean something.
func checkEvidence(in *input, found *finding) {
	if in.end == 0 {
		found.addViolation("the history has no end event: the run is still in progress, or its launcher was killed")
	}
	for _, failure := range history.Select[history.Failure](in.history) {
		found.addViolation("the run failed: %s", failure.Message)
	}
	checkHosts(in, found)
	checkPresence(in, found)
	checkSwarmExits(in, found)
	// A submission whose receipt was pending at the end may be any one header that appeared after it.
	pendingCount := 0
	for _, block := range in.blocks {
		if block.External && pendingCount > 0 && block.FirstRejected == 0 {
			pendingCount--
			continue
		}
		if block.IsHonest() && block.Header.IsZero() {
			pendingCount++
		}
		checkSubmission(in, block, found)
	}
	found.setEvidence(len(in.blocks) > 0, "no block", "%d headers, %d light nodes and %d faults in %d files",
		len(in.blocks), len(in.lights), len(history.Select[history.Fault](in.history)), len(in.history.Files))
}

func checkHosts(in *input, found *finding) {
	recorded := make(map[string]bool)
	for _, clock := range in.history.Clocks {
		if recorded[clock.Host] = true; !clock.Measured {
			found.addViolation("host %q has no clock probe against the reference host", clock.Host)
		}
	}
	for _, host := range in.run.Hosts {
		if !recorded[host] {
			found.addViolation("host %q has no history file", host)
		}
	}
}

// checkSwarmExits fails a run that submits blocks and loses a swarm outside its
// scenario, because it then measures fewer light nodes than it declares.
func checkSwarmExits(in *input, found *finding) {
	if !slices.ContainsFunc(in.blocks, func(b block) bool { return !b.External }) {
		return
	}
	for _, fault := range history.Select[history.Fault](in.history) {
		for _, node := range fault.Nodes {
			if fault.Detail == history.DetailExternal && node.Role == history.RoleSwarm {
				found.addViolation("%s and its light nodes were killed by a signal that the scenario did not send "+
					"(from a user or an out-of-memory killer)", node)
			}
		}
	}
}

func checkPresence(in *input, found *finding) {
	startedCount := 0
	for _, light := range in.lights {
		if len(light.Sessions) > 0 {
			startedCount++
			continue
		}
		if slices.ContainsFunc(in.blocks, func(b block) bool {
			verdict := b.GetVerdict(light)
			return verdict.IsRecorded() && cmp.Or(max(verdict.FirstAvailable, verdict.FirstRejected), verdict.GetLastChange()) < in.end
		}) {
			found.addViolation("light node %d has verdicts, but was never recorded as online", light.ID)
		}
	}
	if startedCount < in.run.LightCount && len(in.blocks) > 0 {
		found.addViolation("%d light nodes came online, expected at least %d", startedCount, in.run.LightCount)
	}
}

func checkSubmission(in *input, block block, found *finding) {
	switch {
	case block.External:
		if !in.run.ExternalBlocks {
			found.addViolation("%s has %d available and %d rejected verdicts, but no submission to judge them by",
				block, block.summary.EverAvailable, block.summary.EverRejected)
		}
	case block.Scheduled == 0 || block.Behavior == "" || !slices.Contains(expectations, block.Expected):
		found.addViolation("%s lacks a scheduled time, a behavior or a valid expected outcome (%q)", block, block.Expected)
	case !block.IsLabeled() && block.Expected != history.ExpectAvailable:
		found.addViolation("%s is honest, but its expected outcome is %q", block, block.Expected)
	case block.Expected == history.ExpectSamplingOnly && 2*len(in.run.Colluding.Relays) < min(in.run.RelayCount, 2*sampleCount):
		found.addViolation("%s is exempt from P1 and P4, but only %d of %d relays collude", block, len(in.run.Colluding.Relays), in.run.RelayCount)
	case block.Header.IsZero() && block.IsLabeled() && !block.summary.InFlight:
		found.addViolation("%s was never carried out (error %q)", block, block.Error)
	}
}
