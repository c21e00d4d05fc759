//go:build !js

package lightlink

import (
	"bytes"
	"encoding/hex"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gobwas/ws"

	"github.com/baltra/dasnet/internal/protocol/roster"
)

func requireMismatch(t *testing.T, err error, expectedText string) {
	t.Helper()
	if _, ok := errors.AsType[*MismatchError](err); !ok {
		t.Fatalf("error is %v, expected a MismatchError with %q", err, expectedText)
	}
	requireErrorText(t, err, expectedText)
}

func requireRetryTime(t *testing.T, err error, expected time.Duration) {
	t.Helper()
	if busy, ok := errors.AsType[*BusyError](err); !ok || busy.RetryAfter != expected {
		t.Errorf("error is %v, expected a BusyError with %v", err, expected)
	}
}

func withRetryTime(retryAfter time.Duration) HandlerOption {
	return WithAdmission(func(string) time.Duration { return retryAfter })
}

func TestDialNamesTheDifferenceBetweenNetworkFiles(t *testing.T) {
	// Admission precedes every public-key operation.
	relay := startTCPRelay(t, WithAdmission(func(string) time.Duration {
		t.Error("a light node with another network file reached admission")
		return 0
	}))
	for expected, modify := range map[string]func(*roster.Network){
		"another network ID":                      func(n *roster.Network) { n.ID[0] ^= 1 },
		"epoch 1, and the local file has epoch 2": func(n *roster.Network) { n.Epoch++ },
		"6 relays, and the local file has 5":      func(n *roster.Network) { n.Relays = n.Relays[:5] },
		"other storage keys":                      func(n *roster.Network) { n.Storage[0] = n.Storage[1] },
		"other relay keys":                        func(n *roster.Network) { n.Relays[0].LinkKey[0] ^= 1 },
	} {
		network := *relay.network
		network.Storage = slices.Clone(network.Storage)
		network.Relays = slices.Clone(network.Relays)
		modify(&network)
		_, err := Dial(t.Context(), &network, 0, nil)
		requireMismatch(t, err, expected)
		requireError(t, err, roster.ErrMismatch)
	}
}

func TestDialRefusesWrongKeyOrIndex(t *testing.T) {
	relay := startTCPRelay(t, func(h *handler) { h.linkKey = getVectorLinkKey(t) })
	_, err := relay.dialer.Dial(t.Context(), 0)
	requireMismatch(t, err, "another link key")
	_, err = relay.dialer.Dial(t.Context(), 6)
	requireErrorText(t, err, "relayIndex 6 out of range")
	if len(relay.accepted) != 0 {
		t.Error("serve was called after a failed handshake")
	}
}

func TestDialDecodesRefusals(t *testing.T) {
	readAnswer := func(answer ...byte) error {
		_, err := runVectorClient(t, cipherAESGCM, &scriptedSocket{unread: [][]byte{answer}})
		return err
	}
	requireMismatch(t, readAnswer(), "protocol version")
	requireRetryTime(t, readAnswer(statusBusy, 0, 0, 0, 0), MinRetryAfter)
	requireRetryTime(t, readAnswer(statusBusy, 255, 255, 255, 255), MaxRetryAfter)
	equalDigest := append([]byte{statusNetworkMismatch}, vectorDigest...)
	for _, answer := range [][]byte{equalDigest, equalDigest[:9], {statusBusy}, {statusInvalidHello, 0}, {4}} {
		requireErrorText(t, readAnswer(answer...), "invalid answer")
	}
}

func TestRelayRefusesMissingOrMalformedHello(t *testing.T) {
	runWithPipeRelay(t, 0, func(t *testing.T, relay *testRelay) {
		for query, expected := range map[string][]byte{
			"": nil, "?hello=xyz": nil, "?hello=0301": nil, "?hello=0401": {statusInvalidHello},
		} {
			target, err := url.Parse(relay.network.Relays[0].LightURL + query)
			requireError(t, err, nil)
			socket, err := relay.dialer.sockets.dialSocket(t.Context(), target)
			requireError(t, err, nil)
			var answer messageBuffer
			requireError(t, socket.readMessage(&answer, maxAnswerSize), nil)
			if !bytes.Equal(answer.data, expected) {
				t.Errorf("query %q: answer is %x, expected %x", query, answer.data, expected)
			}
			requireErrorText(t, socket.readMessage(&answer, 0), "EOF")
			socket.close()
		}
	})
}

func TestDialReportsRetryTimeUntilAdmitted(t *testing.T) {
	var retryAfter atomic.Int64
	relay := startTCPRelay(t, WithAdmission(func(string) time.Duration { return time.Duration(retryAfter.Load()) }))
	for requested, expected := range map[time.Duration]time.Duration{
		time.Nanosecond: time.Second, 2100 * time.Millisecond: 3 * time.Second, time.Hour: MaxRetryAfter,
	} {
		retryAfter.Store(int64(requested))
		_, err := relay.dialer.Dial(t.Context(), 0)
		requireRetryTime(t, err, expected)
	}
	retryAfter.Store(0)
	client, server := relay.connect(t)
	requireTransfer(t, client, server, 1)
}

// getUndecryptableURL returns a URL whose hello matches the network file and fails the first
// public-key operation.
func (r *testRelay) getUndecryptableURL() string {
	hello := append(r.dialer.preamble.encode(), make([]byte, noiseMessageSize)...)
	return r.network.Relays[0].LightURL + "/?hello=" + hex.EncodeToString(hello)
}

func TestRequestWithoutUpgradeGetsHTTPStatus(t *testing.T) {
	for retryAfter, expected := range map[time.Duration]string{
		0: "400 Bad Request ", 7 * time.Second: "503 Service Unavailable 7",
	} {
		target := strings.Replace(startTCPRelay(t, withRetryTime(retryAfter)).getUndecryptableURL(), "ws", "http", 1)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, target, nil)
		requireError(t, err, nil)
		response, err := http.DefaultClient.Do(request)
		requireError(t, err, nil)
		requireError(t, response.Body.Close(), nil)
		if actual := response.Status + " " + response.Header.Get("Retry-After"); actual != expected {
			t.Errorf("status and Retry-After are %q, expected %q", actual, expected)
		}
	}
}

func TestBrowserOfAnyOriginReceivesAnswerAsMessage(t *testing.T) {
	browser := ws.Dialer{Header: ws.HandshakeHeaderString("Origin: https://wallet.example\r\n")}
	for retryAfter, expected := range map[time.Duration][]byte{
		0: {statusInvalidHello}, 7 * time.Second: {statusBusy, 0, 0, 0, 7},
	} {
		relay := startTCPRelay(t, withRetryTime(retryAfter))
		conn, input, _, err := browser.Dial(t.Context(), relay.getUndecryptableURL())
		requireError(t, err, nil)
		var answer messageBuffer
		socket := &nativeSocket{input: input, side: ws.StateClientSide}
		err = socket.readMessage(&answer, maxAnswerSize)
		requireError(t, errors.Join(err, conn.Close()), nil)
		if !bytes.Equal(answer.data, expected) {
			t.Errorf("answer is %x, expected %x", answer.data, expected)
		}
	}
}
