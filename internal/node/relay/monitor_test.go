package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport/transporttest"
)

const blockInterval = 4 * time.Second

// faultyThird holds the indices of a third of the relays. None is on validPath.
var faultyThird = []int{4, 5}

func requireDownRelays(t *testing.T, client *rawClient, expected ...int) {
	t.Helper()
	status := client.pollStatus()
	for relayIndex, incarnation := range waitForMessage[*lightproto.Hints](client).Incarnations {
		isDown := slices.Contains(expected, relayIndex)
		if status.DownRelays.Has(relayIndex) != isDown || (incarnation == 0) != isDown {
			t.Fatalf("relay %d: down in the status is %t and the incarnation is %d, expected only %v to be down",
				relayIndex, status.DownRelays.Has(relayIndex), incarnation, expected)
		}
	}
}

func TestSilentThirdIsFoundDownAndOnlyItsCircuitsEnd(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		client := connectRawClient(t, c, 0)
		circuits := client.openCircuits(firstSpan, listAllPaths()...)
		// Detection takes longest if the silence starts just after a heartbeat.
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second + time.Millisecond)))
		c.Hub.SetConditions(transporttest.Conditions{Paused: c.Relays[faultyThird[0]:]})
		time.Sleep(2 * time.Second)
		for _, circuit := range circuits {
			expected := lightproto.CircuitEstablished
			path := circuit.request.Path
			if slices.Contains(faultyThird, path.Middle) || slices.Contains(faultyThird, path.Exit) {
				expected = lightproto.CircuitLost
			}
			client.requireState(t, expected, circuit)
		}
		requireDownRelays(t, client, faultyThird...)

		c.Hub.SetConditions(transporttest.Conditions{})
		time.Sleep(time.Second)
		requireDownRelays(t, client)
	})
}

func TestPauseOfAllRelaysMarksNoneDown(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		client := connectRawClient(t, c, 0)
		circuits := client.openCircuits(firstSpan, listAllPaths()...)
		c.Hub.SetConditions(transporttest.Conditions{Paused: c.Relays})
		time.Sleep(12 * time.Second)
		// A minority resumes earlier than the others.
		c.Hub.SetConditions(transporttest.Conditions{Paused: c.Relays[3:]})
		time.Sleep(answerDelay)
		requireDownRelays(t, client)
		if !client.pollStatus().IsBusy {
			t.Error("IsBusy is not set while most relays are paused")
		}

		c.Hub.SetConditions(transporttest.Conditions{})
		client.waitForSamples(c.CertifyBlock(1), circuits...)
		time.Sleep(answerDelay)
		client.requireState(t, lightproto.CircuitEstablished, circuits...)
	})
}

func certifyFiveBlocks(c *relaytest.Cluster) {
	for height := uint64(1); height <= 5; height++ {
		c.CertifyBlock(height)
		time.Sleep(blockInterval)
	}
}

// requireUsableAfterCatchUp checks the exit of validPath one second after it has learned of 5 blocks.
func requireUsableAfterCatchUp(t *testing.T, c *relaytest.Cluster) {
	t.Helper()
	returned := c.Relays[validPath.Exit]
	c.WaitUntil("the relay has caught up", func() bool {
		return c.SumMetric("dasnet_ledger_joint_head", returned) == 5
	})
	time.Sleep(time.Second)
	reportCount := c.SumMetric("dasnet_relay_peers_unhealthy", c.Relays...)
	isReady := c.IsReady(returned)
	if !isReady || reportCount != 0 {
		t.Fatalf("ready is %t with %d reports of unhealthy peers, expected true and 0", isReady, reportCount)
	}
	client := connectRawClient(t, c, 0)
	circuits := client.openCircuits(onion.HeightRange{First: 6, Last: 6}, validPath)
	client.waitForSamples(c.CertifyBlock(6), circuits...)
}

func TestRestartedRelayIsReadyOnceCaughtUp(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		c.StopNodes(c.Relays[validPath.Exit])
		certifyFiveBlocks(c)
		c.StartRelays(c.Relays[validPath.Exit])
		requireUsableAfterCatchUp(t, c)
	})
}

func TestResumedRelayIsReadyOnceCaughtUp(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		c.Hub.SetConditions(transporttest.Conditions{Paused: []roster.NodeID{c.Relays[validPath.Exit]}})
		certifyFiveBlocks(c)
		c.Hub.SetConditions(transporttest.Conditions{})
		requireUsableAfterCatchUp(t, c)
	})
}

func TestPenaltyForMissingPushesEndsWithARestart(t *testing.T) {
	runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
		links.dropFrames(func(f frame) bool {
			return f.kind == relayproto.KindMiddleReplies && f.senderIndex == validPath.Exit
		})
		certifyFiveBlocks(c)
		requireDownRelays(t, connectRawClient(t, c, 0), validPath.Exit)
		c.StopNodes(c.Relays[validPath.Exit])
		links.stopDropping()
		c.StartRelays(c.Relays[validPath.Exit])
		requireUsableAfterCatchUp(t, c)
	})
}

func TestHeartbeatsWithoutAnIncarnationEndNoRound(t *testing.T) {
	runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
		client := connectRawClient(t, c, 0)
		links.dropFrames(func(f frame) bool { return f.kind == relayproto.KindHeartbeat })
		c.Hub.Partition(c.Relays[faultyThird[0]:])
		c.Hub.Heal()
		for range 12 {
			for _, senderIndex := range faultyThird {
				links.injectFrames(frame{senderIndex, 0, relayproto.KindHeartbeat, relayproto.EncodeHeartbeat(0)})
			}
			time.Sleep(250 * time.Millisecond)
		}
		requireDownRelays(t, client, faultyThird...)
	})
}
