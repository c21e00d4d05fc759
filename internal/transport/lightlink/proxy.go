//go:build !js

package lightlink

import (
	"bufio"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"

	"golang.org/x/net/proxy"
)

// openTunnel asks the HTTP or SOCKS5 proxy at the other end of conn to forward conn to address.
func openTunnel(conn net.Conn, proxyURL *url.URL, address string) error {
	if proxyURL.Scheme == "http" || proxyURL.Scheme == "https" {
		return openHTTPTunnel(conn, proxyURL.User, address)
	}
	socks, err := proxy.FromURL(proxyURL, connectedDialer{conn})
	if err != nil {
		return err
	}
	_, err = socks.Dial("tcp", address)
	return err
}

// connectedDialer is a proxy.Dialer that returns an open connection.
type connectedDialer struct{ conn net.Conn }

func (d connectedDialer) Dial(_, _ string) (net.Conn, error) { return d.conn, nil }

func openHTTPTunnel(conn net.Conn, user *url.Userinfo, address string) error {
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Host: address}, Header: http.Header{}}
	if user != nil {
		password, _ := user.Password()
		credentials := base64.StdEncoding.EncodeToString([]byte(user.Username() + ":" + password))
		request.Header.Set("Proxy-Authorization", "Basic "+credentials)
	}
	if err := request.Write(conn); err != nil {
		return err
	}
	// The reader buffers nothing from the relay, which sends only after it has received.
	reader := bufio.NewReader(io.LimitReader(conn, maxResponseSize))
	response, err := http.ReadResponse(reader, request) //nolint:bodyclose // The body is the tunnel.
	if err != nil {
		return err
	}
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("CONNECT returned HTTP status %d, expected 2xx", response.StatusCode)
	}
	return nil
}
