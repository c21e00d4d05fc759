package agreement_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/clustertest"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/epoch/epochtest"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/agreement"
	"github.com/baltra/dasnet/internal/server/service"
)

// certifyHiddenLink returns the link that storage node 0 gets by asking only nodes, or nil. That node stays stopped.
func certifyHiddenLink(t *testing.T, c *clustertest.Cluster, proposal *epoch.Proposal, nodes []roster.NodeID) *epoch.Link {
	t.Helper()
	root := c.Chain.Root()
	config := c.GetProcess(root.Storage[0]).Host.Config
	c.Erase(root.Storage[0])
	runtime, err := service.Open(config, config.Key.Role)
	c.RequireNoError(err)
	defer runtime.Close()
	getZero := func() uint64 { return 0 }
	server, err := agreement.NewServer(runtime, agreement.Ledger{IsCurrent: func() bool { return true }, GetHighestHeight: getZero, GetHeightLimit: getZero})
	c.RequireNoError(err)
	runtime.StartMesh()
	time.Sleep(time.Second)
	return server.CertifyHiddenLink(t.Context(), proposal, uint64(proposal.LeadHeights)+10, nodes)
}

func TestMaliciousCoordinatorAndAnOldDiskYieldOneLink(t *testing.T) {
	// The coordinator asks the storage nodes 0 to 3 and relayCount relays. With 4 relays they are a witness quorum.
	for _, relayCount := range []int{0, 3, 4} {
		t.Run(fmt.Sprint(relayCount, " relays"), func(t *testing.T) {
			clustertest.RunTest(t, 6, 6, nil, func(t *testing.T, c *clustertest.Cluster) {
				root := c.Chain.Root()
				c.Start(root.ListMembers()...)
				c.WaitUntilReady(root)
				proposal := c.Propose(t, epochtest.Edit{})
				hiddenLink := certifyHiddenLink(t, c, proposal, slices.Concat(root.ListNodes(roster.RoleStorage)[:4], root.ListNodes(roster.RoleRelay)[:relayCount]))
				if relayCount == 4 && hiddenLink == nil {
					t.Fatal("a witness quorum has certified no link")
				}

				// Node 0 denies its votes, node 1 loses its disk, and the other two voters are down.
				c.Stop(root.Storage[2:4]...)
				c.Erase(root.Storage[:2]...)
				c.Start(root.Storage[:2]...)
				link, err := c.Publish(proposal, time.Minute)
				c.RequireNoError(err)
				chain, err := c.Chain.Extend(link)
				if c.RequireNoError(err); hiddenLink != nil {
					_, err = chain.Extend(hiddenLink)
					c.RequireNoError(err)
				}
			})
		})
	}
}
