package relay_test

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/transport/transporttest"
)

// Such an entry misses no deadline until the next block, although its subscribers may lack this one.
func TestEntryThatFailsAfterItsLastFrameIsReportedBeforeTheNextBlock(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		client, standby := connectRawClient(t, c, 0), connectRawClient(t, c, 1)
		circuits := client.openCircuits(firstSpan, listAllPaths()...)
		standby.sendMessages(&lightproto.Monitor{EntryIndex: faultyThird[0]})
		client.waitForSamples(c.CertifyBlock(1), circuits...)
		c.Hub.SetConditions(transporttest.Conditions{Paused: c.Relays[faultyThird[0]:]})
		time.Sleep(3 * time.Second)
		if count := len(listReceived[*lightproto.EntryDown](standby)); count != 1 {
			t.Errorf("%d reports 3 s after the block, expected 1", count)
		}
	})
}

func TestMinorityFindsNoRelayDownIfTheOthersPauseAfterABlock(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		client := connectRawClient(t, c, 0)
		circuits := client.openCircuits(firstSpan, listAllPaths()...)
		client.waitForSamples(c.CertifyBlock(1), circuits...)
		c.Hub.SetConditions(transporttest.Conditions{Paused: c.Relays[c.Network.RelayQuorum()-1:]})
		time.Sleep(blockInterval)
		requireDownRelays(t, client)
	})
}

func TestBlockWithoutSlackCostsTwoWritesPerPeer(t *testing.T) {
	runOverloadTest(t, func(t *testing.T, _ *relaytest.Cluster, network *overloadedNetwork) {
		const blockCount = 5
		network.certifyBlocks(4, 0, nil)
		initialCount := network.countWrites(validPath.Middle, validPath.Entry)
		network.certifyBlocks(blockCount, 0, nil)
		if count := network.countWrites(validPath.Middle, validPath.Entry) - initialCount; count > 2*blockCount {
			t.Errorf("%d writes to a peer in %d blocks, expected at most 2 per block", count, blockCount)
		}
	})
}

// A subscriber that got the first block in time would otherwise wait for the second without a standby that monitors its entry.
func TestFirstExclusionWithSlackDismissesTheSubscribers(t *testing.T) {
	const slowIndex = 5
	runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
		client, subscriber := connectRawClient(t, c, 0), connectRawClient(t, c, slowIndex)
		time.Sleep(2 * blockInterval)
		dropPushes(links, slowIndex)
		c.CertifyBlock(1)
		time.Sleep(blockInterval)
		if count := len(listReceived[*lightproto.Refusal](subscriber)); count != 1 {
			t.Errorf("%d refusals before the next block, expected 1", count)
		}
		time.Sleep(2 * blockInterval)
		requireDownRelays(t, client)
		if !c.IsReady(c.Relays[slowIndex]) {
			t.Errorf("relay %d is not ready after its exclusion, expected ready", slowIndex)
		}
	})
}
