package checker

import (
	"maps"
	"slices"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/report"
)

// checkRetractions finds nodes that reported a retained block "unknown" after "available",
// even if they later returned to "available". Only a restart with an old store excuses that.
func checkRetractions(in *input, found *finding) {
	lights := make(map[history.LightID]*report.Light, len(in.lights))
	for _, light := range in.lights {
		lights[light.ID] = light
	}
	rollbacks := listStoreRollbacks(in.history)
	isRetraction := func(block block, id history.LightID, unknownAt history.Time) bool {
		if lights[id] == nil {
			return false
		}
		availableAt := block.GetVerdict(lights[id]).FirstAvailable
		isRetained := block.IsRetained(unknownAt, in.run.Retention)
		isBetween := func(rollback history.Time) bool { return availableAt <= rollback && rollback <= unknownAt }
		wasAvailable := availableAt != 0 && availableAt < unknownAt
		return wasAvailable && isRetained && !slices.ContainsFunc(rollbacks[id], isBetween)
	}
	losses := history.Select[history.LostVerdicts](in.history)
	for _, block := range in.blocks {
		reasons := make(map[history.LightID]string)
		for _, lost := range losses {
			if slices.Contains(lost.Headers, block.Header) && isRetraction(block, lost.Light, lost.Time) {
				reasons[lost.Light] = "the verdict was deleted"
			}
		}
		for _, batch := range in.verdictBatches[block.Header] {
			for index, id := range batch.Lights {
				if batch.Status == history.StatusUnknown && isRetraction(block, id, batch.Times[index]) {
					reasons[id] = batch.Reason
				}
			}
		}
		if ids := slices.Sorted(maps.Keys(reasons)); len(ids) > 0 {
			found.addViolation("%d light nodes, such as node %d, reported retained %s available and then unknown: %s",
				len(ids), ids[0], block, reasons[ids[0]])
		}
	}
}

// listStoreRollbacks returns the times at which each light node restarted with an old store.
func listStoreRollbacks(recorded *history.History) map[history.LightID][]history.Time {
	rollbacks := make(map[history.LightID][]history.Time)
	for _, presence := range history.Select[history.Presence](recorded) {
		if !presence.OldStore {
			continue
		}
		for _, id := range presence.Lights {
			rollbacks[id] = append(rollbacks[id], presence.Time)
		}
	}
	return rollbacks
}
