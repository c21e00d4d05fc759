package light_test

import (
	"context"
	"errors"
	"testing"
	"time"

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
		ctx, cancel := context.WithTimeout(t.Context(), retention/2)
		defer cancel()
		for _, isOnDemand := range []bool{true, false} {
			node := startNode(t, c, light.Config{OnDemand: isOnDemand})
			_, err := node.WaitForHeight(ctx, 3)
			c.RequireNoError(err)
			if verdict, err := node.WaitForHeight(ctx, 1); err != nil || verdict.Status != light.StatusAvailable {
				t.Errorf("OnDemand %t: the renewed height 1 has verdict %+v and error %v", isOnDemand, verdict, err)
			}
			time.Sleep(5 * time.Second) // The standbys connect.
			start := time.Now()
			if _, err := node.WaitForHeight(ctx, 2); !errors.Is(err, light.ErrPruned) || time.Since(start) > time.Second {
				t.Errorf("OnDemand %t: height 2 returned %v after %v, expected ErrPruned within 1 s", isOnDemand, err, time.Since(start))
			}
		}
	})
}

func TestRenewedBlockCanBeSampledThroughRelaysWithNewDisks(t *testing.T) {
	const retention = 60 * time.Second
	relaytest.RunCustomTest(t, func(c *relaytest.Cluster) { c.Network.Retention = retention }, func(t *testing.T, c *relaytest.Cluster) {
		renewed := c.CertifyBlocks(1, 2)[0]
		time.Sleep(retention * 8 / 10)
		c.RequireNoError(c.ConfirmBlock(t.Context(), renewed))
		time.Sleep(retention * 4 / 10)
		c.CertifyBlocks(3, 3)
		for _, relay := range c.Relays {
			c.StopNodes(relay)
			c.RemovePath("", relay)
			c.StartRelays(relay)
			time.Sleep(2 * time.Second)
		}
		node := startNode(t, c, light.Config{OnDemand: true})
		ctx, cancel := context.WithTimeout(t.Context(), retention/4)
		defer cancel()
		if verdict, err := node.WaitForHeight(ctx, 3); err != nil {
			t.Fatalf("height 3 has verdict %+v and error %v", verdict, err)
		}
		if verdict, err := node.WaitForHeight(ctx, 1); err != nil || verdict.Status != light.StatusAvailable {
			t.Errorf("the renewed height 1 has verdict %+v and error %v", verdict, err)
		}
	})
}
