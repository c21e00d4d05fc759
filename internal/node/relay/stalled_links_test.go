package relay_test

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/transport/transporttest"
)

// runDistantTest gives all links a round trip of 240 ms, before the relays measure it.
func runDistantTest(t *testing.T, test func(*testing.T, *relaytest.Cluster, *interceptor)) {
	runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
		c.StopNodes(c.Relays...)
		c.Hub.SetConditions(transporttest.Conditions{Delay: 120 * time.Millisecond})
		c.StartRelays(c.Relays...)
		c.WaitUntilReady(c.Relays...)
		time.Sleep(3 * blockInterval)
		test(t, c, links)
	})
}

func TestRetransmissionsOnOneDistantLinkEndNoCircuit(t *testing.T) {
	const stallDuration = 2500 * time.Millisecond
	runDistantTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
		client := connectRawClient(t, c, 0)
		circuit := client.openCircuits(firstSpan, validPath)[0]
		time.Sleep(2 * blockInterval)
		for index, link := range [][2]int{{validPath.Exit, validPath.Middle}, {validPath.Middle, validPath.Entry}} {
			links.dropFrames(func(f frame) bool { return f.senderIndex == link[0] && f.receiverIndex == link[1] })
			block := c.CertifyBlock(uint64(index + 1))
			time.Sleep(stallDuration)
			links.injectFrames(links.stopDropping()...)
			requireNoExclusion(t, c, 2*blockInterval)
			client.requireOneReply(t, circuit, block, nil)
		}
		client.requireState(t, lightproto.CircuitEstablished, circuit)
	})
}

func TestDistantRelayThatIsSilentTowardAllIsFoundWithoutTheStallMargin(t *testing.T) {
	const silentIndex = 5
	runDistantTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
		links.dropFrames(func(f frame) bool { return f.senderIndex == silentIndex })
		c.CertifyBlock(1)
		time.Sleep(2 * time.Second)
		if count := c.SumMetric("dasnet_relay_peers_unhealthy", c.Relays[:silentIndex]...); count != silentIndex {
			t.Errorf("%d relays find relay %d down, expected %d", count, silentIndex, silentIndex)
		}
	})
}

// A backlog stretches the timeouts of replies, but a probe overtakes it.
func TestSilentRelayIsFoundDuringABacklogAsFastAsWithoutOne(t *testing.T) {
	const silentIndex = 5
	runOverloadTest(t, func(t *testing.T, c *relaytest.Cluster, network *overloadedNetwork) {
		network.certifyBlocks(4, 0, nil)
		network.deliverPushes(len(network.blocks), len(network.blocks))
		network.dropFrames(func(f frame) bool { return f.senderIndex == silentIndex })
		for offset := range uint64(6) {
			c.CertifyBlock(uint64(len(network.blocks)) + 1 + offset)
			time.Sleep(500 * time.Millisecond)
		}
		if count := c.SumMetric("dasnet_relay_peers_unhealthy", c.Relays[:silentIndex]...); count != silentIndex {
			t.Errorf("%d relays find relay %d down, expected %d", count, silentIndex, silentIndex)
		}
	})
}
