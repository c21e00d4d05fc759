package client_test

import (
	"bytes"
	"context"
	"errors"
	"net"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/baltra/dasnet/client"
	"github.com/baltra/dasnet/internal/node/clustertest"
	"github.com/baltra/dasnet/internal/protocol/epoch/epochtest"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/server/transition"
)

func TestReaderOfFirstFileFollowsRunningServers(t *testing.T) {
	const retention = 2 * time.Minute
	clustertest.RunTest(t, 6, 6, func(parameters *roster.Parameters) { parameters.Retention = retention }, func(t *testing.T, c *clustertest.Cluster) {
		root := c.Chain.Root()
		newReader := func(network *client.Network) *client.Reader {
			reader := client.NewReader(network, client.ReaderOptions{Dial: c.Dial})
			t.Cleanup(reader.Close)
			return reader
		}
		c.Start(root.ListMembers()...)
		c.WaitUntilReady(root)
		blocks, follower, followed := c.CertifyBlocks(1, 2), newReader(root), make(chan client.Header, 16)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go func() {
			for certified := range follower.Follow(ctx, 1) {
				followed <- certified.Header
			}
		}()
		next := c.Change(epochtest.Edit{Replace: root.ListNodes(roster.RoleProducer, roster.RoleStorage, roster.RoleRelay), LeadHeights: 2})
		c.WaitUntilReady(next)
		blocks = slices.Concat(blocks, c.CertifyBlocks(3, next.FirstHeight+1))
		for _, block := range blocks {
			if actual := <-followed; actual != block.Header {
				t.Fatalf("the follower yielded height %d of epoch %d, expected height %d", actual.Height, actual.Epoch, block.Header.Height)
			}
			read, err := newReader(root).GetByHeight(t.Context(), block.Header.Height)
			if c.RequireNoError(err); !bytes.Equal(read.Data, block.Data) {
				t.Errorf("height %d has other bytes", block.Header.Height)
			}
		}
		head, err := newReader(root).GetHead(t.Context())
		c.RequireNoError(err)
		proof, err := newReader(root).ProveRange(t.Context(), head, 1, 2)
		c.RequireNoError(err)
		if _, err := client.VerifyRangeProof(root, proof); !errors.Is(err, client.ErrUnknownEpoch) {
			t.Errorf("the first file verifies a proof of epoch %d with error %v", head.Header.Epoch, err)
		}
		file, err := follower.GetNetwork().Encode()
		c.RequireNoError(err)
		updated, err := client.ParseNetwork(file)
		c.RequireNoError(err)
		_, err = client.VerifyRangeProof(updated, proof)
		c.RequireNoError(err)

		// The old servers run no epoch any more, and later not at all.
		time.Sleep(service.GetMaxEpochRetention(root) + time.Minute)
		if status := c.GetProcess(root.Storage[0]).Supervisor.GetStatus(); status.Membership != transition.MembershipRetired {
			t.Fatalf("a former storage node is %s", status.Membership)
		}
		latest := c.CertifyBlocks(next.FirstHeight+2, next.FirstHeight+2)[0]
		for _, network := range []*client.Network{root, updated} {
			if _, err := newReader(network).FindByHeight(t.Context(), 1); !errors.Is(err, client.ErrPruned) {
				t.Errorf("an expired height gives %v", err)
			}
			_, err = newReader(network).GetByHash(t.Context(), latest.Header.Hash())
			c.RequireNoError(err)
			c.Stop(root.ListMembers()...)
		}
	})
}

func TestReaderOfFirstFileFindsMovedServers(t *testing.T) {
	clustertest.RunTest(t, 6, 6, nil, func(t *testing.T, c *clustertest.Cluster) {
		root := c.Chain.Root()
		c.Start(root.ListMembers()...)
		c.WaitUntilReady(root)
		block, isOldAddress := c.CertifyBlocks(1, 1)[0], map[string]bool{}
		c.WaitUntilReady(c.Change(epochtest.Edit{EditMember: func(member *roster.Member, _ bool) {
			if member.Role != roster.RoleProducer && member.Address != root.Relays[0].Address {
				isOldAddress[member.Address] = true
				member.Address += "0"
			}
		}}))
		c.Erase(root.Relays[0])
		c.Start(root.Relays[0]) // It then holds no shard.
		c.WaitUntil("the relay that stays has the link", func() bool { return c.GetProcess(root.Relays[0]).Supervisor.GetStatus().LatestEpoch == 2 })
		for name, read := range map[string]func(*client.Reader) error{
			"GetByHeight": func(reader *client.Reader) error { return getError(reader.GetByHeight(t.Context(), 1)) },
			"GetByHash":   func(reader *client.Reader) error { return getError(reader.GetByHash(t.Context(), block.Header.Hash())) },
			"ReadBlock":   func(reader *client.Reader) error { return getError(reader.ReadBlock(t.Context(), block.Header)) },
		} {
			reader := client.NewReader(root, client.ReaderOptions{Dial: func(ctx context.Context, protocol, address string) (net.Conn, error) {
				if isOldAddress[address] {
					return nil, syscall.ECONNREFUSED
				}
				return c.Dial(ctx, protocol, address)
			}})
			if err := read(reader); err != nil {
				t.Errorf("%s: %v", name, err)
			}
			reader.Close()
		}
	})
}

func getError[T any](_ T, err error) error { return err }
