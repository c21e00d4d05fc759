package dispersal

import (
	"fmt"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/headersync"
	"github.com/baltra/dasnet/internal/store/ledger"
)

func setShortRetention(network *roster.Network) { network.Retention = 20 * time.Second }

// checkRelaysRefuse returns an error if one of relays would forward samples of block.
func checkRelaysRefuse(relays []*testNode, block testBlock) error {
	for _, n := range relays {
		if record, found := n.ledger.Get(block.hash); found && n.IsRetainedByNetwork(record) || n.GetNetworkPrunedHeight() < block.header.Height {
			return fmt.Errorf("%v takes height %d as retained", n.runtime.Self, block.header.Height)
		}
	}
	return nil
}

func TestRelaysSeePruningBehindTooManyExceptions(t *testing.T) {
	runConfiguredCluster(t, 6, setShortRetention, func(t *testing.T, c *cluster) {
		var older []ledger.Record
		certificate := c.certifyHeader(c.signHeader(1, 0)).Certificate // Merge verifies nothing.
		for height := range uint64(headersync.MaxExceptionCount) {
			older = append(older, ledger.Record{Header: c.signHeader(1+height/4, int(height)), Certificate: certificate})
			for _, n := range c.nodes {
				_, _, err := n.ledger.Merge(older[height], nil)
				requireNoError(t, err)
			}
		}
		block := c.commitBlock(headersync.MaxExceptionCount/4+headersync.TipHeightCount+1, smallBlockLength)
		time.Sleep(c.network.Retention / 2)
		for _, n := range c.nodes {
			for _, record := range older {
				n.ledger.RenewRetention(record.Header.Hash())
			}
			if n.runtime.Self.Role == roster.RoleRelay {
				n.ledger.RenewRetention(block.hash)
			}
		}
		time.Sleep(c.network.Retention/2 + 5*headersync.TipInterval)
		requireNoError(t, checkRelaysRefuse(c.nodes[6:], block))
	})
}

func TestFalsePrunedHeightsHideNoRecentBlockAndNeedOverAThird(t *testing.T) {
	for liarCount, delay := range map[int]time.Duration{2: 15 * time.Second, 6: 4 * time.Second} {
		runConfiguredCluster(t, 6, setShortRetention, func(t *testing.T, c *cluster) {
			time.Sleep(2 * headersync.TipInterval)
			block := c.commitBlock(1, smallBlockLength)
			for _, n := range c.nodes[:liarCount] {
				n.ledger.AdoptPrunedHeight(9, []uint64{1})
			}
			hidden := ledger.Record{Header: c.signHeader(2, 0), Certificate: c.certifyHeader(block.header).Certificate}
			for _, n := range c.nodes[liarCount:] {
				_, _, err := n.ledger.Merge(hidden, nil)
				requireNoError(t, err)
			}
			time.Sleep(delay)
			for _, n := range c.nodes[6:] {
				if !n.IsRetainedByNetwork(hidden) || n.GetNetworkPrunedHeight() != 0 {
					t.Errorf("%d storage nodes made %v take height 2 as pruned after %v", liarCount, n.runtime.Self, delay)
				}
			}
		})
	}
}

func TestPartitionedRelayRefusesABlockThatOnlyItRenewed(t *testing.T) {
	runConfiguredCluster(t, 6, setShortRetention, func(t *testing.T, c *cluster) {
		block, relay := c.commitBlock(1, smallBlockLength), c.nodes[6]
		time.Sleep(c.network.Retention / 2)
		relay.ledger.RenewRetention(block.hash)
		c.hub.Partition(c.network.ListNodes(roster.RoleStorage))
		time.Sleep(c.network.Retention/2 + 5*headersync.TipInterval)
		knownissuetest.ExpectFailure(t, checkRelaysRefuse(c.nodes[6:], block))
		relay.ledger.RenewRetention(block.hash)
		c.hub.Heal()
		time.Sleep(3 * headersync.TipInterval)
		requireNoError(t, checkRelaysRefuse(c.nodes[6:], block))
	})
}

// The other running storage nodes stand for those that lie, or that have fetched the record without any shard.
func TestRelaysSeePruningByAThirdWhileAThirdIsDown(t *testing.T) {
	for _, storageCount := range []int{6, 7} {
		runConfiguredCluster(t, storageCount, setShortRetention, func(t *testing.T, c *cluster) {
			block := c.commitBlock(1, smallBlockLength)
			time.Sleep(c.network.Retention / 2)
			for _, n := range c.nodes[:2] {
				n.stop()
			}
			for _, n := range c.nodes[storageCount-2:] {
				n.ledger.RenewRetention(block.hash)
			}
			requireNoError(t, checkRelaysRetain(c.nodes[storageCount:], block))
			time.Sleep(c.network.Retention/2 + 3*headersync.TipInterval)
			for _, relay := range c.nodes[storageCount:] {
				relay.syncer.FetchAdmissionFloor(c.nodes[2].runtime.Self) // The first report otherwise comes from a random peer.
			}
			time.Sleep(2 * headersync.TipInterval)
			requireNoError(t, checkRelaysRefuse(c.nodes[storageCount:], block))
		})
	}
}
