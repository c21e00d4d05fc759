// Package producer accepts blocks over HTTP, assigns their heights, signs their headers and disperses them until
// storage nodes certify them. It connects four packages: api serves the routes, packer puts blobs into blocks,
// sequencer holds the term and talks to the servers, and blocklog keeps the blocks, keys and receipts.
package producer

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/baltra/dasnet/internal/node/gateway"
	"github.com/baltra/dasnet/internal/node/producer/api"
	"github.com/baltra/dasnet/internal/node/producer/blocklog"
	"github.com/baltra/dasnet/internal/node/producer/packer"
	"github.com/baltra/dasnet/internal/node/producer/sequencer"
	"github.com/baltra/dasnet/internal/protocol/budget"
	"github.com/baltra/dasnet/internal/server/inspection"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/server/transition"
)

// Defaults of Options.
const (
	DefaultCertifyTimeout  = 30 * time.Second
	DefaultMaxPendingBytes = budget.PendingSize
)

// TokenVariable is the environment variable that may hold the bearer token.
const TokenVariable = api.TokenVariable

// LoadToken returns the bearer token in the file at path, or in TokenVariable
// if path is empty. The result is empty if neither is set.
func LoadToken(path string) (string, error) { return api.LoadToken(path) }

// Options configures the producer. The zero value is valid on loopback.
type Options struct {
	// Token, if not empty, is the operator's bearer token. With it or one of the two files,
	// every API route requires a token. That is mandatory if the HTTP address is not a loopback address.
	Token string
	// TokenFile replaces Token, and TenantsFile lists further tokens with their namespaces and quotas. Both are reloaded on SIGHUP.
	TokenFile, TenantsFile string
	// CertifyTimeout is the time from the end of an upload to the 503 reply.
	CertifyTimeout time.Duration
	// MaxPendingBytes bounds the total length of the blocks that are being
	// received or await a certificate, and separately that of the blobs without a block. Further submissions get 503.
	MaxPendingBytes int
	// LegacyCommitmentsFile is the path of the list that the network file pins, if any.
	LegacyCommitmentsFile string
}

// RunHost serves the producer's API in every epoch that lists one of the keys of host, until ctx ends. The caller closes host.
func RunHost(ctx context.Context, host *service.Host, options Options) error {
	startEpoch, tasks, err := New(host, options)
	if err != nil {
		return err
	}
	return transition.Run(ctx, host, startEpoch, tasks...)
}

// Run is RunHost for a process that stays in the epoch of runtime.
func Run(ctx context.Context, runtime *service.Runtime, options Options) error {
	tasks, err := NewTasks(runtime, options)
	if err != nil {
		return err
	}
	return runtime.Run(ctx, tasks...)
}

// NewTasks is New for a runtime with a Host of its own, which stays in one epoch. The caller must run every task.
func NewTasks(runtime *service.Runtime, options Options) ([]service.Task, error) {
	startEpoch, tasks, err := New(runtime.Host, options)
	if err != nil {
		return nil, err
	}
	epochTasks, err := startEpoch(runtime)
	return append(tasks, epochTasks...), err
}

// New opens the producer's files and registers its routes. It returns the role of each epoch, and the tasks of the process.
func New(host *service.Host, options Options) (transition.StartFunc, []service.Task, error) {
	options.CertifyTimeout = cmp.Or(options.CertifyTimeout, DefaultCertifyTimeout)
	options.MaxPendingBytes = cmp.Or(options.MaxPendingBytes, DefaultMaxPendingBytes)
	if options.CertifyTimeout < 0 {
		return nil, nil, fmt.Errorf("certify timeout %s is negative", options.CertifyTimeout)
	}
	if minimum := blocklog.GetLeaseSize(host.Network.MaxBlockSize); options.MaxPendingBytes < minimum {
		return nil, nil, fmt.Errorf("pending limit of %d bytes is below the %d bytes that the largest block needs", options.MaxPendingBytes, minimum)
	}
	access, err := api.LoadAccess(api.AccessConfig{Token: options.Token, TokenFile: options.TokenFile, TenantsFile: options.TenantsFile})
	if err = cmp.Or(err, api.CheckListenAddress(host.HTTPAddress, access.IsTokenRequired())); err != nil {
		return nil, nil, err
	}
	if options.TokenFile != "" || options.TenantsFile != "" {
		host.Reloader.Register("tokens", access.Reload)
	}
	log, err := blocklog.Open(host, options.MaxPendingBytes)
	if err != nil {
		return nil, nil, err
	}
	blockSequencer := sequencer.New(host, log, options.CertifyTimeout)
	fetcher := blockSequencer.GetChainFetcher()
	reads, err := gateway.NewHandler(host.HTTPServer(), gateway.HandlerConfig{
		Network: host.Network, Fetcher: fetcher, Logger: host.Logger, LegacyCommitmentsFile: options.LegacyCommitmentsFile,
		RollupRecordFile: filepath.Join(host.DataDirectory, "rollup"), IsPasswordToken: access.IsTokenRequired(),
	})
	if err != nil {
		return nil, nil, err
	}
	blobPacker, err := packer.New(host, packer.Config{
		Log: log, Sequencer: blockSequencer, Fetcher: fetcher, CertifyTimeout: options.CertifyTimeout, MaxBytes: options.MaxPendingBytes,
	})
	if err != nil {
		return nil, nil, err
	}
	api.RegisterRoutes(host, api.Config{
		Access: access, Sequencer: blockSequencer, Packer: blobPacker, Log: log, Fetcher: fetcher, Reads: reads, CertifyTimeout: options.CertifyTimeout,
	})
	getStatus := func() blocklog.Status {
		status, _ := log.GetStatus()
		return status
	}
	registerMetrics(host, blockSequencer.GetActivity, getStatus)
	startEpoch := func(runtime *service.Runtime) ([]service.Task, error) {
		inspection.ServeStatus(runtime, func() (uint64, uint64) { return getStatus().CertifiedHeight, 0 })
		inspection.ServeRoleStatus(runtime.Mesh, func() inspection.RoleReport {
			return inspection.RoleReport{ProducerState: blockSequencer.GetActivity().State}
		})
		return blockSequencer.StartEpoch(runtime)
	}
	return startEpoch, append(blockSequencer.ListTasks(), log.Run, blobPacker.Run), nil
}

func registerMetrics(host *service.Host, getActivity func() sequencer.Activity, getStatus func() blocklog.Status) {
	newGauge := func(name, help string, getValue func() float64) prometheus.Collector {
		return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, getValue)
	}
	host.Metrics.MustRegister(
		newGauge("dasnet_producer_pending_blocks", "Blocks that have a height and no certificate.",
			func() float64 { return float64(getStatus().PendingCount) }),
		newGauge("dasnet_producer_pending_bytes", "Bytes counted against the pending limit.",
			func() float64 { return float64(getStatus().LeasedBytes) }),
		newGauge("dasnet_producer_certified_height", "Highest certified height.",
			func() float64 { return float64(getStatus().CertifiedHeight) }),
		prometheus.NewCounterFunc(
			prometheus.CounterOpts{Name: "dasnet_producer_certified_blocks_total", Help: "Blocks certified since the process started."},
			func() float64 { return float64(getStatus().CertifiedCount) }),
	)
	host.Metrics.MustRegister(newGauge("dasnet_producer_term", "Latest term that the producer knows.", func() float64 { return float64(getActivity().Term) }))
	for _, state := range []string{sequencer.StateActive, sequencer.StateStandby, sequencer.StateWaiting} {
		options := prometheus.GaugeOpts{Name: "dasnet_producer_state", Help: "1 for the producer's state, and 0 for the others.", ConstLabels: prometheus.Labels{"state": state}}
		host.Metrics.MustRegister(prometheus.NewGaugeFunc(options, func() float64 {
			if getActivity().State == state {
				return 1
			}
			return 0
		}))
	}
}
