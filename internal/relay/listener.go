package relay

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/url"
	goruntime "runtime"
	"time"

	"golang.org/x/net/netutil"

	"github.com/baltra/dasnet/internal/lightlink"
	"github.com/baltra/dasnet/internal/service"
)

const (
	// DefaultMaxClientCount is the default of Options.MaxClientCount.
	DefaultMaxClientCount = 16000

	upgradeTimeout = 10 * time.Second
)

// pacedListener slows down as the scheduler's queue grows. On a busy relay a burst of new
// clients thus waits in the kernel, and their handshakes and circuits delay no existing client.
type pacedListener struct{ net.Listener }

func (l pacedListener) Accept() (net.Conn, error) {
	const pauseFactor, maxPause = 8, 250 * time.Millisecond
	conn, err := l.Listener.Accept()
	acceptedAt := time.Now()
	goruntime.Gosched()
	time.Sleep(min(pauseFactor*time.Since(acceptedAt), maxPause))
	return conn, err
}

func listenForClients(runtime *service.Runtime, options Options) (net.Listener, error) {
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
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("listen for light nodes: %w", err)
	}
	listener = netutil.LimitListener(pacedListener{listener}, cmp.Or(options.MaxClientCount, DefaultMaxClientCount))
	if tlsConfig != nil {
		listener = tls.NewListener(listener, tlsConfig)
	}
	return listener, nil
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
