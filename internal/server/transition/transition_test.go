package transition_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/clustertest"
	"github.com/baltra/dasnet/internal/protocol/epoch/epochtest"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/transition"
	"github.com/baltra/dasnet/internal/transport/chainsync"
)

const leadHeights = 4

// runTest runs test on a ready network of 6 storage nodes and 6 relays that has certified the blocks at heights 1 and 2.
func runTest(t *testing.T, retention time.Duration, test func(*testing.T, *clustertest.Cluster, []clustertest.Block)) {
	t.Helper()
	clustertest.RunTest(t, 6, 6, func(parameters *roster.Parameters) { parameters.Retention = retention }, func(t *testing.T, c *clustertest.Cluster) {
		c.Start(c.Chain.Root().ListMembers()...)
		c.WaitUntilReady(c.Chain.Root())
		test(t, c, c.CertifyBlocks(1, 2))
	})
}

func requireReadable(t *testing.T, c *clustertest.Cluster, blocks ...clustertest.Block) {
	t.Helper()
	for _, block := range blocks {
		if err := c.ReadBlock(block); err != nil {
			t.Fatalf("read height %d of epoch %d: %v", block.Header.Height, block.Network.Epoch, err)
		}
	}
}

func requireRefused(t *testing.T, c *clustertest.Cluster, network *roster.Network, height uint64) {
	t.Helper()
	if c.TryToCertify(c.NewBlock(network, height), 10*time.Second) {
		t.Fatalf("epoch %d has certified height %d", network.Epoch, height)
	}
}

func waitForMembership(c *clustertest.Cluster, expected transition.Membership, members ...roster.Member) {
	for _, member := range members {
		c.WaitUntil("the "+member.Role.String()+" at "+member.Address+" is "+string(expected), func() bool {
			return c.GetProcess(member).Supervisor.GetStatus().Membership == expected
		})
	}
}

func TestEveryMemberIsReplacedAndRetiresAfterTheRetention(t *testing.T) {
	const retention = 90 * time.Second
	runTest(t, retention, func(t *testing.T, c *clustertest.Cluster, blocks []clustertest.Block) {
		root := c.Chain.Root()
		next := c.Change(epochtest.Edit{
			Replace: root.ListNodes(roster.RoleProducer, roster.RoleStorage, roster.RoleRelay),
			Add:     []roster.Role{roster.RoleStorage, roster.RoleRelay}, LeadHeights: leadHeights,
		})
		if next.FirstHeight != 2+leadHeights+1 {
			t.Fatalf("first height is %d, expected %d", next.FirstHeight, 2+leadHeights+1)
		}
		c.WaitUntilReady(next)
		blocks = append(blocks, c.CertifyBlocks(3, next.FirstHeight-1)...)
		lastBlockTime := time.Now()
		requireRefused(t, c, root, next.FirstHeight)
		requireReadable(t, c, append(blocks, c.CertifyBlocks(next.FirstHeight, next.FirstHeight+1)...)...)
		waitForMembership(c, transition.MembershipMember, next.ListMembers()...)

		time.Sleep(time.Until(lastBlockTime.Add(retention - 5*time.Second)))
		waitForMembership(c, transition.MembershipRetiring, root.ListMembers()...)
		requireReadable(t, c, blocks[len(blocks)-1])
		waitForMembership(c, transition.MembershipRetired, root.ListMembers()...)

		leaver := root.Storage[0]
		c.Stop(leaver)
		c.Start(leaver)
		if response := c.Get(leaver, "/readyz"); response.Code != http.StatusServiceUnavailable || !strings.Contains(response.Body.String(), "safe to switch") {
			t.Errorf("/readyz of a retired node answers %d %q", response.Code, response.Body)
		}
		if metrics := c.Get(leaver, "/metrics").Body.String(); !strings.Contains(metrics, `dasnet_membership{state="retired"} 1`) {
			t.Errorf("the metrics of a retired node are %s", metrics)
		}
		if _, err := os.Stat(filepath.Join(c.GetDirectory(leaver), "ledger")); !os.IsNotExist(err) {
			t.Errorf("the ledger of a released epoch has the status %v", err)
		}
	})
}

func TestRemainingMembersReleaseTheEndedEpochs(t *testing.T) {
	runTest(t, 30*time.Second, func(t *testing.T, c *clustertest.Cluster, _ []clustertest.Block) {
		for range 2 {
			next := c.Change(epochtest.Edit{Add: []roster.Role{roster.RoleStorage}, LeadHeights: leadHeights})
			c.CertifyBlocks(next.FirstHeight, next.FirstHeight)
		}
		latest := c.Chain.Latest()
		for _, member := range latest.ListMembers() {
			c.WaitUntil("only the latest epoch runs", func() bool {
				return slices.Equal(c.GetProcess(member).Supervisor.GetStatus().RunningEpochs, []uint32{latest.Epoch})
			})
			if _, err := os.Stat(filepath.Join(c.GetDirectory(member), "epochs", "2")); !os.IsNotExist(err) {
				t.Errorf("the directory of a released epoch has the status %v", err)
			}
		}

		// An empty disk starts the root epoch, which no peer runs any more.
		emptied := latest.Storage[0]
		c.Erase(emptied)
		c.Start(emptied)
		c.WaitUntil("the emptied node runs only the latest epoch", func() bool {
			return slices.Equal(c.GetProcess(emptied).Supervisor.GetStatus().RunningEpochs, []uint32{latest.Epoch}) && c.Get(emptied, "/readyz").Code == http.StatusOK
		})
		requireReadable(t, c, c.CertifyBlocks(latest.FirstHeight+1, latest.FirstHeight+1)...)
	})
}

func TestRemovedProducerCertifiesNothingOnceItsSuccessorHasStarted(t *testing.T) {
	runTest(t, time.Hour, func(t *testing.T, c *clustertest.Cluster, blocks []clustertest.Block) {
		root := c.Chain.Root()
		c.Stop(root.Producers...)
		next := c.Change(epochtest.Edit{Replace: root.ListNodes(roster.RoleProducer), LeadHeights: leadHeights})
		blocks = append(blocks, c.CertifyBlocks(next.FirstHeight, next.FirstHeight)...)
		time.Sleep(15 * time.Second)

		c.Stop(root.Storage...)
		c.Start(root.ListMembers()...)
		c.WaitUntilReady(root)
		requireRefused(t, c, root, 3)
		requireReadable(t, c, blocks...)
	})
}

func TestSteadyStateHasNoMessageOfATransition(t *testing.T) {
	runTest(t, 30*time.Second, func(t *testing.T, c *clustertest.Cluster, _ []clustertest.Block) {
		countMessages := func() (count uint64) {
			for _, member := range c.Chain.Latest().ListMembers() {
				totals := map[string]uint64{}
				c.GetProcess(member).Host.Port.GetStatistics().Traffic.AddTotals(totals, "servers")
				for kind := chainsync.KindGetUpdate; kind < 128; kind++ {
					count += totals[fmt.Sprint("servers/received/", kind)]
				}
			}
			return count
		}
		requireNoMessage := func(firstHeight uint64) {
			t.Helper()
			previousCount := countMessages()
			if c.CertifyBlocks(firstHeight, firstHeight+20); previousCount == 0 || countMessages() != previousCount {
				t.Errorf("the count of messages rose from %d to %d in epoch %d", previousCount, countMessages(), c.Chain.Latest().Epoch)
			}
		}
		time.Sleep(10 * time.Second)
		requireNoMessage(3)
		next := c.Change(epochtest.Edit{LeadHeights: leadHeights})
		c.CertifyBlocks(next.FirstHeight, next.FirstHeight)
		time.Sleep(10 * time.Second)
		requireNoMessage(next.FirstHeight + 1)
	})
}
