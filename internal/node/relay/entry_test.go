package relay_test

import (
	"slices"
	"testing"
	"time"

	hops "github.com/baltra/dasnet/internal/node/relay/circuit"
	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/protocol/header/headertest"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/light"
)

func TestRelaysRefuseReplayedTaggedAndLoopingRequests(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		client := connectRawClient(t, c, 0)
		valid := client.openCircuits(firstHeight, validPath)[0]
		replayed := client.newReplay(valid)
		tagged := client.newCircuit(validPath, 0, firstHeight)
		tagged.open.Heights.Last = 2
		client.exchangeMessages(replayed.open, tagged.open)
		looping := client.openCircuits(firstHeight, onion.Path{Middle: 1, Exit: 0}, onion.Path{Middle: 1, Exit: 1})

		client.requireState(t, lightproto.CircuitEstablished, valid)
		client.requireState(t, lightproto.CircuitLost, replayed, tagged)
		client.requireState(t, lightproto.CircuitLost, looping...)
		if client.isClosed.Load() {
			t.Error("the entry closed the connection")
		}
	})
}

func TestConnectionHasACircuitQuota(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		c.CertifyBlock(1)
		client := connectRawClient(t, c, 0)
		paths := slices.Repeat([]onion.Path{validPath}, lightproto.MaxCircuitCount+1)
		circuits := client.openCircuits(firstHeight, paths...)
		client.requireState(t, lightproto.CircuitEstablished, circuits[:lightproto.MaxCircuitCount]...)
		client.requireState(t, lightproto.CircuitOverloaded, circuits[lightproto.MaxCircuitCount])
	})
}

func TestMalformedMessageClosesOnlyItsConnection(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		node := c.StartLightNode(light.Config{})
		otherClient := connectRawClient(t, c, 0)
		absentMiddle := lightproto.Route{MiddleIndex: len(c.Relays), Heights: firstHeight}
		for name, data := range map[string][]byte{
			"unknown type":     {0xff, 0, 0, 0, 0},
			"huge length":      {32, 0xff, 0xff, 0xff, 0xff},
			"downlink message": lightproto.Append(nil, &lightproto.Hints{}),
			"absent middle":    lightproto.Append(nil, &lightproto.Open{Route: absentMiddle}),
		} {
			client := connectRawClient(t, c, 0)
			c.RequireNoError(client.conn.Write(data))
			time.Sleep(answerDelay)
			if !client.isClosed.Load() {
				t.Errorf("%s: connection is still open", name)
			}
		}
		otherClient.requireState(t, lightproto.CircuitEstablished, otherClient.openCircuits(firstHeight, validPath)...)
		c.WaitForStatus(node, light.StatusAvailable, c.CertifyBlock(1))
	})
}

func TestCircuitsOutliveTheirNodeAndThenExpire(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		client := connectRawClient(t, c, 0)
		client.openCircuits(firstHeight, validPath)
		c.RequireNoError(client.conn.Close())
		c.CertifyBlock(1)
		countCircuits := func() int {
			middleCount := c.SumMetric("dasnet_relay_middle_circuits", c.Relays...)
			return middleCount + c.SumMetric("dasnet_relay_exit_circuits", c.Relays...)
		}
		time.Sleep(lightproto.CircuitLinger / 2)
		if count := countCircuits(); count != 2 {
			t.Errorf("%d relays hold the circuit after its node left, expected the middle and the exit", count)
		}
		time.Sleep(lightproto.CircuitLinger)
		if count := countCircuits(); count != 0 {
			t.Errorf("%d relays hold the expired circuit", count)
		}
	})
}

func TestRepliesWaitForTheirHeaderUpToAQuota(t *testing.T) {
	runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
		client := connectRawClient(t, c, 0)
		circuit := client.openCircuits(firstHeight, validPath)[0]
		held, filler, dropped := c.NewBlock(1, 0), c.NewBlock(1, 1), c.NewBlock(1, 2)
		links.forgeReply(held)
		for range hops.MaxHeldFrameCount / len(c.Relays) {
			links.forgeReply(filler)
		}
		links.forgeReply(dropped)
		time.Sleep(answerDelay)
		if count := len(listReceived[*lightproto.Replies](client)); count != 0 {
			t.Fatalf("%d messages with replies before a header is known, expected none", count)
		}
		publishRecord(c, 0, held, nil)
		publishRecord(c, 0, dropped, nil)
		time.Sleep(answerDelay)
		if heldCount, droppedCount := len(client.listReplies(circuit, held.Hash)), len(client.listReplies(circuit, dropped.Hash)); heldCount != 1 || droppedCount != 0 {
			t.Errorf("%d replies from within the quota and %d from beyond it, expected 1 and 0", heldCount, droppedCount)
		}
	})
}

func TestStorageCertificateAloneExpiresNoCircuit(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		client := connectRawClient(t, c, 0)
		circuits := client.openCircuits(firstSpan, validPath)
		withheld := c.NewBlock(firstSpan.Last, 0)
		publishRecord(c, validPath.Exit, withheld, headertest.Certify(t, c.Network, c.Keys, withheld.Hash))
		time.Sleep(lightproto.CircuitLinger * 3 / 2)
		client.waitForSamples(c.CertifyBlock(1), circuits...)
	})
}

func TestCircuitThatFollowsAPendingSubscriptionIsServed(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		client := connectRawClient(t, c, 0)
		circuit := client.newCircuit(validPath, 0, firstSpan)
		client.exchangeMessages(&lightproto.Subscribe{IsCancelled: true}, &lightproto.Subscribe{}, circuit.open)
		client.requireState(t, lightproto.CircuitEstablished, circuit)
		client.waitForSamples(c.CertifyBlock(1), circuit)
	})
}
