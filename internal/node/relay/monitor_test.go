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

func TestSilentRelaysAreFoundDownAndOnlyTheirCircuitsEnd(t *testing.T) {
	for name, test := range map[string]struct {
		silent   []int
		hasBlock bool
		// returnTimeout includes the first exclusion, which applies to at most a third of the relays.
		timeout, returnTimeout time.Duration
	}{
		"a third":             {faultyThird, true, 2 * time.Second, 6 * time.Second},
		"half":                {[]int{3, 4, 5}, true, 3 * time.Second, time.Second},
		"a third, while idle": {faultyThird, false, 10 * time.Second, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
				client := connectRawClient(t, c, 0)
				circuits := client.openCircuits(firstSpan, listAllPaths()...)
				c.Hub.SetConditions(transporttest.Conditions{Paused: c.Relays[test.silent[0]:]})
				if test.hasBlock {
					c.DisperseBlock(c.NewBlock(1, 0))
					c.WaitUntil("the block is certified", func() bool { return c.SumMetric("dasnet_ledger_joint_head", c.Relays[0]) == 1 })
				}
				time.Sleep(test.timeout)
				for _, circuit := range circuits {
					expected := lightproto.CircuitEstablished
					if path := circuit.request.Path; slices.Contains(test.silent, path.Middle) || slices.Contains(test.silent, path.Exit) {
						expected = lightproto.CircuitLost
					}
					client.requireState(t, expected, circuit)
				}
				requireDownRelays(t, client, test.silent...)

				c.Hub.SetConditions(transporttest.Conditions{})
				time.Sleep(test.returnTimeout)
				requireDownRelays(t, client)
			})
		})
	}
}

func dropPushes(links *interceptor, exitIndices ...int) {
	links.dropFrames(func(f frame) bool {
		return f.kind == relayproto.KindMiddleReplies && slices.Contains(exitIndices, f.senderIndex)
	})
}

// A relay that the producer starves of rows pushes nothing.
func TestStarvingOneThirdAfterAnotherCausesFewFailovers(t *testing.T) {
	runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
		const blockCount = 30
		client, failoverCount := connectRawClient(t, c, validPath.Middle), 0
		previous := client.pollStatus().DownRelays
		for height := uint64(1); height <= blockCount; height++ {
			dropPushes(links, [][]int{faultyThird, {2, 3}}[height%2]...)
			c.CertifyBlock(height)
			time.Sleep(blockInterval)
			current := client.pollStatus().DownRelays
			if current.Count() > len(faultyThird) {
				t.Fatalf("%d relays are excluded at height %d, expected at most a third", current.Count(), height)
			}
			if current[0]&^previous[0] != 0 {
				failoverCount++
			}
			previous = current
		}
		if failoverCount != 1 {
			t.Errorf("%d of %d blocks caused an exclusion, expected 1", failoverCount, blockCount)
		}
		links.stopDropping()
		c.CertifyBlock(blockCount + 1)
		time.Sleep(time.Minute)
		requireDownRelays(t, client)
	})
}

func TestStarvingOneThirdAfterAnotherCausesOneFailover(t *testing.T) {
	runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
		openAllPaths(t, c)
		client := connectRawClient(t, c, validPath.Middle)
		for height := uint64(1); height <= 12; height++ {
			dropPushes(links, [][]int{faultyThird, {2, 3}}[(height-1)/3%2]...)
			c.CertifyBlock(height)
			time.Sleep(blockInterval)
			requireDownRelays(t, client, faultyThird...)
		}
		links.stopDropping()
		c.CertifyBlock(13)
		time.Sleep(time.Minute)
		requireDownRelays(t, client)
	})
}

func TestRelayThatStallsTwiceStaysExcludedAndDismissesItsSubscribers(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		client, dismissed := connectRawClient(t, c, 0), connectRawClient(t, c, 5)
		for _, expectedDown := range [][]int{nil, {5}} {
			c.Hub.SetConditions(transporttest.Conditions{Paused: c.Relays[5:]})
			time.Sleep(10 * time.Second)
			c.Hub.SetConditions(transporttest.Conditions{})
			time.Sleep(answerDelay)
			requireDownRelays(t, client, expectedDown...)
			if count := len(listReceived[*lightproto.Refusal](dismissed)); count != len(expectedDown) {
				t.Errorf("%d refusals, expected %d", count, len(expectedDown))
			}
		}
		time.Sleep(time.Minute)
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
		c.Hub.SetConditions(transporttest.Conditions{Paused: c.Relays[c.Network.RelayQuorum()-1:]})
		time.Sleep(answerDelay)
		requireDownRelays(t, client)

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
		dropPushes(links, validPath.Exit)
		certifyFiveBlocks(c)
		requireDownRelays(t, connectRawClient(t, c, 0), validPath.Exit)
		c.StopNodes(c.Relays[validPath.Exit])
		links.stopDropping()
		c.StartRelays(c.Relays[validPath.Exit])
		requireUsableAfterCatchUp(t, c)
	})
}

func TestHeartbeatWithoutAnIncarnationLeavesItsSenderDown(t *testing.T) {
	runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
		client := connectRawClient(t, c, 0)
		links.dropFrames(func(f frame) bool { return f.kind == relayproto.KindHeartbeat })
		c.Hub.Partition(c.Relays[faultyThird[0]:])
		c.Hub.Heal()
		for range 12 {
			for _, senderIndex := range faultyThird {
				links.injectFrames(frame{senderIndex, 0, relayproto.KindHeartbeat, relayproto.EncodeHeartbeat(relayproto.Heartbeat{})})
			}
			time.Sleep(250 * time.Millisecond)
		}
		requireDownRelays(t, client, faultyThird...)
	})
}

// Other tests wait answerDelay, which also covers the two ticks before an uncertified header is announced.
func TestNewCircuitsDeliverTheirSamplesWithinThreeSeconds(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		client, block := connectRawClient(t, c, 0), c.CertifyBlock(1)
		var circuits []*clientCircuit
		for _, path := range listAllPaths() {
			circuit := client.newCircuit(path, 0, firstSpan)
			client.sendMessages(circuit.open)
			circuits = append(circuits, circuit)
		}
		time.Sleep(3 * time.Second)
		client.requireState(t, lightproto.CircuitEstablished, circuits...)
		for _, circuit := range circuits {
			client.requireOneReply(t, circuit, block, nil)
		}
	})
}
