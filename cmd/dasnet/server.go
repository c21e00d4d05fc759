package main

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/baltra/dasnet/internal/base/buildinfo"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service"
)

// nodeFlags holds the flags of every node, light nodes included.
type nodeFlags struct {
	networkFile, dataDirectory, httpAddress, logLevel string
}

// serverFlags holds the flags that the producer, storage and relay commands share.
type serverFlags struct {
	nodeFlags
	keyFiles      []string
	listenAddress string
	profiling     bool
}

// newServerCommand returns the command named after role, with the shared flags.
// It opens the server, calls run and closes the server.
func newServerCommand[Server interface{ Close() }](
	role roster.Role, summary string, open func(service.Config, roster.Role) (Server, error), run func(context.Context, Server) error,
) *cobra.Command {
	var flags serverFlags
	command := &cobra.Command{
		Use:   role.String() + " --network FILE --key FILE --data-dir DIR",
		Short: summary,
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config, err := flags.loadConfig()
			if err != nil {
				return err
			}
			server, err := open(config, role)
			if err != nil {
				return err
			}
			defer server.Close()
			return run(command.Context(), server)
		},
	}
	flags.register(command)
	return command
}

func (f *nodeFlags) register(command *cobra.Command) {
	f.registerWithoutDataDirectory(command)
	command.Flags().StringVar(&f.dataDirectory, "data-dir", "", "data `DIR`, created if absent (required)")
	cobra.CheckErr(command.MarkFlagRequired("data-dir"))
}

func (f *nodeFlags) registerWithoutDataDirectory(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.networkFile, "network", "", "network `FILE` with the parameters and the roster (required)")
	flags.StringVar(&f.httpAddress, "http", service.DefaultHTTPAddress,
		"`HOST:PORT` of the HTTP API; an empty host means loopback, port 0 a free port, which is logged")
	flags.StringVar(&f.logLevel, "log-level", "info", "lowest `LEVEL` logged: debug, info, warn or error")
	cobra.CheckErr(command.MarkFlagRequired("network"))
}

func (f *serverFlags) register(command *cobra.Command) {
	f.nodeFlags.register(command)
	flags := command.Flags()
	flags.StringArrayVar(&f.keyFiles, "key", nil, "private key `FILE` written by dasnet keygen (required); repeat it for a key that a later epoch lists")
	flags.StringVar(&f.listenAddress, "listen", "", "`HOST:PORT` for server links (default: this node's address in the network file)")
	flags.BoolVar(&f.profiling, "pprof", false, "serve unauthenticated profiles at /debug/pprof/ on the HTTP address")
	cobra.CheckErr(command.MarkFlagRequired("key"))
}

// loadConfig reads the network file, and keeps SIGHUP from ending the process.
func (f *nodeFlags) loadConfig() (config service.Config, err error) {
	config = service.Config{DataDirectory: f.dataDirectory, HTTPAddress: f.httpAddress}
	if config.Logger, err = service.NewLogger(os.Stderr, f.logLevel); err != nil {
		return config, err
	}
	config.Reloader = reloadOnHangup(config.Logger)
	config.Network, err = roster.LoadNetwork(f.networkFile)
	return config, err
}

// reloadOnHangup returns a Reloader that runs on each SIGHUP until the process exits.
func reloadOnHangup(logger *slog.Logger) *service.Reloader {
	reloader := new(service.Reloader)
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGHUP)
	go func() {
		for range signals {
			reloader.Reload(logger)
		}
	}()
	return reloader
}

// loadConfig reads the network and key files.
func (f *serverFlags) loadConfig() (config service.Config, err error) {
	if config, err = f.nodeFlags.loadConfig(); err != nil {
		return config, err
	}
	config.ListenAddress, config.Profiling, config.Version = f.listenAddress, f.profiling, buildinfo.GetVersion()
	keys := make([]*roster.PrivateKey, len(f.keyFiles))
	for index, path := range f.keyFiles {
		if keys[index], err = roster.LoadKey(path); err != nil {
			return config, err
		}
	}
	config.Key, config.OtherKeys = keys[0], keys[1:]
	return config, nil
}
