package checker

import (
	"math"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/report"
)

const (
	sampleCount = 32
	// maxDeceivedShare is the bound of P2.
	maxDeceivedShare = 0.001
	// samplingSignificance is the probability, per tail, that a correct sampler
	// fails the comparison with its expected number of false verdicts.
	samplingSignificance = 1e-4

	noWithholdingEvidence = "no light node received the header of a withheld block, or no other block was available"
)

// maxPassProbability bounds the probability that 32 samples miss a fixed set
// of over 25% of the cells. It holds for one sample per shard too, by the
// inequality of arithmetic and geometric means.
var maxPassProbability = math.Pow(0.75, sampleCount)

// hasControlBlock reports whether most online nodes reported an obtainable
// block available. Without that, "unknown" may only mean a broken network.
func (in *input) hasControlBlock() bool {
	for _, block := range in.blocks {
		if block.GetExpectedStatus() == history.StatusAvailable && 2*block.summary.Available > block.summary.LightNodes {
			return true
		}
	}
	return false
}

// countDeceived counts the nodes that reported block available while it was
// withheld. A verdict within the clock error of the release is left to P1.
func (in *input) countDeceived(block block) int {
	count := 0
	for _, light := range in.lights {
		reported := block.GetVerdict(light).FirstAvailable
		if reported != 0 && (block.Released == 0 || report.ToMilliseconds(block.Released.Sub(reported)) > in.report.ClockError) {
			count++
		}
	}
	return count
}

// countRecipients counts the nodes that recorded a verdict on block while it was
// withheld. The silence of a node that never received the header is no evidence.
func (in *input) countRecipients(block block) int {
	recipients := make(map[history.LightID]bool)
	for _, batch := range in.verdictBatches[block.Header] {
		for index, id := range batch.Lights {
			if block.Released == 0 || batch.Times[index] < block.Released {
				recipients[id] = true
			}
		}
	}
	return len(recipients)
}

// checkWithholding validates P2: per block where honest servers take part, and
// pooled over the blocks that test sampling alone.
func checkWithholding(in *input, found *finding) {
	verdictCount, deceivedCount := 0, 0
	for _, block := range in.blocks {
		if block.Expected != history.ExpectUnknown || block.Header.IsZero() {
			continue
		}
		nodeCount, deceived := max(block.summary.LightNodes, block.summary.Reporting), in.countDeceived(block)
		if float64(deceived) > maxDeceivedShare*float64(nodeCount) {
			found.addViolation("%d of %d light nodes reported withheld %s available, limit 0.1%%", deceived, nodeCount, block)
		}
		verdictCount += in.countRecipients(block)
		deceivedCount += deceived
	}
	pool := checkSamplingPool(in, found)
	if pool.Verdicts == 0 {
		found.setEvidence(verdictCount > 0 && in.hasControlBlock(), noWithholdingEvidence,
			"%d of %d verdicts on withheld blocks were available", deceivedCount, verdictCount)
		return
	}
	in.report.Sampling = &pool
	found.setEvidence(in.hasControlBlock(), noWithholdingEvidence,
		"sampling alone: %d of %d verdicts were available (expected at most %.1f); rate below %.4f%% at 95%% confidence",
		pool.FalseAvailable, pool.Verdicts, pool.ExpectedFalseAvailable, 100*pool.UpperBound)
}

// checkSamplingPool counts only nodes that recorded a verdict, because a node
// that never saw the header would dilute the rate.
func checkSamplingPool(in *input, found *finding) report.Sampling {
	var pool report.Sampling
	exact := true
	for _, block := range in.blocks {
		if block.Expected != history.ExpectSamplingOnly {
			continue
		}
		probability := min(block.PassProbability, maxPassProbability)
		if probability <= 0 {
			probability, exact = maxPassProbability, false
		}
		pool.Verdicts += block.summary.Reporting
		pool.FalseAvailable += in.countDeceived(block)
		pool.ExpectedFalseAvailable += probability * float64(block.summary.Reporting)
	}
	if pool.Verdicts < in.run.Limits.MinPooledVerdicts {
		found.addViolation("%d verdicts were pooled, expected at least %d", pool.Verdicts, in.run.Limits.MinPooledVerdicts)
	}
	if pool.Verdicts == 0 {
		return pool
	}
	sample := binomialSample{trials: pool.Verdicts, successes: pool.FalseAvailable}
	probability := pool.ExpectedFalseAvailable / float64(pool.Verdicts)
	pool.UpperBound = sample.computeUpperBound()
	switch {
	case sample.computeRate() > maxDeceivedShare:
		found.addViolation("%d of %d pooled verdicts were available, limit 0.1%%", pool.FalseAvailable, pool.Verdicts)
	case sample.computeUpperTail(probability) < samplingSignificance, exact && sample.computeLowerTail(probability) < samplingSignificance:
		found.addViolation("%d of %d pooled verdicts were available, inconsistent with the %.1f expected of %d uniform samples",
			pool.FalseAvailable, pool.Verdicts, pool.ExpectedFalseAvailable, sampleCount)
	}
	return pool
}

// checkUnknownVerdicts validates P4: no node at all reports an unobtainable
// block available, and every "unknown" gives a reason.
func checkUnknownVerdicts(in *input, found *finding) {
	blockCount, nodeCount, recipientCount := 0, 0, 0
	for _, block := range in.blocks {
		if count := block.summary.UnknownReasons[""]; count > 0 {
			found.addViolation("%d unknown verdicts on %s give no reason", count, block)
		}
		if block.Header.IsZero() || (block.Expected != history.ExpectUnknown && block.Expected != history.ExpectNeverAvailable) {
			continue
		}
		if deceived := in.countDeceived(block); deceived > 0 {
			found.addViolation("%d light nodes reported %s available while it was not obtainable", deceived, block)
		}
		blockCount++
		nodeCount += max(block.summary.LightNodes, block.summary.Reporting)
		recipientCount += in.countRecipients(block)
	}
	found.setEvidence(recipientCount > 0 && in.hasControlBlock(), noWithholdingEvidence,
		"%d verdicts on %d unobtainable blocks, %d of them by nodes that received the header",
		nodeCount, blockCount, recipientCount)
}
