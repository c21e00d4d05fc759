package frontend

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/url"
	goruntime "runtime"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/baltra/dasnet/internal/base/traffic"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/transport/lightlink"
)

const (
	// DefaultClientsPerCore times the number of cores is the default of Options.MaxClientCount. A relay that a
	// failover fills to it has CPU time for that failover and a block every 2 s; see journal/relay-capacity.md.
	DefaultClientsPerCore = 2000
	// connectionsPerClient leaves a quarter more than the 12 connections that each light node holds.
	connectionsPerClient = 15
)

// Options holds the settings of a relay's port for light nodes.
type Options struct {
	// LightListenAddress is where light nodes connect. The default is the host and port of the roster's light URL.
	LightListenAddress string
	// TLSCertificateFile and TLSKeyFile, both PEM, make the relay serve wss://.
	TLSCertificateFile, TLSKeyFile string
	// MaxClientCount bounds the light nodes whose entry this relay is; 15 times as many may connect.
	// The default is DefaultClientsPerCore for each core.
	MaxClientCount int
}

func (o Options) getMaxClientCount() int {
	return cmp.Or(o.MaxClientCount, DefaultClientsPerCore*goruntime.GOMAXPROCS(0))
}

// PrepareListener checks options, and returns the function that listens on a result of GetListenAddress.
func PrepareListener(host *service.Host, options Options) (_ func(address string) (net.Listener, error), err error) {
	if options.MaxClientCount < 0 {
		return nil, fmt.Errorf("maximum client count %d is negative", options.MaxClientCount)
	}
	var tlsConfig *tls.Config
	if options.TLSCertificateFile != "" || options.TLSKeyFile != "" {
		tlsConfig, err = loadTLSConfig(host, options.TLSCertificateFile, options.TLSKeyFile)
		if err != nil {
			return nil, err
		}
	}
	maxConnectionCount := connectionsPerClient * options.getMaxClientCount()
	listen := host.Listen
	if listen == nil {
		listen = func(address string) (net.Listener, error) {
			return service.Listen(address, maxConnectionCount, host.CountDrop)
		}
	}
	return func(address string) (net.Listener, error) {
		listener, err := listen(address)
		if err != nil {
			return nil, fmt.Errorf("listen for light nodes: %w", err)
		}
		if tlsConfig != nil {
			listener = tls.NewListener(listener, tlsConfig)
		}
		return listener, nil
	}, nil
}

// loadTLSConfig returns a configuration whose certificate is read again on each reload.
func loadTLSConfig(host *service.Host, certificateFile, keyFile string) (*tls.Config, error) {
	expiry := promauto.With(host.Metrics).NewGauge(prometheus.GaugeOpts{
		Name: "dasnet_relay_tls_certificate_expiry_timestamp_seconds",
		Help: "Unix time at which the TLS certificate in use expires.",
	})
	lifetime := promauto.With(host.Metrics).NewGauge(prometheus.GaugeOpts{
		Name: "dasnet_relay_tls_certificate_lifetime_seconds",
		Help: "Length of the validity period of the TLS certificate in use.",
	})
	var current atomic.Pointer[tls.Certificate]
	loadCertificate := func() error {
		certificate, err := tls.LoadX509KeyPair(certificateFile, keyFile)
		if err != nil {
			return fmt.Errorf("load TLS certificate %q and key %q: %w", certificateFile, keyFile, err)
		}
		current.Store(&certificate)
		expiry.Set(float64(certificate.Leaf.NotAfter.Unix()))
		lifetime.Set(certificate.Leaf.NotAfter.Sub(certificate.Leaf.NotBefore).Seconds())
		return nil
	}
	if err := loadCertificate(); err != nil {
		return nil, err
	}
	host.Reloader.Register("TLS certificate", loadCertificate)
	return &tls.Config{
		MinVersion:     tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return current.Load(), nil },
	}, nil
}

// GetListenAddress returns the address at which a relay serves lightURL.
func GetListenAddress(lightURL string, options Options) (string, error) {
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

// NewPort returns the handler of a process's port for light nodes, on which the Frontend of each epoch calls ServePort.
// It completes options with the limits of a relay.
func NewPort(options lightlink.HandlerOptions) *lightlink.Handler {
	options.IdleTimeout, options.SendsGreeting = 3*lightproto.KeepaliveInterval, true
	options.WaitForTurn = newHandshakeQueue(goruntime.GOMAXPROCS(0)).waitForTurn
	return lightlink.NewEmptyHandler(options)
}

func addEpoch(port *lightlink.Handler, runtime *service.Runtime, serveClient func(lightlink.Conn)) (removeEpoch func()) {
	return port.AddEpoch(runtime.Network, runtime.Key, func(conn lightlink.Conn) { serveClient(countingConn{conn, &runtime.LightTraffic}) })
}

func serveClients(ctx context.Context, runtime *service.Runtime, listener net.Listener, serveClient func(lightlink.Conn)) error {
	port := NewPort(lightlink.HandlerOptions{CountDrop: runtime.CountDrop})
	addEpoch(port, runtime, serveClient)
	return service.RunHTTPServer(ctx, runtime.NewServer(port), listener)
}

// countingConn adds a light node's messages to counter.
type countingConn struct {
	lightlink.Conn
	counter *traffic.Counter
}

func (c countingConn) Read() ([]byte, error) {
	data, err := c.Conn.Read()
	lightproto.CountTransfer(&c.counter.Received, data)
	return data, err
}

func (c countingConn) Write(data []byte) error {
	lightproto.CountTransfer(&c.counter.Sent, data)
	return c.Conn.Write(data)
}
