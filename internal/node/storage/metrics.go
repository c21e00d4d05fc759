package storage

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/baltra/dasnet/internal/server/inspection"
)

type metrics struct {
	votes          prometheus.Counter
	abstentions    *prometheus.CounterVec
	corruptFiles   prometheus.Counter
	scrubbedBytes  prometheus.Counter
	repairFailures prometheus.Counter
	decodedRepairs prometheus.Counter
}

// countRepairBacklog is at least 1 until the node has scanned its history. That includes the catch-up
// of a closed epoch, because /readyz covers only the active one.
func (n *node) countRepairBacklog() int {
	isCaughtUp, minCount := n.replica.IsCaughtUp(), 0
	if isCaughtUp && !n.scanner.hasScannedHistory.Load() || !isCaughtUp && n.runtime.Epoch.IsClosed() {
		minCount = 1
	}
	return max(minCount, n.repairs.countBacklog()+int(n.replica.CountUnsyncedHeights()))
}

// registerMetrics also serves the progress of repairs to status requests.
func registerMetrics(n *node) metrics {
	factory, progress := promauto.With(n.runtime.Metrics), &n.runtime.Repairs
	progress.SetBacklog(n.runtime, n.countRepairBacklog)
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "dasnet_storage_repaired_blocks_total", Help: "Blocks whose custody shards were repaired, in all epochs.",
	}, func() float64 { return float64(progress.CountRepaired()) })
	inspection.ServeRoleStatus(n.runtime.Mesh, func() inspection.RoleReport {
		return inspection.RoleReport{RepairBacklog: progress.CountBacklog(), RepairedCount: progress.CountRepaired()}
	})
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "dasnet_storage_repair_backlog", Help: "Certified blocks whose custody shards are missing, and old heights whose headers are not synchronized yet, in all epochs.",
	}, func() float64 { return float64(progress.CountBacklog()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "dasnet_storage_pending_votes", Help: "Votes of this node that await a certificate.",
	}, func() float64 { return float64(n.certifier.CountPendingVotes()) })
	return metrics{
		votes: newCounter("dasnet_storage_votes_total", "Votes signed."),
		abstentions: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "dasnet_storage_abstentions_total", Help: "Verified blocks that this node refused to sign.",
		}, []string{"reason"}),
		corruptFiles: n.runtime.GetSharedCounter(prometheus.CounterOpts{
			Name: "dasnet_storage_corrupt_files_total", Help: "Shard files found torn or corrupt, in all epochs.",
		}),
		scrubbedBytes:  newCounter("dasnet_storage_scrubbed_bytes_total", "Bytes verified by the background scrub."),
		repairFailures: newCounter("dasnet_storage_repair_failures_total", "Failed attempts to repair a block."),
		decodedRepairs: newCounter("dasnet_storage_repair_decodings_total", "Attempts to repair a block by downloading all of it."),
	}
}
