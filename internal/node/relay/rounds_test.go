package relay_test

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
)

// countFrames counts the frames of the sampling protocol from one relay to another.
func (i *interceptor) countFrames(senderIndex, receiverIndex int) (count int) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for _, f := range i.sent {
		if f.kind >= relayproto.KindMiddleRequests && f.senderIndex == senderIndex && f.receiverIndex == receiverIndex {
			count++
		}
	}
	return count
}

func TestBlockCostsTwoFramesPerPeerBesideTwoHeartbeats(t *testing.T) {
	runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
		openAllPaths(t, c)
		for height, expected := range []int{2, 4, 4} {
			initialCount := links.countFrames(validPath.Middle, validPath.Entry)
			if height > 0 {
				c.DisperseBlock(c.NewBlock(uint64(height), 0))
			}
			time.Sleep(blockInterval)
			if count := links.countFrames(validPath.Middle, validPath.Entry) - initialCount; count != expected {
				t.Errorf("%d frames in interval %d, expected %d", count, height, expected)
			}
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
