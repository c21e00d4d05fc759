package dispersal

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/blocklimit"
	"github.com/baltra/dasnet/internal/server/witness"
)

// confirmLateWithoutTwoRelays confirms a block after half of its retention, and leaves two relays partitioned from just before that.
func (c *cluster) confirmLateWithoutTwoRelays(ctx context.Context) testBlock {
	renewer := witness.NewRenewer(witness.NewClient(c.network, c.producer.Mesh, nil))
	go func() { _ = renewer.Run(ctx) }()
	block := c.commitBlock(1, smallBlockLength)
	time.Sleep(c.network.Retention / 2)
	c.hub.Partition(c.network.ListNodes(roster.RoleRelay)[:2])
	record, _ := c.nodes[0].ledger.Get(block.hash)
	requireNoError(c.t, renewer.Renew(ctx, record.Header, record.Certificate, func() {}))
	return block
}

func checkRelaysRetain(relays []*testNode, block testBlock) error {
	for _, n := range relays {
		if record, found := n.ledger.Get(block.hash); !found || !n.IsRetainedByNetwork(record) || n.GetNetworkPrunedHeight() >= block.header.Height {
			return fmt.Errorf("%v takes height %d as pruned", n.runtime.Self, block.header.Height)
		}
	}
	return nil
}

func TestRelaysThatMissALateReceiptRetainItsBlockAsLongAsTheStorageNodes(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		block, quarter := c.confirmLateWithoutTwoRelays(t.Context()), c.network.Retention/4
		time.Sleep(quarter)
		tokens := c.nodes[6].renewalTokens
		tokens.SetBurst(0)
		c.hub.Heal()
		time.Sleep(quarter / 2)
		tokens.SetBurst(blocklimit.HeaderBurst)
		time.Sleep(5*quarter/2 - time.Second)
		requireNoError(t, checkRelaysRetain(c.nodes[6:], block))
		time.Sleep(quarter / 2)
		requireNoError(t, checkRelaysRefuse(c.nodes[6:], block))
	})
}

func TestRelayThatIsCutOffUntilItPrunesRetainsARenewedBlock(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		block, quarter := c.confirmLateWithoutTwoRelays(t.Context()), c.network.Retention/4
		time.Sleep(3 * quarter)
		c.hub.Heal()
		time.Sleep(quarter - time.Second)
		requireNoError(t, checkRelaysRetain(c.nodes[8:], block))
		knownissuetest.ExpectFailure(t, checkRelaysRetain(c.nodes[6:8], block))
	})
}
