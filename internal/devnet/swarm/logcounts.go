package swarm

import (
	"context"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"
)

// countingHandler counts every record by its message and its "reason", whatever the level of the log.
type countingHandler struct {
	next   slog.Handler
	counts *prometheus.CounterVec
}

func newEventCounter() *prometheus.CounterVec {
	return prometheus.NewCounterVec(prometheus.CounterOpts{Name: MetricEvents, Help: "Log records of light nodes, by message and reason."}, []string{"event"})
}

func (h countingHandler) Enabled(context.Context, slog.Level) bool { return true }

func (h countingHandler) Handle(ctx context.Context, record slog.Record) error {
	event := record.Message
	for attribute := range record.Attrs {
		if attribute.Key == "reason" {
			event += ": " + attribute.Value.String()
		}
	}
	h.counts.WithLabelValues(event).Inc()
	if !h.next.Enabled(ctx, record.Level) {
		return nil
	}
	return h.next.Handle(ctx, record)
}

func (h countingHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return countingHandler{h.next.WithAttrs(attributes), h.counts}
}

func (h countingHandler) WithGroup(name string) slog.Handler {
	return countingHandler{h.next.WithGroup(name), h.counts}
}
