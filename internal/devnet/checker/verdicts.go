package checker

import (
	"time"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/report"
)

// rejectionDeadline is the bound of P3.
const rejectionDeadline = 10 * time.Second

func (b block) isMisencoded() bool {
	return b.Expected == history.ExpectRejected || b.Expected == history.ExpectNeverAvailable
}

// checkRejections validates P3: a mis-encoded block is never available, and
// every node that stays online until the deadline has rejected it by then.
func checkRejections(in *input, found *finding) {
	blockCount, verdictCount := 0, 0
	var slowest report.Milliseconds
	for _, block := range in.blocks {
		if block.isMisencoded() && block.summary.EverAvailable > 0 {
			found.addViolation("%d light nodes reported mis-encoded %s available", block.summary.EverAvailable, block)
		}
		if block.Expected != history.ExpectRejected || block.summary.InFlight {
			continue
		}
		blockCount++
		var late []history.LightID
		for _, light := range in.lights {
			if !light.IsOnline(block.Scheduled, rejectionDeadline) {
				continue
			}
			latency := block.GetVerdict(light).GetLatency(history.StatusRejected, block.Scheduled)
			verdictCount, slowest = verdictCount+1, max(slowest, latency)
			if in.exceedsLimit(latency, rejectionDeadline) {
				late = append(late, light.ID)
			}
		}
		if len(late) > 0 {
			found.addViolation("%d light nodes, such as node %d, did not reject %s within %s", len(late), late[0], block, rejectionDeadline)
		}
	}
	found.setEvidence(verdictCount > 0, "no provably mis-encoded block",
		"%d verdicts on %d mis-encoded blocks; slowest rejection %s", verdictCount, blockCount, slowest)
}

// checkVerdicts finds the wrong answers that no deadline excuses: a valid block
// rejected, one header both available and rejected, and a retracted "available".
func checkVerdicts(in *input, found *finding) {
	checkRetractions(in, found)
	verdictCount := 0
	for _, block := range in.blocks {
		summary := block.summary
		verdictCount += summary.EverAvailable + summary.EverRejected
		if summary.EverRejected == 0 {
			continue
		}
		if !block.External && !block.isMisencoded() {
			found.addViolation("%d light nodes rejected correctly encoded %s", summary.EverRejected, block)
		}
		if summary.EverAvailable > 0 {
			found.addViolation("%s was both available (%d light nodes) and rejected (%d light nodes)", block, summary.EverAvailable, summary.EverRejected)
		}
	}
	found.setEvidence(verdictCount > 0, "no available or rejected verdict", "%d available or rejected verdicts compared", verdictCount)
}

// checkOneCertificate validates that a height has at most one certified header
// whenever any two quorums share an honest storage node.
func checkOneCertificate(in *input, found *finding) {
	quorumOverlap := in.run.StorageCount - 2*((in.run.StorageCount+2)/3)
	if len(in.run.Colluding.Storage) >= quorumOverlap {
		found.evidence = "enough storage nodes collude to certify two headers"
		return
	}
	certified := make(map[uint64]block)
	headerCounts := make(map[uint64]int)
	contestedCount := 0
	for _, block := range in.blocks {
		if block.Header.IsZero() {
			continue
		}
		if headerCounts[block.Height]++; headerCounts[block.Height] == 2 {
			contestedCount++
		}
		if !block.IsCertified() {
			continue
		}
		if other, exists := certified[block.Height]; exists && other.Header != block.Header {
			found.addViolation("%s and %s are both certified", other, block)
		}
		certified[block.Height] = block
	}
	found.setEvidence(contestedCount > 0, "no height has several headers", "%d heights with several headers", contestedCount)
}
