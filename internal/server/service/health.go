package service

import (
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

const metricsWriteTimeout = 30 * time.Second

// health decides the answers of /healthz and /readyz. Its zero value is healthy and not ready.
type health struct {
	ready atomic.Bool
	// unreadyCause is what /readyz reports while ready is false. It may be nil or point to nil.
	unreadyCause atomic.Pointer[error]
	// checkCondition, if set, overrides ready with its error.
	checkCondition func() error
	watchdog       watchdog
}

// registerStatusRoutes adds /metrics, /healthz and /readyz to mux.
func registerStatusRoutes(mux *http.ServeMux, gatherer prometheus.Gatherer, getHealth func() *health) {
	metrics := promhttp.HandlerFor(gatherer, promhttp.HandlerOpts{DisableCompression: true})
	mux.HandleFunc("GET /metrics", func(writer http.ResponseWriter, request *http.Request) {
		_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(metricsWriteTimeout))
		metrics.ServeHTTP(writer, request)
	})
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) {
		writeCheckResult(writer, getHealth().watchdog.checkProbe(livenessTimeout))
	})
	mux.HandleFunc("GET /readyz", func(writer http.ResponseWriter, _ *http.Request) {
		writeCheckResult(writer, getHealth().checkReadiness())
	})
}

func writeCheckResult(writer http.ResponseWriter, err error) {
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	_, _ = fmt.Fprintln(writer, "ok")
}

func (h *health) checkReadiness() error {
	if err := h.watchdog.checkProbe(readinessTimeout); err != nil {
		return fmt.Errorf("not ready: %w", err)
	}
	if h.checkCondition != nil {
		if err := h.checkCondition(); err != nil {
			return fmt.Errorf("not ready: %w", err)
		}
	}
	if h.ready.Load() {
		return nil
	}
	if cause := h.getUnreadyCause(); cause != nil {
		return fmt.Errorf("not ready: %w", cause)
	}
	return errors.New("not ready")
}

func (h *health) getUnreadyCause() error {
	if cause := h.unreadyCause.Load(); cause != nil {
		return *cause
	}
	return nil
}
