package checker

import (
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/report"
)

// rebuildDeadline is the bound of P1.
const rebuildDeadline = 30 * time.Second

// checkRebuilds validates P1: honest nodes rebuild a block that any honest
// light node reported available.
func checkRebuilds(in *input, found *finding) {
	rebuilds := groupEvents(in.history, func(rebuild history.Rebuild) history.Hash { return rebuild.Header })
	availableCount, rebuiltCount := 0, 0
	var slowest report.Milliseconds
	for _, block := range in.blocks {
		if block.External || block.Expected == history.ExpectSamplingOnly {
			continue
		}
		for _, rebuild := range rebuilds[block.Header] {
			checkRebuildContent(in, block, rebuild, found)
		}
		if block.FirstAvailable == 0 || in.destructions[block.Header].Unrecoverable {
			continue
		}
		availableCount++
		checkRebuildTimes(in, block, rebuilds[block.Header], found)
		if block.summary.Rebuild.IsFinite() {
			rebuiltCount++
			slowest = max(slowest, block.summary.Rebuild)
		}
	}
	found.setEvidence(rebuiltCount > 0, "no available block was rebuilt",
		"%d of %d available blocks rebuilt from honest nodes, the slowest in %s", rebuiltCount, availableCount, slowest)
}

func checkRebuildContent(in *input, block block, rebuild history.Rebuild, found *finding) {
	sources, colluding := rebuild.Sources, in.run.Colluding
	switch {
	case rebuild.Error != "":
	case block.Digest.IsZero() || rebuild.Digest != block.Digest:
		found.addViolation("%s was rebuilt with digest %.16s, expected %.16s", block, rebuild.Digest, block.Digest)
	case len(sources.Storage)+len(sources.Relays) == 0:
		found.addViolation("a rebuild of %s does not name its sources", block)
	case hasCommonIndex(sources.Storage, colluding.Storage) || hasCommonIndex(sources.Relays, colluding.Relays):
		found.addViolation("a rebuild of %s had colluding servers among its sources", block)
	}
}

func hasCommonIndex(a, b []int) bool {
	return slices.ContainsFunc(a, func(index int) bool { return slices.Contains(b, index) })
}

// checkRebuildTimes requires every rebuild that started after the first
// "available" to succeed in time. A block that the scenario attacked must also
// be rebuilt within the deadline of that verdict, or of its destruction,
// because a later release could otherwise justify a premature verdict.
func checkRebuildTimes(in *input, block block, rebuilds []history.Rebuild, found *finding) {
	owed := max(block.FirstAvailable, in.destructions[block.Header].Time)
	var firstRebuilt history.Time
	for _, rebuild := range rebuilds {
		duration := rebuild.Time.Sub(max(rebuild.Started, owed))
		switch {
		case rebuild.Error != "" && rebuild.Started >= block.FirstAvailable:
			found.addViolation("%s was reported available, but its rebuild failed: %s", block, rebuild.Error)
			return
		case duration > rebuildDeadline:
			found.addViolation("a rebuild of %s took %s, limit %s", block, duration, rebuildDeadline)
			return
		case rebuild.Error == "" && firstRebuilt == 0 && rebuild.Time >= in.destructions[block.Header].Time:
			firstRebuilt = rebuild.Time
		}
	}
	switch {
	case firstRebuilt == 0 && (block.RequireRebuild || block.IsLabeled()):
		found.addViolation("%s was reported available by %d light nodes, but no rebuild is recorded", block, block.summary.EverAvailable)
	case block.IsLabeled() && in.exceedsLimit(report.ToMilliseconds(firstRebuilt.Sub(owed)), rebuildDeadline):
		found.addViolation("%s was first rebuilt %s after it was reported available or destroyed, limit %s", block, firstRebuilt.Sub(owed), rebuildDeadline)
	}
}

// checkRecoveries validates that storage nodes restore a destroyed block from
// light nodes' cells, or say that they cannot. P1 covers the bytes and the time.
func checkRecoveries(in *input, found *finding) {
	recoveries := groupEvents(in.history, func(recovery history.Recovery) history.Hash { return recovery.Header })
	recoveredCount, onTimeCount, refusedCount := 0, 0, 0
	for _, block := range in.blocks {
		destruction, destroyed := in.destructions[block.Header]
		if !destroyed {
			continue
		}
		recovered, explained, hasReachedStorage := false, false, len(in.run.Colluding.Storage) == in.run.StorageCount
		for _, recovery := range recoveries[block.Header] {
			if isCredibleRecovery(in, recovery) {
				recovered = recovered || (recovery.Recovered && recovery.CellCount > 0)
				explained = explained || (!recovery.Recovered && recovery.Reason != "")
				hasReachedStorage = hasReachedStorage || recovery.Node.Role == history.RoleStorage && (recovery.Recovered || recovery.Received)
			}
		}
		switch {
		case destruction.Unrecoverable && (recovered || block.summary.Rebuild.IsFinite()):
			found.addViolation("%s was rebuilt although the scenario expected too few light nodes", block)
		case destruction.Unrecoverable && !explained:
			found.addViolation("no honest storage node reported that it cannot recover %s", block)
		case destruction.Unrecoverable:
			refusedCount++
		case !recovered:
			found.addViolation("no honest storage node recovered %s from light nodes' cells, and no honest relay did", block)
		case !hasReachedStorage:
			found.addViolation("a relay recovered %s, but no honest storage node received it", block)
		case !block.summary.Rebuild.IsFinite():
			found.addViolation("%s was reported recovered, but no later rebuild returned its bytes", block)
		default:
			if recoveredCount++; !in.exceedsLimit(block.summary.Rebuild, rebuildDeadline) {
				onTimeCount++
			}
		}
	}
	found.setEvidence(recoveredCount+refusedCount > 0, "no recovery of a destroyed block",
		"%d destroyed blocks recovered from light nodes, %d of them within %s, %d reported unrecoverable as expected",
		recoveredCount, onTimeCount, rebuildDeadline, refusedCount)
}

// isCredibleRecovery accepts a colluding storage node's report only if no storage node is honest.
// The bytes must then still be rebuilt from honest relays, whose copies were destroyed too.
func isCredibleRecovery(in *input, recovery history.Recovery) bool {
	if recovery.Node.Role == history.RoleRelay {
		return recovery.Recovered && !slices.Contains(in.run.Colluding.Relays, recovery.Node.Index)
	}
	colluding := in.run.Colluding.Storage
	return recovery.Node.Role == history.RoleStorage && (len(colluding) == in.run.StorageCount || !slices.Contains(colluding, recovery.Node.Index))
}
