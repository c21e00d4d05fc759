package light_test

import (
	"context"
	"net"
	"path/filepath"
	"strings"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/light"
)

func TestStartNamesRemedyForNetworkFileWithoutRelayKeys(t *testing.T) {
	network, err := light.LoadNetwork(filepath.Join(rostertest.CopyVersion3Files(t), "network.toml"))
	if err != nil {
		t.Fatal(err)
	}
	refuseDial := func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }
	_, err = light.Start(light.Config{Network: network, Dial: refuseDial})
	if err == nil || !strings.Contains(err.Error(), "dasnet network upgrade") {
		t.Errorf("Start returned %v, expected an error that names the upgrade command", err)
	}
}
