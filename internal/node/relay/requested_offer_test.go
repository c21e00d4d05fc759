package relay_test

import (
	"testing"

	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/protocol/retained"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/light"
)

func TestLightNodeIsCalledForARequestedBlockBetweenRetainedOnes(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		lost := c.CertifyBlocks(1, 4)[1]
		config := light.Config{Store: light.NewMemoryStore()}
		node := c.StartLightNode(config)
		node.RequestHeight(2)
		c.WaitForStatus(node, light.StatusAvailable, lost)
		node.Close()
		c.StopNodes(c.ListNodes()...)
		c.RemovePath("", c.ListNodes()...)
		c.StartNodes(c.Network.ListNodes(roster.RoleProducer, roster.RoleStorage)...)
		c.StartRelays(c.Relays...)
		c.WaitUntilReady(c.Network.ListNodes(roster.RoleStorage, roster.RoleRelay)...)
		c.CertifyBlocks(1, 1)
		c.CertifyBlocks(3, 6)

		c.StartLightNode(config)
		c.WaitUntil("exits have verified the retained cells of the requested block", func() bool {
			return c.SumMetric("dasnet_recovery_uploads_total", c.Relays...) >= retained.MaxCellCount
		})
	})
}
