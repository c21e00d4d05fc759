//go:build linux

package main

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"
)

// probeStatus fetches and verifies the relay's status from a new socket, as a distinct node would.
func (c *client) probeStatus(ctx context.Context, kind probeKind) (err error) {
	nonce := make([]byte, nonceSize)
	_, _ = rand.Read(nonce)
	var status []byte
	if kind == probeHTTP {
		status, err = c.fetchOverHTTP(ctx)
	} else {
		status, err = c.fetchOverUDP(ctx, nonce)
	}
	if err != nil {
		return err
	}
	if len(status) != signedStatusSize || !ed25519.Verify(c.relayKey, status[:replySize], status[replySize:]) {
		return fmt.Errorf("status of %d bytes has no valid signature", len(status))
	}
	signedAt := time.UnixMilli(int64(binary.BigEndian.Uint64(status)))
	isFresh := time.Since(signedAt).Abs() < maxStatusAge
	if kind == probeDatagramWithNonce {
		isFresh = bytes.HasPrefix(status, nonce)
	}
	if !isFresh {
		return fmt.Errorf("status with prefix %x is stale", status[:nonceSize])
	}
	return nil
}

func (c *client) fetchOverHTTP(ctx context.Context) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+c.endpoints.TCPAddress+statusPath, nil)
	if err != nil {
		return nil, err
	}
	response, err := c.httpTransport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}

func (c *client) fetchOverUDP(ctx context.Context, nonce []byte) ([]byte, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "udp", c.endpoints.UDPAddress)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	if err := conn.SetDeadline(time.Now().Add(replyTimeout)); err != nil {
		return nil, err
	}
	datagram := make([]byte, signedStatusSize)
	copy(datagram, nonce)
	if _, err := conn.Write(datagram); err != nil {
		return nil, err
	}
	size, err := conn.Read(datagram)
	return datagram[:size], err
}
