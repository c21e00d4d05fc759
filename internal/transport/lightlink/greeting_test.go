//go:build !js

package lightlink

import (
	"testing"
)

func dialGreetingRelay(t *testing.T, serve func(Conn)) (*testRelay, Conn) {
	relay := startTCPRelay(t, func(h *Handler) {
		h.options.SendsGreeting = true
		h.endpoints[0].serve = serve
	})
	client, err := relay.dialer.Dial(t.Context(), 0)
	requireError(t, err, nil)
	t.Cleanup(func() { _ = client.Close() })
	return relay, client
}

func TestHandshakeAndGreetingShareOneWrite(t *testing.T) {
	relay, client := dialGreetingRelay(t, func(server Conn) {
		if server.Write([]byte("greeting")) == nil {
			_, _ = server.Read()
		}
	})
	greeting, err := client.Read()
	if writeCount := relay.writeCount.Load(); err != nil || string(greeting) != "greeting" || writeCount != 1 {
		t.Errorf("read %q with error %v after %d writes, expected the greeting after 1", greeting, err, writeCount)
	}
}

func TestHandshakeEndsIfTheRelayReadsBeforeItsGreeting(t *testing.T) {
	_, client := dialGreetingRelay(t, func(server Conn) {
		if request, err := server.Read(); err == nil {
			_ = server.Write(request)
		}
	})
	requireError(t, client.Write([]byte("echo")), nil)
	if answer, err := client.Read(); err != nil || string(answer) != "echo" {
		t.Errorf("read %q with error %v, expected the echo", answer, err)
	}
}
