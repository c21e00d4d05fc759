package service

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	dto "github.com/prometheus/client_model/go"
)

const (
	// DefaultHTTPAddress selects a free loopback port.
	DefaultHTTPAddress = "127.0.0.1:0"

	maxAPIConnectionCount = 2048
)

// HTTPServer serves /metrics, /healthz, /readyz and the routes added to Mux.
type HTTPServer struct {
	Mux *http.ServeMux
	// Metrics includes the Go runtime and process collectors.
	Metrics *prometheus.Registry

	listener net.Listener
	server   *http.Server
	drops    *prometheus.CounterVec
	tasks    []func(context.Context)
	health   atomic.Pointer[health]
	// getFallback, if set, returns the routes and metrics that are served beside Mux and Metrics. They may be nil.
	getFallback func() (*http.ServeMux, prometheus.Gatherer)
}

// NewHTTPServer binds address. An empty address selects DefaultHTTPAddress and
// an empty host selects loopback; use 0.0.0.0 for all interfaces.
func NewHTTPServer(address string) (*HTTPServer, error) {
	host, port, err := net.SplitHostPort(cmp.Or(address, DefaultHTTPAddress))
	if err != nil {
		return nil, fmt.Errorf("HTTP address %q is not host:port: %w", address, err)
	}
	address = net.JoinHostPort(cmp.Or(host, "127.0.0.1"), port)
	s := &HTTPServer{Mux: http.NewServeMux(), Metrics: prometheus.NewRegistry()}
	s.health.Store(new(health))
	registerBuildInfo(s.Metrics)
	s.drops = registerDropCounter(s.Metrics)
	s.listener, err = Listen(address, maxAPIConnectionCount, s.CountDrop)
	if err != nil {
		return nil, fmt.Errorf("cannot serve HTTP on %s: %w", address, err)
	}
	s.server = newCountingServer(s, slog.Default(), s.CountDrop)
	s.Metrics.MustRegister(
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "dasnet_ready", Help: "1 if /readyz answers 200, otherwise 0."}, s.getReadyMetric),
	)
	registerStatusRoutes(s.Mux, prometheus.GathererFunc(s.gatherMetrics), s.health.Load)
	return s, nil
}

func (s *HTTPServer) gatherMetrics() ([]*dto.MetricFamily, error) {
	if s.getFallback != nil {
		if _, other := s.getFallback(); other != nil {
			return prometheus.Gatherers{s.Metrics, other}.Gather()
		}
	}
	return s.Metrics.Gather()
}

// ServeHTTP passes request to its route.
func (s *HTTPServer) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if s.selectMux(request).ServeHTTP(writer, request); request.Pattern == "" {
		s.CountDrop("unknown_route")
	}
}

// selectMux returns Mux, unless only the fallback has a route for request.
func (s *HTTPServer) selectMux(request *http.Request) *http.ServeMux {
	hasRoute := func(mux *http.ServeMux) bool {
		_, pattern := mux.Handler(request)
		return pattern != ""
	}
	if s.getFallback != nil && !hasRoute(s.Mux) {
		if other, _ := s.getFallback(); other != nil && hasRoute(other) {
			return other
		}
	}
	return s.Mux
}

// Address returns the bound host:port.
func (s *HTTPServer) Address() string { return s.listener.Addr().String() }

// SetReady sets whether /readyz answers 200 or, as initially, 503.
func (s *HTTPServer) SetReady(ready bool) { s.health.Load().ready.Store(ready) }

// SetReadinessCheck makes /readyz answer with the result of check, which must be safe for concurrent use. Call it before Run.
func (s *HTTPServer) SetReadinessCheck(check func() error) {
	s.health.Load().checkCondition = check
	s.SetReady(true)
}

// CountDrop increments dasnet_dropped_total. reason must be a constant.
func (s *HTTPServer) CountDrop(reason string) { s.drops.WithLabelValues(reason).Inc() }

// SetLogger directs the server's errors to logger. Call it before Run.
func (s *HTTPServer) SetLogger(logger *slog.Logger) { s.server.ErrorLog = NewHTTPErrorLog(logger) }

// EnableProfiling serves CPU, heap and goroutine profiles at /debug/pprof/. It
// is off by default because the routes are unauthenticated and costly; turn it
// on to find a bottleneck (journal/transport.md).
func (s *HTTPServer) EnableProfiling() {
	s.Mux.HandleFunc("/debug/pprof/", pprof.Index)
	s.Mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	s.Mux.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
	s.Mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
}

// AddTask makes Run execute task, which must return when its context ends. Call it before Run.
func (s *HTTPServer) AddTask(task func(context.Context)) { s.tasks = append(s.tasks, task) }

// Run serves until ctx ends, which also cancels the contexts of requests.
func (s *HTTPServer) Run(ctx context.Context) error {
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, task := range s.tasks {
		group.Go(func() { task(ctx) })
	}
	return RunHTTPServer(ctx, s.server, s.listener)
}

// Close releases the port and closes all connections. It is idempotent.
func (s *HTTPServer) Close() {
	_ = s.server.Close()
	_ = s.listener.Close()
}

// WriteJSON sends a response with body encoded as JSON.
func WriteJSON(writer http.ResponseWriter, statusCode int, body any) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(statusCode)
	_ = json.NewEncoder(writer).Encode(body) // A failure means that the client has disconnected.
}

// WriteError sends a response with the body {"error": "..."}.
func WriteError(writer http.ResponseWriter, statusCode int, err error) {
	WriteJSON(writer, statusCode, map[string]string{"error": err.Error()})
}

func (s *HTTPServer) getReadyMetric() float64 {
	if s.health.Load().checkReadiness() == nil {
		return 1
	}
	return 0
}
