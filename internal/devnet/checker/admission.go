package checker

import (
	"slices"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/report"
)

func hasRefusals(in *input) bool {
	return slices.ContainsFunc(in.lights, func(light *report.Light) bool { return light.LastRefused != 0 })
}

// checkAdmission validates the refusals, which exempt light nodes from the other checks. It compares
// them with two independent sources: the nodes' verdicts, and the relays' counts of their subscribers.
func checkAdmission(in *input, found *finding) {
	if !slices.Contains(in.run.Required, history.CheckAdmission) {
		found.addViolation("light nodes were refused, but the scenario does not require this check")
	}
	for _, light := range in.lights {
		index := slices.IndexFunc(in.blocks, func(b block) bool {
			availableAt := b.GetVerdict(light).FirstAvailable
			return availableAt != 0 && availableAt < light.LastRefused
		})
		if index >= 0 {
			found.addViolation("light node %d was refused after it had reported %s available", light.ID, in.blocks[index])
		}
	}
	var last report.Block
	for _, block := range in.blocks {
		if block.summary.Refused > 0 {
			last = block.summary
		}
	}
	samples, clientCount := in.listRelaySamples(last.Scheduled), 0
	for _, sample := range samples {
		if clientCount += sample.ClientCount; sample.ClientCount != sample.MaxClientCount {
			found.addViolation("%s ends with %d subscribers, expected its limit of %d", sample.Node, sample.ClientCount, sample.MaxClientCount)
		}
	}
	if clientCount != last.LightNodes {
		found.addViolation("the relays end with %d subscribers, but %d light nodes count for the last block with refusals", clientCount, last.LightNodes)
	}
	found.setEvidence(last.Refused > 0 && clientCount > 0, "no block has both refused and admitted light nodes",
		"%d full relays serve %d light nodes and refuse %d", len(samples), clientCount, last.Refused)
}

// listRelaySamples returns the last sample of each relay that reported its subscribers from start on.
func (in *input) listRelaySamples(start history.Time) (samples []history.ResourceSample) {
	isListed := map[history.Node]bool{}
	for _, sample := range slices.Backward(history.Select[history.ResourceSample](in.history)) {
		if sample.Time >= start && sample.MaxClientCount > 0 && !isListed[sample.Node] {
			samples, isListed[sample.Node] = append(samples, sample), true
		}
	}
	return samples
}
