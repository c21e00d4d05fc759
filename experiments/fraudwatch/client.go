//go:build linux

package main

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/gobwas/ws"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport/lightlink"
)

// replyTimeout turns a lost message into an error.
const replyTimeout = 30 * time.Second

// client performs the operations of light nodes.
type client struct {
	endpoints     endpoints
	relayKey      ed25519.PublicKey
	dialer        *lightlink.Dialer
	httpTransport *http.Transport
}

func newClient(relay endpoints) (*client, error) {
	network, err := roster.ParseNetwork(relay.NetworkFile)
	if err != nil {
		return nil, err
	}
	tcp := &net.Dialer{KeepAlive: -1}
	dial := tcp.DialContext
	if relay.Certificate != nil {
		certificate, err := x509.ParseCertificate(relay.Certificate)
		if err != nil {
			return nil, err
		}
		roots := x509.NewCertPool()
		roots.AddCert(certificate)
		dial = (&tls.Dialer{NetDialer: tcp, Config: &tls.Config{RootCAs: roots}}).DialContext
	}
	dialer, err := lightlink.NewDialer(network, dial)
	if err != nil {
		return nil, err
	}
	return &client{
		endpoints:     relay,
		relayKey:      network.Relays[0].IdentityKey,
		dialer:        dialer,
		httpTransport: &http.Transport{DialContext: dial, ResponseHeaderTimeout: replyTimeout},
	}, nil
}

// openLink dials and sends the first request.
func (c *client) openLink(ctx context.Context) (lightlink.Conn, error) {
	conn, err := c.dialer.Dial(ctx, 0)
	if err != nil {
		return nil, err
	}
	return conn, exchangeRequest(conn)
}

func (c *client) expectRefusal(ctx context.Context) error {
	conn, err := c.dialer.Dial(ctx, 0)
	if err == nil {
		return errors.Join(errors.New("the relay admitted a link, expected a refusal"), conn.Close())
	}
	if errors.Is(err, ws.StatusError(http.StatusServiceUnavailable)) {
		return nil
	}
	return err
}

func exchangeRequest(conn lightlink.Conn) error {
	if err := conn.Write(make([]byte, requestSize)); err != nil {
		return err
	}
	return expectMessage(conn, replySize)
}

func expectMessage(conn lightlink.Conn, expectedSize int) error {
	timer := time.AfterFunc(replyTimeout, func() { _ = conn.Close() })
	defer timer.Stop()
	message, err := conn.Read()
	if err == nil && len(message) != expectedSize {
		return fmt.Errorf("message has %d bytes, expected %d", len(message), expectedSize)
	}
	return err
}
