//go:build !js

package lightlink

import (
	"bytes"
	"encoding/hex"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"github.com/baltra/dasnet/internal/protocol/roster"
)

func requireMismatch(t *testing.T, err error, expectedText string) {
	t.Helper()
	if _, ok := errors.AsType[*MismatchError](err); !ok {
		t.Fatalf("error is %v, expected a MismatchError with %q", err, expectedText)
	}
	requireErrorText(t, err, expectedText)
}

func TestDialNamesTheDifferenceBetweenNetworkFiles(t *testing.T) {
	relay := startTCPRelay(t)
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
	relay := startTCPRelay(t, func(h *Handler) { h.endpoints[0].linkKey = getVectorLinkKey(t) })
	_, err := relay.dialer.Dial(t.Context(), 0)
	requireMismatch(t, err, "another link key")
	_, err = relay.dialer.Dial(t.Context(), 6)
	requireErrorText(t, err, "relayIndex 6 out of range")
	if len(relay.accepted) != 0 {
		t.Error("serve was called after a failed handshake")
	}
}

func TestBusyRelayTellsStandbysWhenToReturn(t *testing.T) {
	relay := startTCPRelay(t, func(h *Handler) {
		h.options.WaitForTurn = func(_ string, isStandby bool) time.Duration {
			if isStandby {
				return 7 * time.Second
			}
			return 0
		}
	})
	_, err := relay.dialer.DialStandby(t.Context(), 0)
	if busy, isBusy := errors.AsType[*BusyError](err); !isBusy || busy.RetryDelay != 7*time.Second {
		t.Errorf("error is %v, expected a BusyError of 7s", err)
	}
	conn, err := relay.dialer.Dial(t.Context(), 0)
	requireError(t, err, nil)
	requireError(t, conn.Close(), nil)
}

func TestDialDecodesRefusals(t *testing.T) {
	readAnswer := func(answer ...byte) error {
		_, err := runVectorClient(t, cipherAESGCM, &scriptedSocket{unread: [][]byte{answer}})
		return err
	}
	requireMismatch(t, readAnswer(statusVersionMismatch, protocolVersion-1), "an older light link version")
	requireMismatch(t, readAnswer(statusVersionMismatch, protocolVersion+1), "a newer light link version")
	equalDigest := append([]byte{statusNetworkMismatch}, vectorDigest...)
	for _, answer := range [][]byte{
		equalDigest, equalDigest[:9], {statusVersionMismatch}, {statusVersionMismatch, protocolVersion}, {statusInvalidHello, 0}, {statusBusy}, {6},
	} {
		requireErrorText(t, readAnswer(answer...), "invalid answer")
	}
}

func TestRelayRefusesMissingOrMalformedHello(t *testing.T) {
	runWithPipeRelay(t, 0, func(t *testing.T, relay *testRelay) {
		for query, expected := range map[string][]byte{
			"": {statusInvalidHello}, "?hello=xyz": {statusInvalidHello}, "?hello=0601": {statusInvalidHello},
			"?hello=0501": {statusVersionMismatch, 6}, "?hello=07": {statusVersionMismatch, 6},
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
		relay.requireDrops(t, slices.Repeat([]string{"client_mismatch"}, 5)...)
	})
}

func TestUpdateIsRequiredOnlyOnceMostRelaysAreNewer(t *testing.T) {
	relay := startTCPRelay(t)
	newer := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		sendMessages(writer, request, []byte{statusVersionMismatch, protocolVersion + 1})
	}))
	defer newer.Close()
	for index := range relay.network.Relays[1:] {
		relay.network.Relays[1+index].LightURL = "ws://" + newer.Listener.Addr().String()
	}
	requireRefusals := func(isUpdateExpected bool, relayIndices ...int) {
		t.Helper()
		for _, relayIndex := range relayIndices {
			_, err := relay.dialer.Dial(t.Context(), relayIndex)
			requireMismatch(t, err, "a newer light link version")
			if errors.Is(err, ErrUpdateRequired) != isUpdateExpected {
				t.Errorf("relay %d: error is %v, and isUpdateExpected is %t", relayIndex, err, isUpdateExpected)
			}
		}
	}
	requireRefusals(false, 1, 1, 1, 1, 2, 3)
	requireRefusals(true, 4, 1)
	relay.connect(t)
	requireRefusals(false, 5)
}

// getUndecryptableURL returns a URL whose hello matches the network file and fails the first
// public-key operation.
func (r *testRelay) getUndecryptableURL() string {
	hello := append(r.dialer.preamble.encode(), make([]byte, noiseMessageSize)...)
	return r.network.Relays[0].LightURL + "/?hello=" + hex.EncodeToString(hello)
}

func TestRequestWithoutUpgradeGetsHTTPStatus(t *testing.T) {
	target := strings.Replace(startTCPRelay(t).getUndecryptableURL(), "ws", "http", 1)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, target, nil)
	requireError(t, err, nil)
	response, err := http.DefaultClient.Do(request)
	requireError(t, err, nil)
	requireError(t, response.Body.Close(), nil)
	if response.StatusCode != http.StatusBadRequest {
		t.Errorf("status is %s, expected 400", response.Status)
	}
}

func TestBrowserOfAnyOriginReceivesAnswerAsMessage(t *testing.T) {
	browser := ws.Dialer{Header: ws.HandshakeHeaderString("Origin: https://wallet.example\r\n")}
	conn, input, _, err := browser.Dial(t.Context(), startTCPRelay(t).getUndecryptableURL())
	requireError(t, err, nil)
	answers, err := wsutil.ReadServerMessage(input, nil)
	requireError(t, errors.Join(err, conn.Close()), nil)
	if !bytes.Equal(answers[0].Payload, []byte{statusInvalidHello}) {
		t.Errorf("answer is %x, expected status %d", answers[0].Payload, statusInvalidHello)
	}
}
