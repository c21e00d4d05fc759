package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
)

// countWrites counts the writes of the sampling protocol from one relay to another, each of which has one heartbeat.
func (i *interceptor) countWrites(senderIndex, receiverIndex int) int {
	return len(slices.DeleteFunc(i.listSent(relayproto.KindHeartbeat), func(f frame) bool {
		return f.senderIndex != senderIndex || f.receiverIndex != receiverIndex
	}))
}

func TestBlockWithSlackCostsThreeWritesPerPeerWithItsRenewalsAndHeartbeats(t *testing.T) {
	runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
		openAllPaths(t, c)
		client := connectRawClient(t, c, 0)
		time.Sleep(blockInterval)
		countWrites := func() int {
			return links.countWrites(validPath.Middle, validPath.Entry) + links.countWrites(validPath.Entry, validPath.Middle)
		}
		// The entry of validPath is no middle, and so only pushes. Both send a heartbeat after the delivery.
		var renewal *clientCircuit
		for height, expected := range []int{2, 5, 5, 5, 5} {
			initialCount := countWrites()
			if height > 0 {
				c.DisperseBlock(c.NewBlock(uint64(height), 0))
			}
			if height == 1 {
				renewal = client.newCircuit(validPath, 0, onion.HeightRange{First: 16, Last: 47})
				client.sendMessages(renewal.open)
			}
			time.Sleep(blockInterval)
			if count := countWrites() - initialCount; count != expected {
				t.Errorf("%d writes in both directions in interval %d, expected %d", count, height, expected)
			}
		}
		time.Sleep(2 * blockInterval)
		client.pollStatus()
		client.requireState(t, lightproto.CircuitEstablished, renewal)
	})
}

func TestLatePushesShareOneWrite(t *testing.T) {
	runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
		client := connectRawClient(t, c, 0)
		circuits := client.openCircuits(firstSpan, listAllPaths()[:4]...)
		links.dropFrames(func(f frame) bool {
			return f.kind == relayproto.KindMiddleReplies && f.receiverIndex == validPath.Middle && slices.Contains(faultyThird, f.senderIndex)
		})
		block := c.CertifyBlock(1)
		time.Sleep(200 * time.Millisecond)
		for _, push := range links.stopDropping() {
			time.Sleep(300 * time.Millisecond)
			links.injectFrames(push)
		}
		client.waitForSamples(block, circuits...)
		if count := len(links.listSent(relayproto.KindEntryReplies)); count != 2 {
			t.Errorf("the middle sent %d frames, expected one for the timely pushes and one for the late ones", count)
		}
	})
}

func TestCircuitsOfDepartedNodesCloseInBatchesOf64(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		const batchSize = 64
		var clients []*rawClient
		for range batchSize {
			clients = append(clients, connectStandby(t, c, 0))
			clients[len(clients)-1].sendMessages(&lightproto.Subscribe{})
		}
		for _, client := range clients {
			client.sendMessages(client.newCircuit(validPath, 0, firstSpan).open)
		}
		time.Sleep(answerDelay)
		height := uint64(0)
		departAndCount := func(departing []*rawClient) int {
			for _, client := range departing {
				c.RequireNoError(client.conn.Close())
			}
			for range onion.GroupLength + 1 {
				height++
				c.CertifyBlock(height)
				time.Sleep(blockInterval)
			}
			return c.SumMetric("dasnet_relay_middle_circuits", c.Relays...) + c.SumMetric("dasnet_relay_exit_circuits", c.Relays...)
		}
		if count := departAndCount(clients[1:]); count != 2*batchSize {
			t.Errorf("the middle and the exit hold %d circuits after %d departures, expected all %d", count, batchSize-1, 2*batchSize)
		}
		if count := departAndCount(clients[:1]); count != 0 {
			t.Errorf("the middle and the exit hold %d circuits after %d departures, expected 0", count, batchSize)
		}
	})
}

func TestRateOfStepsIsBoundedWhileRequestsKeepArriving(t *testing.T) {
	runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
		client, block := connectRawClient(t, c, 0), c.CertifyBlock(1)
		var circuits []*clientCircuit
		for index := range 400 {
			circuits = append(circuits, client.newCircuit(listAllPaths()[index*4%20], 0, firstHeight))
			client.sendMessages(circuits[index].open)
			time.Sleep(5 * time.Millisecond)
		}
		client.waitForSamples(block, circuits[len(circuits)-1])
		const middleCount, maxStepCount = 5, 18
		if count := len(links.listSent(relayproto.KindMiddleRequests)); count > middleCount*maxStepCount {
			t.Errorf("%d frames of requests in 2 s, expected at most %d for each of %d middles", count, maxStepCount, middleCount)
		}
	})
}

func TestClosedCircuitsEndInBatchesAndADisconnectionClosesNone(t *testing.T) {
	runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
		client, departed := connectRawClient(t, c, 0), connectRawClient(t, c, 0)
		circuits := client.openCircuits(firstSpan, validPath, validPath, validPath)
		departed.openCircuits(firstSpan, validPath)
		c.RequireNoError(departed.conn.Close())
		for height := range uint64(onion.GroupLength + 1) {
			if height < uint64(len(circuits)) {
				client.sendMessages(&lightproto.Close{CircuitID: circuits[height].open.CircuitID})
			}
			c.CertifyBlock(height + 1)
			time.Sleep(blockInterval)
		}
		batchCount := len(links.listSent(relayproto.KindExitCloses))
		if count := c.SumMetric("dasnet_relay_exit_circuits", c.Relays...); count != 1 || batchCount != 1 {
			t.Errorf("the exit holds %d circuits after %d batches of closes, expected 1 after 1", count, batchCount)
		}
	})
}

func TestExitRefusesCircuitsBeyondTheQuotaOfTheirLink(t *testing.T) {
	runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
		client := connectRawClient(t, c, 0)
		batch := make([]relayproto.Request, relayproto.MaxBatchLength)
		for index := range batch {
			batch[index] = relayproto.Request{Heights: firstSpan, Layer: make([]byte, onion.ExitLayerSize)}
		}
		for range relayproto.MaxLinkCircuitCount / len(batch) {
			links.injectFrames(frame{validPath.Middle, validPath.Exit, relayproto.KindExitRequests, relayproto.EncodeRequests(batch)})
			time.Sleep(time.Millisecond)
		}
		circuits := client.openCircuits(firstSpan, validPath, onion.Path{Middle: 3, Exit: validPath.Exit})
		client.requireState(t, lightproto.CircuitOverloaded, circuits[0])
		client.requireState(t, lightproto.CircuitEstablished, circuits[1])
	})
}
