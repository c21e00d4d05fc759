package agreement_test

import (
	"errors"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
	"github.com/baltra/dasnet/internal/node/clustertest"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/epoch/epochtest"
	"github.com/baltra/dasnet/internal/server/agreement"
	"github.com/baltra/dasnet/internal/server/service"
)

// certifyHiddenLink returns a link for which only the storage nodes 0 to 3 have voted. Node 0 is the coordinator, and stays stopped.
func certifyHiddenLink(t *testing.T, c *clustertest.Cluster, proposal *epoch.Proposal) *epoch.Link {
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
	link, err := server.CertifyLinkWithoutWitnesses(t.Context(), proposal, uint64(proposal.LeadHeights)+10)
	c.RequireNoError(err)
	return link
}

// Only the coordinator checks that a witness quorum has stored a promise.
func TestKnownIssueMaliciousCoordinatorAndAnOldDiskYieldTwoLinks(t *testing.T) {
	clustertest.RunTest(t, 6, 6, nil, func(t *testing.T, c *clustertest.Cluster) {
		root := c.Chain.Root()
		c.Start(root.ListMembers()...)
		c.WaitUntilReady(root)
		proposal := c.Propose(t, epochtest.Edit{})
		hiddenLink := certifyHiddenLink(t, c, proposal)

		// Node 0 denies its votes, node 1 loses its disk, and the other two voters are down.
		c.Stop(root.Storage[2:4]...)
		c.Erase(root.Storage[:2]...)
		c.Start(root.Storage[:2]...)
		link, err := c.Publish(proposal, time.Minute)
		c.RequireNoError(err)
		chain, err := c.Chain.Extend(link)
		c.RequireNoError(err)
		if _, err = chain.Extend(hiddenLink); !errors.Is(err, epoch.ErrConflict) {
			c.RequireNoError(err)
		}
		knownissuetest.ExpectFailure(t, err)
	})
}
