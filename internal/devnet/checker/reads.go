package checker

import (
	"slices"

	"github.com/baltra/dasnet/internal/devnet/history"
)

// getCertifiedTime returns the time from which the block is known to be obtainable, or zero.
func (b block) getCertifiedTime() history.Time {
	if b.Certified != 0 && b.Released == 0 {
		return b.Certified
	}
	return b.FirstAvailable
}

// isReadable reports whether servers owe a read of block that starts at started.
func (in *input) isReadable(block block, started history.Time) bool {
	certified := block.getCertifiedTime()
	if destruction, destroyed := in.destructions[block.Header]; destroyed && (destruction.Unrecoverable || started < destruction.Time.Add(rebuildDeadline)) {
		return false
	}
	owed := block.GetExpectedStatus() == history.StatusAvailable || (block.Expected == history.ExpectRebuildable && block.FirstAvailable != 0)
	return owed && !block.External && certified != 0 && certified <= started && block.IsRetained(started, in.run.Retention)
}

// checkReads validates that a read returns the bytes submitted at its height,
// and that it fails only if the scenario permits that.
func checkReads(in *input, found *finding) {
	blocksByHeight := make(map[uint64][]block)
	for _, block := range in.blocks {
		blocksByHeight[block.Height] = append(blocksByHeight[block.Height], block)
	}
	matchCount := 0
	for _, read := range history.Select[history.Read](in.history) {
		candidates := selectCertified(blocksByHeight[read.Height])
		switch {
		case read.Error != "":
			if !read.MayFail && slices.ContainsFunc(candidates, func(b block) bool { return in.isReadable(b, read.Started) }) {
				found.addViolation("a read of certified height %d failed: %s", read.Height, read.Error)
			}
		case slices.ContainsFunc(candidates, func(b block) bool { return !b.isMisencoded() && !b.Digest.IsZero() && b.Digest == read.Digest }):
			matchCount++
		default:
			found.addViolation("a read of height %d returned digest %.16s, which is not that of a valid block submitted there", read.Height, read.Digest)
		}
	}
	found.setEvidence(matchCount > 0, "no successful read", "%d reads returned the submitted bytes, %d failed", matchCount, in.report.FailedReads)
}

// selectCertified returns the certified blocks, or all if none is known to be.
func selectCertified(blocks []block) []block {
	if !slices.ContainsFunc(blocks, block.IsCertified) {
		return blocks
	}
	return slices.DeleteFunc(slices.Clone(blocks), func(b block) bool { return !b.IsCertified() })
}

// checkNoBlockLost validates that the final scan read every block that was
// certified before the scan and still within retention after it.
func checkNoBlockLost(in *input, found *finding) {
	reads := groupEvents(in.history, func(read history.Read) uint64 { return read.Height })
	scanStart := in.end
	for _, read := range history.Select[history.Read](in.history) {
		if read.Final {
			scanStart = min(scanStart, read.Started)
		}
	}
	blockCount, unscannedCount := 0, 0
	for _, block := range in.blocks {
		if !in.isReadable(block, in.end) {
			continue
		}
		finalReads := slices.DeleteFunc(slices.Clone(reads[block.Height]), func(r history.Read) bool { return !r.Final })
		switch {
		case len(finalReads) == 0 && in.isInterrupted:
			unscannedCount++
		case len(finalReads) == 0 && block.getCertifiedTime() > scanStart:
		case slices.ContainsFunc(finalReads, func(r history.Read) bool { return r.Error == "" && r.Digest == block.Digest }):
			blockCount++
		case len(finalReads) == 0 || block.getCertifiedTime() <= finalReads[0].Started:
			blockCount++
			found.addViolation("certified %s was not read back after the last fault", block)
		}
	}
	absence := "no certified block within retention"
	if unscannedCount > 0 {
		absence = "a signal ended the run before its final scan"
	}
	found.setEvidence(blockCount > 0 && unscannedCount == 0, absence, "%d certified blocks due in the final scan", blockCount)
}
