package transition_test

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/clustertest"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/epoch/epochtest"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/transport/chainsync"
	"github.com/baltra/dasnet/light"
)

func replaceEveryMember(c *clustertest.Cluster) *roster.Network {
	return c.Change(epochtest.Edit{Replace: c.Chain.Latest().ListNodes(roster.RoleProducer, roster.RoleStorage, roster.RoleRelay), LeadHeights: leadHeights})
}

func TestNewMembersStartIfEveryEarlierOneStopsAtThePublication(t *testing.T) {
	runTest(t, time.Hour, func(t *testing.T, c *clustertest.Cluster, _ []clustertest.Block) {
		next := replaceEveryMember(c)
		c.Stop(c.Chain.Root().ListMembers()...)
		requireReadable(t, c, c.CertifyBlocks(next.FirstHeight, next.FirstHeight)...)
	})
}

func TestOneServerRestoresTheLinksOfAllOthers(t *testing.T) {
	runTest(t, time.Hour, func(t *testing.T, c *clustertest.Cluster, _ []clustertest.Block) {
		c.WaitUntilReady(replaceEveryMember(c))
		latest := replaceEveryMember(c)
		for _, network := range c.Chain.Networks()[:2] {
			c.Stop(network.ListMembers()...)
		}
		time.Sleep(3 * time.Minute)

		// No server of their network file runs.
		servers := slices.Concat(latest.Storage, latest.Relays)
		c.Erase(servers...)
		c.Start(servers...)
		requireReadable(t, c, c.CertifyBlocks(latest.FirstHeight, latest.FirstHeight)...)
	})
}

func TestLightNodesRestoreTheLinksAndTheBlocksThatEveryServerLost(t *testing.T) {
	runTest(t, time.Hour, func(t *testing.T, c *clustertest.Cluster, _ []clustertest.Block) {
		for index := range 2 {
			replaced := []roster.NodeID{{Role: roster.RoleStorage, Index: index}, {Role: roster.RoleRelay, Index: index}}
			c.WaitUntilReady(c.Change(epochtest.Edit{Replace: replaced, LeadHeights: leadHeights}))
		}
		latest := c.Chain.Latest()
		c.CertifyBlocks(latest.FirstHeight, latest.FirstHeight)
		var nodes []*light.Node
		for range 110 { // They retain over half of the cells.
			node, err := light.Start(light.Config{Network: c.Chain.ExportRoot(), Dial: c.Dial})
			c.RequireNoError(err)
			defer node.Close()
			nodes = append(nodes, node)
		}
		time.Sleep(10 * time.Second)
		lost := c.CertifyBlocks(latest.FirstHeight+1, latest.FirstHeight+1)[0]
		c.WaitUntil("every light node finds the block available", func() bool {
			return !slices.ContainsFunc(nodes, func(node *light.Node) bool { return node.GetStatus().AvailableThrough < lost.Header.Height })
		})

		for _, network := range c.Chain.Networks() {
			c.Erase(network.ListMembers()...)
		}
		c.Start(latest.ListMembers()...)
		start := time.Now()
		c.WaitUntil("the lost block is readable", func() bool { return c.ReadBlock(lost) == nil })
		t.Log("readable after", time.Since(start))
		c.CertifyBlocks(lost.Header.Height+1, lost.Header.Height+1)
	})
}

func TestLightNodeRestoresTheLinksOfServersThatTheirFileDoesNotList(t *testing.T) {
	runTest(t, time.Hour, func(t *testing.T, c *clustertest.Cluster, _ []clustertest.Block) {
		c.HasLightListenAddress = true
		c.WaitUntilReady(replaceEveryMember(c))
		latest := replaceEveryMember(c)
		c.CertifyBlocks(latest.FirstHeight, latest.FirstHeight)
		node, err := light.Start(light.Config{Network: c.Chain.ExportRoot(), Dial: c.Dial})
		c.RequireNoError(err)
		defer node.Close()
		c.WaitUntil("the light node is subscribed", func() bool { return node.GetStatus().Subscribed })

		for _, network := range c.Chain.Networks() {
			c.Erase(network.ListMembers()...)
		}
		c.Start(latest.ListMembers()...)
		c.WaitUntilReady(latest)
		requireReadable(t, c, c.CertifyBlocks(latest.FirstHeight+1, latest.FirstHeight+1)...)
	})
}

func TestForgedOfferChangesNothing(t *testing.T) {
	runTest(t, time.Hour, func(t *testing.T, c *clustertest.Cluster, _ []clustertest.Block) {
		other := epochtest.New(t, 6, 6)
		other.Advance(t, epochtest.Edit{}, 10)
		for _, member := range c.Chain.Root().ListMembers() {
			if (chainsync.State{Chain: other.Chain}).Offer(t.Context(), c.Dial, member.Address) || c.GetProcess(member).Host.Chain.GetProgress().LatestEpoch != 1 {
				t.Errorf("the %s at %s has taken a forged link", member.Role, member.Address)
			}
		}
	})
}

// Only one relay has the link. It has released the epoch, so it answers only on its port.
func TestLinkOnThePortOfOneServerRefutesADenialWithoutAdministrators(t *testing.T) {
	runTest(t, time.Hour, func(t *testing.T, c *clustertest.Cluster, _ []clustertest.Block) {
		root := c.Chain.Root()
		withoutAdministrators, err := roster.NewNetwork(root.GetParameters(), root.ListMembers())
		c.RequireNoError(err)
		confirmLatest := func() error {
			fetcher := retrieval.NewChainFetcher(retrieval.ChainConfig{Chain: epoch.NewTracker(withoutAdministrators), Dial: c.Dial})
			defer fetcher.Close()
			_, err := fetcher.ConfirmLatest(t.Context())
			return err
		}
		c.RequireNoError(confirmLatest())

		relay := root.Relays[0]
		linked, err := c.Chain.Extend(c.Certify(t, c.Propose(t, epochtest.Edit{Remove: []roster.NodeID{{Role: roster.RoleRelay}}, Add: []roster.Role{roster.RoleRelay}}), 100))
		c.RequireNoError(err)
		marker := c.GetProcess(relay).Host.GetReleaseMarkerPath(root)
		c.Stop(relay)
		c.RequireNoError(errors.Join(os.MkdirAll(filepath.Dir(marker), 0o700), os.WriteFile(marker, nil, 0o600)))
		c.Configure = func(config *service.Config) {
			config.Network = linked.ExportRoot()
			config.Dial = func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }
		}
		c.Start(relay)
		if err := confirmLatest(); !errors.Is(err, retrieval.ErrUnavailable) || !errors.Is(err, epoch.ErrUnapprovedLink) {
			t.Errorf("the error is %v, expected ErrUnavailable and ErrUnapprovedLink", err)
		}
	})
}

func TestRetiredServersWithEmptyDisksDenyNoLink(t *testing.T) {
	runTest(t, time.Hour, func(t *testing.T, c *clustertest.Cluster, _ []clustertest.Block) {
		root := c.Chain.Root()
		confirmLatest := func() error {
			fetcher := retrieval.NewChainFetcher(retrieval.ChainConfig{Chain: epoch.NewTracker(root), Dial: c.Dial})
			defer fetcher.Close()
			_, err := fetcher.ConfirmLatest(t.Context())
			return err
		}
		c.RequireNoError(confirmLatest())
		next := replaceEveryMember(c)
		c.CertifyBlocks(next.FirstHeight, next.FirstHeight)
		c.Erase(root.ListMembers()...)
		c.Start(root.ListMembers()...)
		c.WaitUntilReady(root)
		if err := confirmLatest(); !errors.Is(err, retrieval.ErrUnavailable) {
			t.Errorf("the error is %v, expected ErrUnavailable", err)
		}
	})
}
