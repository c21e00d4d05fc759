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
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/server/inspection"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/transport"
)

// Defaults of Options.
const (
	DefaultCertifyTimeout  = 30 * time.Second
	DefaultMaxPendingBytes = 256 << 20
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

// Run serves the producer's API on runtime until ctx ends.
func Run(ctx context.Context, runtime *service.Runtime, options Options) error {
	tasks, err := NewTasks(runtime, options)
	if err != nil {
		return err
	}
	return runtime.Run(ctx, tasks...)
}

// NewTasks opens the producer's files and registers its handlers, for a caller that starts the mesh itself and runs every task.
func NewTasks(runtime *service.Runtime, options Options) ([]func(context.Context) error, error) {
	options.CertifyTimeout = cmp.Or(options.CertifyTimeout, DefaultCertifyTimeout)
	options.MaxPendingBytes = cmp.Or(options.MaxPendingBytes, DefaultMaxPendingBytes)
	if options.CertifyTimeout < 0 {
		return nil, fmt.Errorf("certify timeout %s is negative", options.CertifyTimeout)
	}
	if minimum := blocklog.GetLeaseSize(runtime.Network.MaxBlockSize); options.MaxPendingBytes < minimum {
		return nil, fmt.Errorf("pending limit of %d bytes is below the %d bytes that the largest block needs", options.MaxPendingBytes, minimum)
	}
	access, err := api.LoadAccess(api.AccessConfig{Token: options.Token, TokenFile: options.TokenFile, TenantsFile: options.TenantsFile})
	if err = cmp.Or(err, api.CheckListenAddress(runtime.HTTPAddress, access.IsTokenRequired())); err != nil {
		return nil, err
	}
	if options.TokenFile != "" || options.TenantsFile != "" {
		runtime.Reloader.Register("tokens", access.Reload)
	}
	log, err := blocklog.Open(runtime, options.MaxPendingBytes)
	if err != nil {
		return nil, err
	}
	fetcher := retrieval.NewFetcher(runtime.Mesh, runtime.Network, retrieval.Options{})
	blockSequencer, err := sequencer.New(runtime, log, fetcher, options.CertifyTimeout)
	if err != nil {
		return nil, err
	}
	readFetcher := retrieval.NewChainFetcher(retrieval.ChainConfig{
		Chain: epoch.NewTracker(runtime.Network), GetRequester: func(*roster.Network) transport.Requester { return runtime.Mesh },
	})
	reads, err := gateway.NewHandler(runtime.HTTPServer(), gateway.HandlerConfig{
		Network: runtime.Network, Fetcher: readFetcher, Logger: runtime.Logger, LegacyCommitmentsFile: options.LegacyCommitmentsFile,
		RollupRecordFile: filepath.Join(runtime.DataDirectory, "rollup"), IsPasswordToken: access.IsTokenRequired(),
	})
	if err != nil {
		return nil, err
	}
	blobPacker, err := packer.New(runtime, packer.Config{
		Log: log, Sequencer: blockSequencer, Fetcher: readFetcher, CertifyTimeout: options.CertifyTimeout, MaxBytes: options.MaxPendingBytes,
	})
	if err != nil {
		return nil, err
	}
	api.RegisterRoutes(runtime, api.Config{
		Access: access, Sequencer: blockSequencer, Packer: blobPacker, Log: log, Fetcher: fetcher, Reads: reads, CertifyTimeout: options.CertifyTimeout,
	})
	reportStatus(runtime, blockSequencer.GetActivity, func() blocklog.Status {
		status, _ := log.GetStatus()
		return status
	})
	return append(blockSequencer.ListTasks(), log.Run, blobPacker.Run), nil
}

// reportStatus registers the producer's metrics and its handler of status requests.
func reportStatus(runtime *service.Runtime, getActivity func() sequencer.Activity, getStatus func() blocklog.Status) {
	newGauge := func(name, help string, getValue func() float64) prometheus.Collector {
		return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, getValue)
	}
	runtime.Metrics.MustRegister(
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
	runtime.Metrics.MustRegister(newGauge("dasnet_producer_term", "Latest term that the producer knows.", func() float64 { return float64(getActivity().Term) }))
	for _, state := range []string{sequencer.StateActive, sequencer.StateStandby, sequencer.StateWaiting} {
		options := prometheus.GaugeOpts{Name: "dasnet_producer_state", Help: "1 for the producer's state, and 0 for the others.", ConstLabels: prometheus.Labels{"state": state}}
		runtime.Metrics.MustRegister(prometheus.NewGaugeFunc(options, func() float64 {
			if getActivity().State == state {
				return 1
			}
			return 0
		}))
	}
	inspection.ServeStatus(runtime, func() (uint64, uint64) { return getStatus().CertifiedHeight, 0 })
}
