package gateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime/debug"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/altda"
	"github.com/baltra/dasnet/internal/protocol/budget"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/server/archiver"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/store/archive"
)

// Options configures a gateway. The zero value is valid.
type Options struct {
	// LegacyCommitmentsFile is the path of the list that the network file pins, if any.
	LegacyCommitmentsFile string
	// RollupRecordFile is as in HandlerConfig. See GetRollupRecordPath.
	RollupRecordFile string
	OtherLayers      OtherLayers
	// Archive, if not nil, supplies blocks after retention. The gateway copies every
	// certified block into it unless IsArchiveReadOnly is set.
	Archive           archive.Store
	IsArchiveReadOnly bool
	// CacheBytes bounds the blocks that are kept for further readers.
	CacheBytes int
	// IgnoreLostBelow is as in archiver.Config.
	IgnoreLostBelow uint64
}

// Run serves the read routes, metrics and health routes on config.HTTPAddress until ctx ends. It
// reads from storage nodes and relays, and needs no key.
func Run(ctx context.Context, config service.Config, options Options) error {
	network, logger := config.Network, config.Logger
	if _, err := epoch.NewChain(network); err != nil {
		return fmt.Errorf("network file: %w", err)
	}
	server, err := service.NewHTTPServer(config.HTTPAddress)
	if err != nil {
		return err
	}
	defer server.Close()
	server.SetLogger(logger)
	if config.Profiling {
		server.EnableProfiling()
	}
	fetcher := retrieval.NewChainFetcher(retrieval.ChainConfig{Chain: epoch.NewTracker(network), Dial: config.Dial})
	defer fetcher.Close()
	server.Metrics.MustRegister(prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "dasnet_epoch_latest", Help: "Latest epoch whose link this gateway knows."},
		func() float64 { return float64(fetcher.Chain.Get().Latest().Epoch) }))
	server.Metrics.MustRegister(prometheus.NewCounterFunc(
		prometheus.CounterOpts{Name: "dasnet_mesh_received_bytes_total", Help: "Bytes received on server links."},
		func() float64 { return float64(fetcher.CountReceivedBytes()) }))
	handlerConfig := HandlerConfig{
		Network: network, Fetcher: fetcher, Logger: logger, LegacyCommitmentsFile: options.LegacyCommitmentsFile,
		RollupRecordFile: options.RollupRecordFile, OtherLayers: options.OtherLayers, rosterCheck: &rosterCheck{fetcher: fetcher},
		cacheBytes: options.CacheBytes,
	}
	// The list is checked first, so that a wrong legacy_commitments is not recorded in the archive.
	if _, err := altda.LoadLegacyList(network, options.LegacyCommitmentsFile); err != nil {
		return err
	}

	if os.Getenv("GOMEMLIMIT") == "" { // The heap is mostly block data, which the default GOGC would match with garbage.
		debug.SetMemoryLimit(budget.RuntimeLimit + int64(max(options.CacheBytes-DefaultCacheBytes, 0)))
	}
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if options.RollupRecordFile != "" {
		keepLocalLinks(ctx, filepath.Dir(options.RollupRecordFile), handlerConfig, &group)
	}
	if options.Archive != nil {
		source := newArchiveSource(handlerConfig, options, server.Metrics)
		if err := startArchive(ctx, source, server.Metrics, &group); err != nil {
			return fmt.Errorf("open the archive of network %q: %w", network.Name, err)
		}
		handlerConfig.source = source
		if directory, isDirectory := options.Archive.(archive.Directory); isDirectory && !options.IsArchiveReadOnly {
			server.WatchDisk(string(directory))
		}
	}
	reads, err := NewHandler(server, handlerConfig)
	if err != nil {
		return err
	}
	server.Mux.Handle(Route, reads)
	server.Mux.Handle(BlobRoute, allowAnyOrigin(reads))
	server.Mux.Handle(RangeRoute, allowAnyOrigin(reads))
	server.Mux.Handle(LinkRoute, allowAnyOrigin(reads))
	setConnected := func(isConnected bool) {
		if isConnected {
			handlerConfig.rosterCheck.isConfirmed.Store(true)
		}
		server.SetReady(isConnected || options.Archive != nil)
	}
	group.Go(func() { updateReadiness(ctx, fetcher, setConnected, logger) })
	logger.Info("gateway started", "network", network.Name, "http", server.Address())
	return server.Run(ctx)
}

// startArchive checks that the store is usable, and runs an archiver in group if it is writable.
// It retries an unavailable store for archiveTimeout, and returns any other error at once.
func startArchive(ctx context.Context, source *archiveSource, metrics prometheus.Registerer, group *sync.WaitGroup) error {
	startCtx, cancel := context.WithTimeout(ctx, archiveTimeout)
	defer cancel()
	tryStart := func() error {
		isRosterRecorded, err := source.checkArchiveRoster(startCtx)
		if err != nil {
			return err
		}
		source.loadLinks(startCtx)
		if source.options.IsArchiveReadOnly {
			if _, err := source.archive.ReadProgress(startCtx); !errors.Is(err, archive.ErrCorrupt) {
				return err
			}
			return nil
		}
		started, err := archiver.Open(startCtx, archiver.Config{
			Fetcher: source.fetcher, FetchBlock: source.downloadData, Archive: source.archive, Logger: source.config.Logger,
			Reporter: source.reporter, Metrics: metrics, IgnoreLostBelow: source.options.IgnoreLostBelow,
		})
		if err != nil {
			return err
		}
		source.archiver = started
		group.Go(func() { started.Run(ctx) })
		group.Go(func() { source.recordRollup(ctx) })
		if !isRosterRecorded && source.config.Network.RequireRelayKeys() == nil { // A record without relay keys would match any.
			group.Go(func() { source.recordRoster(ctx) })
		}
		return nil
	}
	for {
		err := tryStart()
		if !errors.Is(err, archive.ErrUnavailable) {
			return err
		}
		source.reporter.ReportError(err)
		if !timing.Sleep(startCtx, retryInterval) {
			return err
		}
	}
}

// updateReadiness reports a connection while any caught-up server answers. Reads can
// succeed without a quorum, so requiring one would turn away good requests.
func updateReadiness(ctx context.Context, fetcher *retrieval.ChainFetcher, setConnected func(bool), logger *slog.Logger) {
	const probeInterval = 2 * time.Second
	for wasReady := true; ctx.Err() == nil; {
		err := fetcher.CheckConnectivity(ctx)
		if err != nil && wasReady && ctx.Err() == nil {
			logger.Warn("no storage node or relay answers", "error", err)
		}
		wasReady = err == nil
		setConnected(wasReady)
		select {
		case <-ctx.Done():
		case <-time.After(probeInterval):
		}
	}
}
