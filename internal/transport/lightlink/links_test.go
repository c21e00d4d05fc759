//go:build !js

package lightlink

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
)

func TestHelloSelectsTheEpoch(t *testing.T) {
	var handler *Handler
	relay := startTCPRelay(t, func(h *Handler) { handler = h })
	next, keys := rostertest.NewNetwork(t, 6, 6)
	next.ID, next.Epoch, next.Relays[0].LightURL = relay.network.ID, 2, relay.network.Relays[0].LightURL
	nextDialer := relay.dialer.WithNetwork(next)
	_, err := nextDialer.Dial(t.Context(), 0)
	requireErrorText(t, err, "the relay has epoch 1")

	removeEpoch := handler.AddEpoch(next, keys[roster.NodeID{Role: roster.RoleRelay}], func(conn Conn) { _ = conn.Write([]byte("next")) })
	conn, err := nextDialer.Dial(t.Context(), 0)
	requireError(t, err, nil)
	defer conn.Close()
	if message, err := conn.Read(); string(message) != "next" {
		t.Errorf("read %q, %v, expected the message of epoch 2", message, err)
	}
	relay.connect(t)

	removeEpoch()
	_, err = nextDialer.Dial(t.Context(), 0)
	requireError(t, err, roster.ErrMismatch)
}

func TestRelayWithoutAnEpochServesLinks(t *testing.T) {
	var links [][]byte
	for index := range MaxLinkCount + 2 {
		links = append(links, bytes.Repeat([]byte{byte(index)}, 1+index*10_000))
	}
	relay := startTCPRelay(t, func(h *Handler) {
		h.endpoints = nil
		h.options.ListLinks = func(afterEpoch uint32) [][]byte { return links[min(int(afterEpoch), len(links)):] }
	})
	_, err := relay.dialer.Dial(t.Context(), 0)
	if _, isMismatch := errors.AsType[*MismatchError](err); !isMismatch {
		t.Errorf("error is %v, expected a MismatchError", err)
	}
	for afterEpoch, expected := range map[uint32][][]byte{0: links[:MaxLinkCount], 15: links[15:], 99: nil} {
		var received [][]byte
		requireError(t, relay.dialer.FetchLinks(t.Context(), 0, afterEpoch, func(encoded []byte) error {
			received = append(received, encoded)
			return nil
		}), nil)
		if !slices.EqualFunc(received, expected, bytes.Equal) {
			t.Errorf("received %d links after epoch %d, expected %d", len(received), afterEpoch, len(expected))
		}
	}
	errInvalid := errors.New("invalid link")
	requireError(t, relay.dialer.FetchLinks(t.Context(), 0, 0, func([]byte) error { return errInvalid }), errInvalid)
}
