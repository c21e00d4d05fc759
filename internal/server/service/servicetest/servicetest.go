// Package servicetest opens runtimes on the in-memory mesh.
package servicetest

import (
	"testing"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/transport/transporttest"
)

// NewRuntime returns the Runtime of key's node, joined to hub, with HTTP on a
// free loopback port. It is closed when the test ends. To restart a node, call
// Close, which releases dataDirectory, and then NewRuntime again.
func NewRuntime(t testing.TB, hub *transporttest.Hub, network *roster.Network, key *roster.PrivateKey, dataDirectory string) *service.Runtime {
	t.Helper()
	id, err := network.IdentifyKey(key)
	if err != nil {
		t.Fatal(err)
	}
	runtime, err := service.OpenWithMesh(service.Config{Network: network, Key: key, DataDirectory: dataDirectory}, key.Role, hub.Join(id))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(runtime.Close)
	return runtime
}
