package storage

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/baltra/dasnet/internal/server/inspection"
)

type metrics struct {
	votes          prometheus.Counter
	abstentions    *prometheus.CounterVec
	corruptFiles   prometheus.Counter
	scrubbedBytes  prometheus.Counter
	repairedBlocks *readableCounter
	repairFailures prometheus.Counter
	decodedRepairs prometheus.Counter
}

// readableCounter is a counter whose value the status also reports.
type readableCounter struct{ atomic.Uint64 }

func (c *readableCounter) Inc() { c.Add(1) }

// registerMetrics also serves the progress of repairs to status requests.
func registerMetrics(n *node) metrics {
	factory, repairedBlocks := promauto.With(n.runtime.Metrics), new(readableCounter)
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "dasnet_storage_repaired_blocks_total", Help: "Blocks whose custody shards were repaired.",
	}, func() float64 { return float64(repairedBlocks.Load()) })
	countBacklog := func() int { return n.repairs.countBacklog() + int(n.replica.CountUnsyncedHeights()) }
	inspection.ServeRoleStatus(n.runtime.Mesh, func() inspection.RoleReport {
		return inspection.RoleReport{RepairBacklog: countBacklog(), RepairedCount: repairedBlocks.Load()}
	})
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "dasnet_storage_repair_backlog", Help: "Certified blocks whose custody shards are missing, and old heights whose headers are not synchronized yet.",
	}, func() float64 { return float64(countBacklog()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "dasnet_storage_pending_votes", Help: "Votes of this node that await a certificate.",
	}, func() float64 { return float64(n.certifier.CountPendingVotes()) })
	return metrics{
		votes: newCounter("dasnet_storage_votes_total", "Votes signed."),
		abstentions: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "dasnet_storage_abstentions_total", Help: "Verified blocks that this node refused to sign.",
		}, []string{"reason"}),
		corruptFiles:   newCounter("dasnet_storage_corrupt_files_total", "Shard files found torn or corrupt."),
		scrubbedBytes:  newCounter("dasnet_storage_scrubbed_bytes_total", "Bytes verified by the background scrub."),
		repairedBlocks: repairedBlocks,
		repairFailures: newCounter("dasnet_storage_repair_failures_total", "Failed attempts to repair a block."),
		decodedRepairs: newCounter("dasnet_storage_repair_decodings_total", "Attempts to repair a block by downloading all of it."),
	}
}
