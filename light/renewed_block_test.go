package light_test

import (
	"context"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/light"
)

func TestRenewedBlockBelowAPrunedOneCanBeSampled(t *testing.T) {
	const retention = 40 * time.Second
	relaytest.RunCustomTest(t, func(c *relaytest.Cluster) { c.Network.Retention = retention }, func(t *testing.T, c *relaytest.Cluster) {
		renewed := c.CertifyBlocks(1, 2)[0]
		time.Sleep(retention * 8 / 10)
		c.RequireNoError(c.ConfirmBlock(t.Context(), renewed))
		time.Sleep(retention * 4 / 10)
		c.CertifyBlocks(3, 3)
		node := startNode(t, c, light.Config{OnDemand: true})
		ctx, cancel := context.WithTimeout(t.Context(), retention/2)
		defer cancel()
		_, err := node.WaitForHeight(ctx, 3)
		c.RequireNoError(err)
		_, err = node.WaitForHeight(ctx, 1)
		knownissuetest.ExpectFailure(t, err)
	})
}
