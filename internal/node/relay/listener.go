package relay

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"time"

	"golang.org/x/net/netutil"

	"github.com/baltra/dasnet/internal/base/rawsocket"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/transport/lightlink"
)

const (
	// DefaultMaxClientCount is the default of Options.MaxClientCount.
	DefaultMaxClientCount = 16000

	upgradeTimeout = 10 * time.Second
)

// prepareListener checks options and that their address is free, and returns the function that listens on it.
func prepareListener(runtime *service.Runtime, options Options) (func() (net.Listener, error), error) {
	address, err := getListenAddress(runtime.Network.Relays[runtime.Self.Index].LightURL, options)
	if err != nil {
		return nil, err
	}
	if options.MaxClientCount < 0 {
		return nil, fmt.Errorf("maximum client count %d is negative", options.MaxClientCount)
	}
	var tlsConfig *tls.Config
	if options.TLSCertificateFile != "" || options.TLSKeyFile != "" {
		certificate, err := tls.LoadX509KeyPair(options.TLSCertificateFile, options.TLSKeyFile)
		if err != nil {
			return nil, fmt.Errorf("load TLS certificate %q and key %q: %w", options.TLSCertificateFile, options.TLSKeyFile, err)
		}
		tlsConfig = &tls.Config{Certificates: []tls.Certificate{certificate}, MinVersion: tls.VersionTLS12}
	}
	listen := func() (net.Listener, error) {
		// Heartbeats detect dead peers, so TCP's keepalive would only cost system calls.
		listener, err := (&net.ListenConfig{KeepAlive: -1}).Listen(context.Background(), "tcp", address)
		if err != nil {
			return nil, fmt.Errorf("listen for light nodes: %w", err)
		}
		listener = netutil.LimitListener(rawsocket.Listener{Listener: listener}, cmp.Or(options.MaxClientCount, DefaultMaxClientCount))
		if tlsConfig != nil {
			listener = tls.NewListener(listener, tlsConfig)
		}
		return listener, nil
	}
	probe, err := listen()
	if err != nil {
		return nil, err
	}
	return listen, probe.Close()
}

func getListenAddress(lightURL string, options Options) (string, error) {
	if options.LightListenAddress != "" {
		return options.LightListenAddress, nil
	}
	parsed, err := url.Parse(lightURL)
	if err != nil {
		return "", fmt.Errorf("parse light URL: %w", err)
	}
	defaultPort := "80"
	if parsed.Scheme == "wss" {
		if options.TLSCertificateFile == "" {
			return "", fmt.Errorf("light URL %s needs a TLS certificate and key, or a listen address behind a TLS proxy", lightURL)
		}
		defaultPort = "443"
	}
	return net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), defaultPort)), nil
}

func serveClients(ctx context.Context, runtime *service.Runtime, listener net.Listener, serveClient func(lightlink.Conn)) error {
	server := &http.Server{
		Handler:           lightlink.NewHandler(runtime.Network, runtime.Key, serveClient),
		ReadHeaderTimeout: upgradeTimeout,
		IdleTimeout:       upgradeTimeout,
		ErrorLog:          service.NewHTTPErrorLog(runtime.Logger),
	}
	return service.RunHTTPServer(ctx, server, listener)
}
