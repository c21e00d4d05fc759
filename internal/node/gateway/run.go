package gateway

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/transport"
)

// Options configures a gateway. The zero value is valid.
type Options struct {
	// LegacyCommitmentsFile is the path of the list that the network file pins, if any.
	LegacyCommitmentsFile string
}

// Run serves Route, metrics and health routes on config.HTTPAddress until ctx ends. It
// reads from storage nodes and relays, and needs no key and no disk.
func Run(ctx context.Context, config service.Config, options Options) error {
	network, logger := config.Network, config.Logger
	server, err := service.NewHTTPServer(config.HTTPAddress)
	if err != nil {
		return err
	}
	defer server.Close()
	server.SetLogger(logger)
	reader := transport.NewReader(network, nil)
	defer reader.Close()
	fetcher := retrieval.NewFetcher(reader, network, retrieval.Options{})
	reads, err := NewHandler(server, HandlerConfig{
		Network: network, Fetcher: fetcher, Logger: logger, LegacyCommitmentsFile: options.LegacyCommitmentsFile,
	})
	if err != nil {
		return err
	}
	server.Mux.Handle(Route, reads)

	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group.Go(func() { updateReadiness(ctx, fetcher, server, logger) })
	logger.Info("gateway started", "network", network.Name, "http", server.Address())
	return server.Run(ctx)
}

// updateReadiness reports ready while any caught-up server answers. Reads can
// succeed without a quorum, so requiring one would turn away good requests.
func updateReadiness(ctx context.Context, fetcher *retrieval.Fetcher, server *service.HTTPServer, logger *slog.Logger) {
	const probeInterval = 2 * time.Second
	for wasReady := true; ctx.Err() == nil; {
		err := fetcher.CheckConnectivity(ctx)
		if err != nil && wasReady && ctx.Err() == nil {
			logger.Warn("no storage node or relay answers", "error", err)
		}
		wasReady = err == nil
		server.SetReady(wasReady)
		select {
		case <-ctx.Done():
		case <-time.After(probeInterval):
		}
	}
}
