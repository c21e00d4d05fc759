package main

import (
	"context"
	"crypto/ed25519"
	"io"
	"log/slog"
	"net"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/baltra/dasnet/internal/protocol/epoch/epochtest"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
	"github.com/baltra/dasnet/internal/transport/chainsync"
	"github.com/baltra/dasnet/internal/transport/transporttest"
)

// No transition can follow an epoch that never starts, so publishing one stops the network for good.
func TestPublishRefusesAnEpochThatCouldNotStart(t *testing.T) {
	for name, test := range map[string]struct {
		stopped, moved []string
		expectedError  string
	}{
		"two storage nodes and a relay are down": {stopped: []string{"storage-0", "storage-1", "relay-0"}},
		"a third of each role is down":           {stopped: []string{"storage-0", "storage-1", "relay-0", "relay-1"}, expectedError: "1 more of the storage nodes"},
		"the producer is down":                   {stopped: []string{"producer-0"}, expectedError: "producer-0"},
		"the producer and three servers move":    {moved: []string{"producer-0", "storage-0", "storage-1", "relay-0"}},
		"half of the storage nodes move":         {moved: []string{"storage-0", "storage-1", "storage-2"}, expectedError: "move fewer"},
		"most relays move":                       {moved: []string{"relay-0", "relay-1", "relay-2", "relay-3"}, expectedError: "move fewer"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := epochtest.New(t, 6, 6)
				root, isRefused := f.Chain.Root(), map[string]bool{}
				var identityKeys []ed25519.PublicKey
				next := f.NewChange(t, epochtest.Edit{EditMember: func(member *roster.Member, _ bool) {
					id, _ := root.FindNode(member.IdentityKey)
					isMoved := slices.Contains(test.moved, id.String())
					if isMoved {
						member.Address = strings.Replace(member.Address, ":", ":1", 1)
					}
					isRefused[member.Address] = isMoved || slices.Contains(test.stopped, id.String())
					identityKeys = append(identityKeys, member.IdentityKey)
				}}).Network
				listener, port := transporttest.NewListener(), transport.NewPort(root, slog.New(slog.DiscardHandler), func(string) {})
				defer port.Close()
				chainsync.ServeKeys(port, identityKeys)
				port.Serve(listener)
				err := checkNextMembers(t.Context(), func(ctx context.Context, protocol, address string) (net.Conn, error) {
					if isRefused[address] {
						return nil, syscall.ECONNREFUSED
					}
					return listener.Dial(ctx, protocol, address)
				}, f.Chain, next, io.Discard)
				if (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
					t.Errorf("error is %v, expected %q", err, test.expectedError)
				}
			})
		})
	}
}
