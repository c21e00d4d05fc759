package checker

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/report"
)

// countedBlocks holds the figures of the whole run or of one phase table.
type countedBlocks struct {
	name        string
	limits      history.CountLimits
	lightWrites float64
	traffic     map[string]report.Traffic
	meanSize    float64
	// relayCPURatio compares the relays' CPU time per block with that of the previous phase table. It is 0 without one.
	relayCPURatio float64
}

// getCounts returns the value of each key of history.CountLimits. 0 means not measured.
func (c countedBlocks) getCounts() map[string]float64 {
	relay := c.traffic[history.RoleRelay]
	return map[string]float64{
		history.CountLightWrites:     c.lightWrites,
		history.CountRelayPackets:    relay.ReceivedPackets + relay.SentPackets,
		history.CountProducerPackets: c.traffic[history.RoleProducer].SentPackets,
		history.CountRelayCPURatio:   c.relayCPURatio,
		history.CountReceivedRatio:   c.traffic[history.RoleStorage].ReceivedBytes / math.Max(1, c.meanSize),
	}
}

func (in *input) listCountedBlocks() []countedBlocks {
	counted := []countedBlocks{{name: "the run", limits: in.run.Limits.Counts, lightWrites: in.report.LightWritesPerBlock, traffic: in.report.TrafficPerBlock}}
	for _, block := range in.blocks {
		counted[0].meanSize += float64(block.Size) / float64(len(in.blocks))
	}
	var previousSeconds float64
	for _, table := range in.report.PhaseTables {
		blocks := countedBlocks{
			name: fmt.Sprintf("blocks %d to %d", table.FirstHeight, table.LastHeight), limits: table.CountLimits,
			lightWrites: table.LightWritesPerBlock, traffic: table.Traffic, meanSize: float64(table.SizeBytes),
		}
		seconds := table.CPUSecondsPerBlock[history.RoleRelay]
		if previousSeconds > 0 {
			blocks.relayCPURatio = seconds / previousSeconds
		}
		counted, previousSeconds = append(counted, blocks), seconds
	}
	return counted
}

func hasCountLimit(in *input) bool {
	return len(in.run.Limits.Counts) > 0 || slices.ContainsFunc(in.report.PhaseTables, func(table report.PhaseTable) bool { return len(table.CountLimits) > 0 })
}

// checkCounts validates the declared bounds on costs that do not depend on the machine's speed.
func checkCounts(in *input, found *finding) {
	var evidence []string
	for _, blocks := range in.listCountedBlocks() {
		counts := blocks.getCounts()
		for _, name := range slices.Sorted(maps.Keys(blocks.limits)) {
			count, limit := counts[name], blocks.limits[name]
			description := fmt.Sprintf("%s of %s is %.5g, limit %g", name, blocks.name, math.Round(100*count)/100, limit)
			if count == 0 {
				found.addViolation("%s of %s was not measured", name, blocks.name)
			} else if count > limit {
				found.addViolation("%s", description)
			}
			evidence = append(evidence, description)
		}
	}
	found.setEvidence(len(evidence) > 0, "no count has a limit", "%s", strings.Join(evidence, "; "))
}

func hasReceiptLimit(in *input) bool {
	return slices.ContainsFunc(in.blocks, func(b block) bool { return b.ReceiptLimit > 0 })
}

// checkReceipts validates the declared bounds on the time until a receipt, which only the producer's host measures.
func checkReceipts(in *input, found *finding) {
	blockCount := 0
	for _, block := range in.blocks {
		if block.ReceiptLimit == 0 || block.summary.InFlight {
			continue
		}
		if blockCount++; block.summary.Certified > report.ToMilliseconds(block.ReceiptLimit) {
			found.addViolation("the receipt of %s took %s, limit %s", block, block.summary.Certified, block.ReceiptLimit)
		}
	}
	found.setEvidence(blockCount > 0, "no block has a limit on its receipt", "%d receipts have a limit", blockCount)
}
