// Package lightapi runs one light node as a process, with its HTTP API, metrics and logs.
package lightapi

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/light"
)

var errNotFollowing = errors.New("the node has no circuits for the next block")

// Config holds the parameters of Run.
type Config struct {
	Network                    *light.Network
	DataDirectory, HTTPAddress string
	// GatewayURL supplies the bytes of the read routes. If it is empty, they are off.
	GatewayURL string
	// These six are those of light.Config.
	Retention, TrustPeriod time.Duration
	NetworkCheckedAt       time.Time
	OnDemand, SkipBacklog  bool
	MonthlyBudget          int64
	Logger                 *slog.Logger
}

// Run runs a light node until ctx ends.
func Run(ctx context.Context, config Config) error {
	if err := light.CheckGatewayURL(config.GatewayURL); err != nil && config.GatewayURL != "" {
		return err
	}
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
	server.WatchDisk(config.DataDirectory)
	verdictCount := promauto.With(server.Metrics).NewCounterVec(
		prometheus.CounterOpts{Name: "dasnet_light_verdicts_total", Help: "Verdicts reported, by status."},
		[]string{"status"})
	// An alert on a counter that does not rise needs its series before the first event.
	verdictCount.WithLabelValues(light.StatusAvailable.String())
	verdictCount.WithLabelValues(light.StatusRejected.String())
	node, err := light.Start(light.Config{
		Network: config.Network, Store: store, Retention: config.Retention, Logger: config.Logger, MonthlyBudget: config.MonthlyBudget,
		OnDemand: config.OnDemand, SkipBacklog: config.SkipBacklog, TrustPeriod: config.TrustPeriod, NetworkCheckedAt: config.NetworkCheckedAt,
		OnVerdict: func(verdict light.Verdict) {
			verdictCount.WithLabelValues(verdict.Status.String()).Inc()
			config.Logger.Info("verdict", "height", verdict.Height, "header_hash", verdict.HeaderHash,
				"status", verdict.Status, "reason", verdict.Reason)
		},
	})
	if err != nil {
		return err
	}
	defer node.Close()
	registerRoutes(server.Mux, node, config.GatewayURL)
	registerStatusMetrics(server.Metrics, node)
	config.Logger.Info("started", "role", "light", "network", config.Network.Name, "http", server.Address())
	server.SetReadinessCheck(newReadinessCheck(node))
	return server.Run(ctx)
}

func registerStatusMetrics(registry *prometheus.Registry, node *light.Node) {
	factory := promauto.With(registry)
	addGauge := func(name, help string, getValue func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, getValue)
	}
	addCounter := func(name, help string, getValue func() float64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, getValue)
	}
	addGauge("dasnet_light_epoch", "Epoch in which the next block is expected.",
		func() float64 { return float64(node.GetStatus().Epoch) })
	addGauge("dasnet_light_head", "Highest certified height.",
		func() float64 { return float64(node.GetStatus().Head) })
	addGauge("dasnet_light_available_through", "Height up to which every followed block is available.",
		func() float64 { return float64(node.GetStatus().AvailableThrough) })
	addGauge("dasnet_light_backlog", "Heights that await a verdict.",
		func() float64 { return float64(node.GetStatus().Backlog) })
	addGauge("dasnet_light_on_demand", "1 if the node samples only requested blocks, otherwise 0.", func() float64 {
		if status := node.GetStatus(); status.OnDemand || status.BudgetSpent {
			return 1
		}
		return 0
	})
	addCounter("dasnet_light_download_bytes_total", "Bytes received from relays.",
		func() float64 { return float64(node.GetStatus().DownloadBytes) })
	addCounter("dasnet_light_upload_bytes_total", "Bytes sent to relays.",
		func() float64 { return float64(node.GetStatus().UploadBytes) })
}

// newReadinessCheck returns a check that reports ready from the first complete subscription until the connection is lost.
// A node that samples on demand has neither, and is ready unless it has an error.
func newReadinessCheck(node *light.Node) func() error {
	var wasReady atomic.Bool
	return func() (err error) {
		status := node.GetStatus()
		isFollowing := status.Connected && (wasReady.Load() || status.Subscribed)
		if status.Error != "" {
			err = errors.New(status.Error)
		} else if isExempt := status.OnDemand || status.BudgetSpent; !isFollowing && !isExempt {
			err = errNotFollowing
		}
		wasReady.Store(err == nil)
		return err
	}
}
