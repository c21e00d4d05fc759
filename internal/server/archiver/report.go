package archiver

import (
	"context"
	"errors"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/baltra/dasnet/internal/store/archive"
)

var (
	errLost    = errors.New("pruned before they were archived")
	errLagging = errors.New("the archive lags")
	errNetwork = errors.New("read from the servers")
)

// causes holds the label of each kind of error. The last one matches every other error.
var causes = []struct {
	err   error
	label string
}{
	{errLost, "lost"}, {errLagging, "lag"}, {errNetwork, "servers"}, {archive.ErrCorrupt, "corrupt_object"},
	{archive.ErrUnavailable, "store_unavailable"}, {nil, "store_refused"},
}

// Reporter logs and counts the errors of an archive's readers and writers.
type Reporter struct {
	logger       *slog.Logger
	errorCount   prometheus.Counter
	countByCause *prometheus.CounterVec
}

// NewReporter registers its counters in registry.
func NewReporter(logger *slog.Logger, registry prometheus.Registerer) *Reporter {
	r := &Reporter{
		logger: logger,
		errorCount: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "dasnet_gateway_archive_errors_total", Help: "Failures to read or fill the archive.",
		}),
		countByCause: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "dasnet_gateway_archive_error_causes_total", Help: "Failures to read or fill the archive, by cause.",
		}, []string{"cause"}),
	}
	for _, cause := range causes {
		r.countByCause.WithLabelValues(cause.label)
	}
	registry.MustRegister(r.errorCount, r.countByCause)
	return r
}

// ReportError ignores nil and context.Canceled.
func (r *Reporter) ReportError(err error) {
	if err == nil || errors.Is(err, context.Canceled) {
		return
	}
	for _, cause := range causes {
		if cause.err == nil || errors.Is(err, cause.err) {
			r.errorCount.Inc()
			r.countByCause.WithLabelValues(cause.label).Inc()
			r.logger.Error("archive operation failed", "cause", cause.label, "error", err)
			return
		}
	}
}

type metrics struct{ writtenBytes, rollbackCount prometheus.Counter }

func (a *Archiver) registerMetrics() {
	addGauge := func(name, help string, getValue func() float64) {
		a.Metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, getValue))
	}
	countLostHeights := func() float64 { return float64(a.tracker.countHeights(a.IgnoreLostBelow, archive.StateLost)) }
	addGauge("dasnet_gateway_archive_next_height", "Lowest height whose first copy has not ended.", func() float64 {
		return float64(a.tracker.getUntriedHeight())
	})
	addGauge("dasnet_gateway_archive_missing_heights", "Lower heights that the archive lacks: retried or lost ones.", func() float64 {
		return float64(a.tracker.countHeights(1, archive.StateSkipped, archive.StateCertified, archive.StateUncertified)) + countLostHeights()
	})
	addGauge("dasnet_gateway_archive_lost_heights", "Heights that were pruned before they were archived.", countLostHeights)
	addGauge("dasnet_gateway_archive_lag_seconds", "Age of the newest sampled head up to which no block waits for its copy.", func() float64 {
		return a.lag.getLag(a.tracker.getLowestWaitingHeight()).Seconds()
	})
	a.metrics = metrics{
		prometheus.NewCounter(prometheus.CounterOpts{
			Name: "dasnet_gateway_archive_written_bytes_total", Help: "Bytes of the blocks that were written.",
		}),
		prometheus.NewCounter(prometheus.CounterOpts{
			Name: "dasnet_gateway_archive_rollbacks_total", Help: "Times that the servers no longer had the last block.",
		}),
	}
	a.Metrics.MustRegister(a.metrics.writtenBytes, a.metrics.rollbackCount)
}
