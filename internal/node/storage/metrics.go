package storage

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	votes          prometheus.Counter
	abstentions    *prometheus.CounterVec
	corruptFiles   prometheus.Counter
	scrubbedBytes  prometheus.Counter
	repairedBlocks prometheus.Counter
	repairFailures prometheus.Counter
}

func registerMetrics(n *node) metrics {
	factory := promauto.With(n.runtime.Metrics)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "dasnet_storage_repair_backlog", Help: "Certified blocks whose custody shards are known to be missing.",
	}, func() float64 { return float64(n.repairs.countBacklog()) })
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
		repairedBlocks: newCounter("dasnet_storage_repaired_blocks_total", "Blocks whose custody shards were repaired."),
		repairFailures: newCounter("dasnet_storage_repair_failures_total", "Failed attempts to repair a block."),
	}
}
