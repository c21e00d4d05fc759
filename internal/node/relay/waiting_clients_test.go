package relay_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/light"
)

func TestRefusedNodeRejectsMisencodedBlocks(t *testing.T) { checkRejectionsOfRefusedNode(t, 0) }

func TestRefusedNodeRejectsMisencodedBlocksWhileItsDialsFail(t *testing.T) {
	checkRejectionsOfRefusedNode(t, 35*time.Second)
}

// checkRejectionsOfRefusedNode fails every dial from outageDuration before the first block on, unless that is 0.
func checkRejectionsOfRefusedNode(t *testing.T, outageDuration time.Duration) {
	runWithEachEvidence(t, allowOneClient, func(t *testing.T, c *relaytest.Cluster) {
		for relayIndex := range c.Relays {
			waitForMessage[*lightproto.Hints](connectRawClient(t, c, relayIndex))
		}
		var shouldFailDials atomic.Bool
		node, err := light.Start(light.Config{Network: c.Network, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			if shouldFailDials.Load() {
				return nil, net.ErrClosed
			}
			return c.Dial(ctx, network, address)
		}})
		c.RequireNoError(err)
		defer node.Close()
		time.Sleep(time.Minute) // Its attempts are now 10 to 30 s apart.
		shouldFailDials.Store(outageDuration > 0)
		time.Sleep(outageDuration)
		for height := range uint64(4) {
			misencoded := c.NewMisencodedBlock(height + 1)
			discloseBlock(c, misencoded)
			requireRejection(t, node, misencoded, anyEvidence, 2*time.Second)
		}
	})
}

func TestWaitingClientsAreLimitedAndYieldToOtherConnections(t *testing.T) {
	relaytest.RunCustomTest(t, allowOneClient, func(t *testing.T, c *relaytest.Cluster) {
		const maxConnectionCount = 14
		waitForMessage[*lightproto.Hints](connectRawClient(t, c, 0))
		for _, expected := range []bool{true, false} {
			refused := connectStandby(t, c, 0)
			refused.sendMessages(&lightproto.Subscribe{})
			if actual := waitForMessage[*lightproto.Refusal](refused).MayWait; actual != expected {
				t.Errorf("MayWait is %t, expected %t", actual, expected)
			}
		}
		for count := 4; count <= maxConnectionCount+1; count++ {
			connectStandby(t, c, 0)
			time.Sleep(100 * time.Millisecond)
			if actual := c.SumMetric("dasnet_relay_connections", c.Relays[0]); actual != min(count, maxConnectionCount) {
				t.Fatalf("%d connections after %d dials, expected %d", actual, count, min(count, maxConnectionCount))
			}
		}
	})
}
