//go:build !js

package lightlink

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
)

// newTestCertificate returns a server configuration for 127.0.0.1 and the pool that trusts it.
func newTestCertificate() (*tls.Config, *x509.CertPool) {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	roots := x509.NewCertPool()
	roots.AddCert(server.Certificate())
	return server.TLS, roots
}

func startTLSRelay(t testing.TB) *testRelay {
	config, roots := newTestCertificate()
	relay := startRelay(t, tls.NewListener(listenOnLoopback(t), config), nil)
	relay.network.Relays[0].LightURL = "wss://" + relay.Addr().String()
	relay.dialer.sockets.rootCertificates = roots
	return relay
}

func TestDialVerifiesTLSCertificate(t *testing.T) {
	relay := startTLSRelay(t)
	client, server := relay.connect(t)
	requireTransfer(t, server, client, 100_000)
	_, err := Dial(t.Context(), relay.network, 0, nil)
	requireErrorText(t, err, "failed to verify certificate")
}

// exchange is one step of a scripted server.
type exchange struct{ expectedRequest, response string }

// runScript serves one connection of listener: first script, then next.
func runScript(t *testing.T, listener net.Listener, script []exchange, next func(net.Conn)) {
	defer listener.Close()
	conn, err := listener.Accept()
	if err != nil {
		return
	}
	defer conn.Close()
	for _, step := range script {
		request := make([]byte, len(step.expectedRequest))
		if _, err := io.ReadFull(conn, request); err != nil || string(request) != step.expectedRequest {
			t.Errorf("request is %q with error %v, expected %q", request, err, step.expectedRequest)
			return
		}
		_, _ = io.WriteString(conn, step.response)
	}
	next(conn)
}

func (r *testRelay) forwardConnection(client net.Conn) {
	upstream, err := net.Dial("tcp", r.Addr().String())
	if err != nil {
		return
	}
	defer upstream.Close()
	go func() { _, _ = io.Copy(client, upstream) }()
	_, _ = io.Copy(upstream, client)
}

const connectRequest = "CONNECT 127.0.0.1:443 HTTP/1.1\r\nHost: 127.0.0.1:443\r\n" +
	"User-Agent: Go-http-client/1.1\r\nProxy-Authorization: Basic dXNlcjpwYXNz\r\n\r\n"

// startProxiedRelay returns a relay whose dialer connects only to a scripted proxy.
func startProxiedRelay(t *testing.T, scheme string, script []exchange) *testRelay {
	relay := startTLSRelay(t)
	relay.network.Relays[0].LightURL = "wss://127.0.0.1"
	listener := listenOnLoopback(t)
	if scheme == "https" {
		config, _ := newTestCertificate()
		listener = tls.NewListener(listener, config)
	}
	relay.dialer.sockets.findProxy = func(target *url.URL) (*url.URL, error) {
		if target.String() != "https://127.0.0.1" {
			t.Errorf("the proxy was selected for %s, expected https://127.0.0.1", target)
		}
		return &url.URL{Scheme: scheme, User: url.UserPassword("user", "pass"), Host: listener.Addr().String()}, nil
	}
	go runScript(t, listener, script, relay.forwardConnection)
	return relay
}

func TestDialPassesThroughEveryProxyType(t *testing.T) {
	httpScript := []exchange{{connectRequest, "HTTP/1.1 200 OK\r\n\r\n"}}
	socksScript := []exchange{ // RFC 1928 and RFC 1929
		{"\x05\x02\x00\x02", "\x05\x02"},
		{"\x01\x04user\x04pass", "\x01\x00"},
		{"\x05\x01\x00\x01\x7f\x00\x00\x01\x01\xbb", "\x05\x00\x00\x01\x00\x00\x00\x00\x00\x00"},
	}
	for scheme, script := range map[string][]exchange{
		"http": httpScript, "https": httpScript, "socks5": socksScript, "socks5h": socksScript,
	} {
		t.Run(scheme, func(t *testing.T) {
			client, server := startProxiedRelay(t, scheme, script).connect(t)
			requireTransfer(t, client, server, 20)
			requireTransfer(t, server, client, 19_000)
		})
	}
}

// RFC 9110, section 9.3.6: any 2xx response opens the tunnel.
func TestDialAcceptsAnySuccessStatusOfProxy(t *testing.T) {
	client, server := startProxiedRelay(t, "http", []exchange{{connectRequest, "HTTP/1.1 204 No Content\r\n\r\n"}}).connect(t)
	requireTransfer(t, client, server, 20)
}

func TestDialReportsProxyRefusal(t *testing.T) {
	relay := startProxiedRelay(t, "http", []exchange{{connectRequest, "HTTP/1.1 407 Denied\r\n\r\n"}})
	_, err := relay.dialer.Dial(t.Context(), 0)
	requireErrorText(t, err, "CONNECT returned HTTP status 407")
}

func TestDialRefusesUnexpectedHTTPResponses(t *testing.T) {
	relay := startTCPRelay(t)
	for expected, response := range map[string]string{
		"status: 302":       "HTTP/1.1 302 Found\r\nLocation: http://" + relay.Addr().String() + "\r\n\r\n",
		"status: 503":       "HTTP/1.1 503 Unavailable\r\nRetry-After: -1\r\nContent-Length: 9\r\n\r\n",
		"exceeds the limit": "HTTP/1.1 101 Switching Protocols\r\nServer: " + strings.Repeat("x", maxResponseSize),
	} {
		listener := listenOnLoopback(t)
		relay.network.Relays[0].LightURL = "ws://" + listener.Addr().String()
		discardInput := func(conn net.Conn) { _, _ = io.Copy(io.Discard, conn) }
		go runScript(t, listener, []exchange{{"GET /?hello=06", response}}, discardInput)
		_, err := relay.dialer.Dial(t.Context(), 0)
		requireErrorText(t, err, expected)
	}
}
