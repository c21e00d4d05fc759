// Package lightapi runs one light node as a process, with its HTTP API, metrics and logs.
package lightapi

import (
	"context"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/light"
)

const readinessInterval = 100 * time.Millisecond

// Config holds the parameters of Run.
type Config struct {
	Network                    *light.Network
	DataDirectory, HTTPAddress string
	Retention                  time.Duration
	Logger                     *slog.Logger
}

// Run runs a light node until ctx ends.
func Run(ctx context.Context, config Config) error {
	lock, err := service.LockDirectory(config.DataDirectory)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := lock.Claim(config.Network, "light"); err != nil {
		return err
	}
	store, err := light.OpenDirectoryStore(filepath.Join(config.DataDirectory, "store"))
	if err != nil {
		return err
	}
	defer store.Close()
	server, err := service.NewHTTPServer(config.HTTPAddress)
	if err != nil {
		return err
	}
	defer server.Close()
	server.SetLogger(config.Logger)
	verdictCount := promauto.With(server.Metrics).NewCounterVec(
		prometheus.CounterOpts{Name: "dasnet_light_verdicts_total", Help: "Verdicts reported, by status."}, []string{"status"})
	// Prometheus's increase() misses the first event of a series that does not start at 0.
	verdictCount.WithLabelValues(light.StatusRejected.String())
	node, err := light.Start(light.Config{
		Network: config.Network, Store: store, Retention: config.Retention, Logger: config.Logger,
		OnVerdict: func(verdict light.Verdict) {
			verdictCount.WithLabelValues(verdict.Status.String()).Inc()
			config.Logger.Info("verdict", "height", verdict.Height, "header_hash", verdict.HeaderHash, "status", verdict.Status, "reason", verdict.Reason)
		},
	})
	if err != nil {
		return err
	}
	defer node.Close()
	registerRoutes(server.Mux, node)
	registerGauges(server.Metrics, node)
	config.Logger.Info("started", "role", "light", "network", config.Network.Name, "http", server.Address())
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go updateReadiness(ctx, server, node)
	return server.Run(ctx)
}

func registerGauges(registry *prometheus.Registry, node *light.Node) {
	register := func(name, help string, getValue func(light.NodeStatus) uint64) {
		promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(getValue(node.GetStatus())) })
	}
	register("dasnet_light_head", "Highest certified height.", func(status light.NodeStatus) uint64 { return status.Head })
	register("dasnet_light_available_through", "Height up to which every block is available.", func(status light.NodeStatus) uint64 { return status.AvailableThrough })
	register("dasnet_light_backlog", "Heights that await a verdict.", func(status light.NodeStatus) uint64 { return uint64(status.Backlog) })
}

// updateReadiness reports ready from the first complete subscription until the connection is lost.
func updateReadiness(ctx context.Context, server *service.HTTPServer, node *light.Node) {
	ticker := time.NewTicker(readinessInterval)
	defer ticker.Stop()
	for isReady := false; ; {
		select {
		case <-ticker.C:
			status := node.GetStatus()
			isReady = status.Connected && (isReady || status.Subscribed)
			server.SetReady(isReady)
		case <-ctx.Done():
			return
		}
	}
}
