//go:build !js

package lightlink

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/url"
	"strings"

	"github.com/gobwas/ws"
)

// maxResponseSize bounds the HTTP response of a relay or a proxy, in bytes.
const maxResponseSize = 16 << 10

var errResponseSize = fmt.Errorf("HTTP response exceeds the limit of %d bytes", maxResponseSize)

var defaultPorts = map[string]string{
	"ws": "80", "wss": "443", "http": "80", "https": "443", "socks5": "1080", "socks5h": "1080",
}

// socketDialer opens WebSockets.
type socketDialer struct {
	dial      DialFunc
	findProxy proxySelector
	// rootCertificates is nil to trust the system's certificate authorities.
	rootCertificates *x509.CertPool
	traffic          *traffic
}

// countedConn adds the bytes of a connection to traffic.
type countedConn struct {
	net.Conn
	traffic *traffic
}

func (c *countedConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.traffic.received.Add(uint64(count))
	return count, err
}

func (c *countedConn) Write(data []byte) (int, error) {
	count, err := c.Conn.Write(data)
	c.traffic.sent.Add(uint64(count))
	return count, err
}

func newSocketDialer(dial DialFunc) (socketDialer, error) {
	if dial != nil {
		return socketDialer{dial: dial, findProxy: selectNoProxy, traffic: new(traffic)}, nil
	}
	findProxy, err := readProxyEnvironment()
	return socketDialer{dial: new(net.Dialer).DialContext, findProxy: findProxy, traffic: new(traffic)}, err
}

func getHostPort(target *url.URL) string {
	return net.JoinHostPort(target.Hostname(), cmp.Or(target.Port(), defaultPorts[target.Scheme]))
}

func (d socketDialer) dialSocket(ctx context.Context, target *url.URL) (socket, error) {
	httpURL := &url.URL{Scheme: strings.Replace(target.Scheme, "ws", "http", 1), Host: target.Host}
	proxyURL, err := d.findProxy(httpURL)
	if err != nil {
		return nil, err
	}
	conn, err := d.dial(ctx, "tcp", getHostPort(cmp.Or(proxyURL, target)))
	if err != nil {
		return nil, err
	}
	// The light node detects dead relays itself. TCP keepalives would wake a phone's radio for each connection.
	if tcp, ok := conn.(interface{ SetKeepAlive(bool) error }); ok {
		_ = tcp.SetKeepAlive(false)
	}
	stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
	socket, err := d.openLayers(&countedConn{conn, d.traffic}, proxyURL, target)
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		_ = conn.Close()
		return nil, removeAddresses(err)
	}
	return socket, nil
}

// openLayers runs the handshakes of the proxy (unless proxyURL is nil), TLS and WebSocket on conn.
func (d socketDialer) openLayers(conn net.Conn, proxyURL, target *url.URL) (*nativeSocket, error) {
	if proxyURL != nil {
		conn = d.wrapTLS(conn, proxyURL)
		if err := openTunnel(conn, proxyURL, getHostPort(target)); err != nil {
			return nil, fmt.Errorf("proxy %s: %w", proxyURL.Host, removeAddresses(err))
		}
	}
	return requestUpgrade(d.wrapTLS(conn, target), target)
}

// wrapTLS adds a TLS layer if the scheme of peer requires one.
func (d socketDialer) wrapTLS(conn net.Conn, peer *url.URL) net.Conn {
	if peer.Scheme != "wss" && peer.Scheme != "https" {
		return conn
	}
	return tls.Client(conn, &tls.Config{ServerName: peer.Hostname(), RootCAs: d.rootCertificates})
}

func requestUpgrade(conn net.Conn, target *url.URL) (*nativeSocket, error) {
	dialer := ws.Dialer{
		ReadBufferSize: readBufferSize,
		// Some reverse proxies refuse a request without this field.
		Header: ws.HandshakeHeaderString("User-Agent: dasnet\r\n"),
	}
	socket := &nativeSocket{stream: stream{conn: conn, isUpgrading: true}, side: ws.StateClientSide}
	var err error
	if socket.input, _, err = dialer.Upgrade(&socket.stream, target); err != nil {
		return nil, err
	}
	socket.stream.isUpgrading = false
	// The library returns its reader only if that holds the start of the first frame.
	if socket.input == nil {
		socket.input = bufio.NewReaderSize(&socket.stream, readBufferSize)
	}
	return socket, nil
}
