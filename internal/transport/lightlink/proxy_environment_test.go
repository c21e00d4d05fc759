//go:build !js

package lightlink

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
)

// findDialedAddress returns the address that a dialer would connect to for lightURL, if settings
// are the only proxy variables. It opens no connection.
func findDialedAddress(t *testing.T, lightURL string, settings ...string) (dialedAddress string, _ error) {
	for _, name := range []string{"HTTP_PROXY", "HTTPS_PROXY", "ALL_PROXY", "NO_PROXY"} {
		t.Setenv(name, "")
		t.Setenv(strings.ToLower(name), "")
	}
	for _, setting := range settings {
		name, value, _ := strings.Cut(setting, "=")
		t.Setenv(name, value)
	}
	network, _ := rostertest.NewNetwork(t, 6, 6)
	network.Relays[0].LightURL = lightURL
	dialer, err := NewDialer(network, nil)
	if err != nil {
		return "", err
	}
	dialer.sockets.dial = func(_ context.Context, _, address string) (net.Conn, error) {
		dialedAddress = address
		return nil, errors.ErrUnsupported
	}
	_, err = dialer.Dial(t.Context(), 0)
	requireError(t, err, errors.ErrUnsupported)
	return dialedAddress, nil
}

func TestAnyProxyVariablePreventsDirectConnections(t *testing.T) {
	for settings, expected := range map[string]struct{ ws, wss string }{
		"":                           {"relay.test:80", "relay.test:443"},
		"ALL_PROXY=socks5h://a.test": {"a.test:1080", "a.test:1080"},
		"all_proxy=a.test:8":         {"a.test:8", "a.test:8"},
		"http_proxy=http://user:50%25off@a.test/":   {"a.test:80", "a.test:80"},
		"HTTPS_PROXY=https://[2001:db8::1]":         {"[2001:db8::1]:443", "[2001:db8::1]:443"},
		"HTTP_PROXY=a.test:1 HTTPS_PROXY=a.test:2":  {"a.test:1", "a.test:2"},
		"HTTP_PROXY=a.test:1 ALL_PROXY=a.test:3":    {"a.test:1", "a.test:3"},
		"ALL_PROXY=a.test:3 NO_PROXY=relay.test:80": {"relay.test:80", "a.test:3"},
	} {
		for scheme, expectedAddress := range map[string]string{"ws": expected.ws, "wss": expected.wss} {
			address, err := findDialedAddress(t, scheme+"://relay.test", strings.Fields(settings)...)
			if err != nil || address != expectedAddress {
				t.Errorf("%q with %s: dialed %q with error %v, expected %q", settings, scheme, address, err, expectedAddress)
			}
		}
	}
}

func TestInvalidProxyVariableIsNamedWithoutItsPassword(t *testing.T) {
	for _, setting := range []string{
		"HTTP_PROXY=socks5h://user:secret50%off@a.test:1080",
		"HTTP_PROXY=socks5h://user:secret@a.test:1080\r",
		"HTTPS_PROXY=socks4://user:secret@a.test",
		"HTTPS_PROXY=socks5h:/user:secret@a.test",
		"ALL_PROXY=http://user:12#secret@a.test",
		"ALL_PROXY=http://:8080",
		"ALL_PROXY=a.test:65536",
		"ALL_PROXY= ",
	} {
		name, _, _ := strings.Cut(setting, "=")
		address, err := findDialedAddress(t, "ws://relay.test", setting)
		if err == nil || !strings.Contains(err.Error(), name) || strings.Contains(err.Error(), "secret") {
			t.Errorf("%q: dialed %q with error %v, expected an error that names only the variable", setting, address, err)
		}
	}
}
