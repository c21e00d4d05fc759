package client_test

import (
	"context"
	"log"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/baltra/dasnet/internal/devnet/plan"
	"github.com/baltra/dasnet/internal/node/producer"
	"github.com/baltra/dasnet/internal/node/relay"
	"github.com/baltra/dasnet/internal/node/storage"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service"
)

const (
	producerToken = "example-token"
	maxBlockSize  = 1 << 20
)

// TestMain sets these for the tests and examples.
var producerURL, networkFile string

// TestMain runs a network on loopback. Its first relay stays down.
func TestMain(m *testing.M) {
	directory := requireValue(os.MkdirTemp("", "dasnet-client-test"))
	defer os.RemoveAll(directory)
	ports := plan.NewPortReservation(0)
	defer ports.Close()
	network, keys := generateNetwork(ports)
	networkFile = filepath.Join(directory, "network.toml")
	requireNoError(os.WriteFile(networkFile, requireValue(network.Encode()), 0o600))

	var servers sync.WaitGroup
	defer servers.Wait()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	for _, key := range keys {
		if requireValue(network.IdentifyKey(key)) == (roster.NodeID{Role: roster.RoleRelay}) {
			continue
		}
		config := service.Config{Network: network, Key: key, DataDirectory: requireValue(os.MkdirTemp(directory, "node"))}
		runtime := requireValue(service.Open(config, key.Role))
		if key.Role == roster.RoleProducer {
			producerURL = "http://" + runtime.HTTPAddress
		}
		servers.Go(func() { requireNoError(runServer(ctx, runtime)) })
	}
	m.Run()
}

func runServer(ctx context.Context, runtime *service.Runtime) error {
	defer runtime.Close()
	switch runtime.Self.Role {
	case roster.RoleProducer:
		return producer.Run(ctx, runtime, producer.Options{Token: producerToken})
	case roster.RoleRelay:
		return relay.Run(ctx, runtime, relay.Options{})
	default:
		return storage.Run(ctx, runtime, storage.Options{})
	}
}

func generateNetwork(ports *plan.PortReservation) (*roster.Network, []*roster.PrivateKey) {
	var keys []*roster.PrivateKey
	var members []roster.Member
	reserveAddress := func() string { return plan.JoinAddress("127.0.0.1", requireValue(ports.NextPort("127.0.0.1"))) }
	for role, count := range map[roster.Role]int{roster.RoleProducer: 1, roster.RoleStorage: 6, roster.RoleRelay: 6} {
		for range count {
			key, lightURL := requireValue(roster.GenerateKey(role)), ""
			if role == roster.RoleRelay {
				lightURL = "ws://" + reserveAddress()
			}
			keys, members = append(keys, key), append(members, key.NewMember(reserveAddress(), lightURL))
		}
	}
	parameters := roster.Parameters{Name: "test", MaxBlockSize: maxBlockSize}.WithVersion3Limits()
	return requireValue(roster.NewNetwork(parameters, members)), keys
}

func requireNoError(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func requireValue[T any](value T, err error) T {
	requireNoError(err)
	return value
}
