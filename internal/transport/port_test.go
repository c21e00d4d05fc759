package transport_test

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/protocol/epoch/epochtest"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
	"github.com/baltra/dasnet/internal/transport/transporttest"
)

func TestPortPassesEachConnectionToItsEpoch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const kind = 1
		fixture, server := epochtest.New(t, 6, 6), roster.NodeID{Role: roster.RoleStorage}
		for index := range uint64(3) {
			fixture.Advance(t, epochtest.Edit{}, 10+index)
		}
		networks, listener := fixture.Chain.Networks(), transporttest.NewListener()
		port := transport.NewPort(networks[2], nil, nil)
		defer port.Close()
		port.Serve(listener)
		var nodes []*transport.Node
		for _, network := range networks[:3] {
			node, err := transport.NewNode(transport.Config{
				Network: network, Key: fixture.GetKey(network.Storage[0]), Port: port,
				Dial: func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("connection refused") },
			})
			if err != nil {
				t.Fatal(err)
			}
			defer node.Close()
			node.HandleRequest(kind, transport.RequestOptions{Public: true}, func(context.Context, roster.NodeID, []byte) ([]byte, error) {
				return []byte{byte(network.Epoch)}, nil
			})
			node.Start()
			nodes = append(nodes, node)
		}
		sendRequest := func(network *roster.Network) ([]byte, error) {
			reader := transport.NewReader(network, listener.Dial)
			defer reader.Close()
			return reader.Request(t.Context(), server, kind, nil, 1)
		}
		for _, network := range networks[:3] {
			if reply, err := sendRequest(network); err != nil || uint32(reply[0]) != network.Epoch {
				t.Errorf("epoch %d gets the reply %v and the error %v", network.Epoch, reply, err)
			}
		}
		for index, node := range nodes[:2] {
			node.Close()
			if _, err := sendRequest(networks[index]); !errors.Is(err, transport.ErrEpochEnded) || !errors.Is(err, roster.ErrMismatch) {
				t.Errorf("the released epoch %d gets the error %v", networks[index].Epoch, err)
			}
		}
		// The server may learn this epoch at any moment, so the dialer must not back off as from a mismatch.
		if _, err := sendRequest(networks[3]); err == nil || errors.Is(err, roster.ErrMismatch) {
			t.Errorf("an unknown epoch gets the error %v", err)
		}
	})
}

func TestPortRequestNeedsNoRosterAndIdlesWhileItWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const kind = 1
		listener, port := transporttest.NewListener(), transport.NewPort(epochtest.New(t, 6, 6).Chain.Root(), nil, nil)
		defer port.Close()
		port.HandleRequest(kind, 4, func(_ context.Context, _ roster.NodeID, payload []byte) ([]byte, error) {
			time.Sleep(time.Second)
			return payload, nil
		})
		port.Serve(listener)
		if reply, err := transport.RequestPort(t.Context(), listener.Dial, "", kind, []byte("echo"), 4); err != nil || string(reply) != "echo" {
			t.Errorf("reply is %q, error %v", reply, err)
		}
		if sentBytes := port.GetStatistics().SentBytes; sentBytes > 100 {
			t.Errorf("the port sent %d bytes for one reply", sentBytes)
		}
		if _, err := transport.RequestPort(t.Context(), listener.Dial, "", kind, []byte("too long"), 8); !errors.Is(err, transport.ErrNotConnected) {
			t.Errorf("a request above the limit gets the error %v", err)
		}
	})
}
