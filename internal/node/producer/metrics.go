package producer

import "github.com/prometheus/client_golang/prometheus"

func (p *producer) registerMetrics() {
	newGauge := func(name, help string, getValue func() float64) prometheus.Collector {
		return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, getValue)
	}
	for _, class := range []*apiError{errDisk, errRateLimit, errOverloaded, errTimeout, errRelayTimeout, errUnconfirmed} {
		p.runtime.InitializeDropCount(class.getDropReason())
	}
	p.runtime.Metrics.MustRegister(
		newGauge("dasnet_producer_pending_blocks", "Blocks that have a height and no certificate.",
			func() float64 { return float64(p.pending.getStatus().blockCount) }),
		newGauge("dasnet_producer_pending_bytes", "Bytes counted against the pending limit.",
			func() float64 { return float64(p.pending.getStatus().reservedBytes) }),
		newGauge("dasnet_producer_certified_height", "Highest certified height.",
			func() float64 { return float64(p.pending.getStatus().certifiedHeight) }),
		prometheus.NewCounterFunc(
			prometheus.CounterOpts{Name: "dasnet_producer_certified_blocks_total", Help: "Blocks certified since the process started."},
			func() float64 { return float64(p.pending.getStatus().certifiedCount) }),
	)
}
