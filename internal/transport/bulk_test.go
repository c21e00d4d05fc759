package transport_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/protocol/budget"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/internal/transport"
	"github.com/baltra/dasnet/internal/transport/netem"
)

func TestStalledBulkHandlerDelaysNoControlMessage(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		const messageSize, messageCount, windowSize = 64 << 10, 512, (budget.ReceiveWindowSize) / 12
		receiver, resume := c.newNode(0), make(chan struct{})
		var handledCount atomic.Int64
		receiver.Handle(kindCustom, messageSize, func(_ roster.NodeID, payload []byte) error {
			<-resume
			if expected := byte(handledCount.Add(1)); payload[0] != expected {
				t.Errorf("message %d arrived, expected %d", payload[0], expected)
			}
			return nil
		})
		receiver.Start()
		sender, payload := c.startNode(1), make([]byte, messageSize)
		for range messageCount {
			payload[0]++
			sender.Send(getStorageID(0), kindCustom, transport.PriorityLowCopied, payload)
		}
		synctest.Wait()
		sender.Send(getStorageID(0), kindData, transport.PriorityHigh, []byte("vote"))
		synctest.Wait()
		if len(receiver.messages) != 1 {
			t.Error("a high-priority message waits for the handler of low-priority messages")
		}
		if sentSize := messageSize*messageCount - sender.GetStatistics().QueuedBytes; sentSize > windowSize+messageSize {
			t.Errorf("the receiver holds %d bytes, expected at most the window of %d", sentSize, windowSize)
		}
		close(resume)
		synctest.Wait()
		if handledCount.Load() != messageCount {
			t.Errorf("%d messages handled, expected %d", handledCount.Load(), messageCount)
		}
	})
}

func TestSlowLinkDeliversAReplyAndReportsItsProgress(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		const replySize = 1 << 20
		caller := c.startNode(0)
		c.startNode(1).setLink(netem.Link{Send: netem.Direction{BitsPerSecond: 20_000}})
		var reportedSize atomic.Int64
		ctx := transport.WithReplyProgress(t.Context(), func(byteCount int) { reportedSize.Add(int64(byteCount)) })
		reply, err := caller.Request(ctx, getStorageID(1), kindEcho, make([]byte, replySize), replySize)
		if err != nil || len(reply) != replySize || reportedSize.Load() != replySize {
			t.Errorf("%d bytes received and %d reported, expected %d; error %v",
				len(reply), reportedSize.Load(), replySize, err)
		}
		time.Sleep(time.Minute)
	})
}

func TestOnlyAProducerHasAWindowOfAQuarterBlockInALargeRoster(t *testing.T) {
	network, keys := rostertest.NewNetwork(t, 200, 128)
	synctest.Test(t, func(t *testing.T) {
		const messageSize, messageCount = 1<<20 - 512, 32 // A message costs 1 MiB.
		c, resume := &cluster{t: t, network: network, keys: keys}, make(chan struct{})
		ids := [2]roster.NodeID{{Role: roster.RoleProducer}, {Role: roster.RoleRelay}}
		var nodes [2]*testNode
		var handledCount atomic.Int64
		for index, id := range ids {
			nodes[index] = c.newMember(id)
			nodes[index].Handle(kindCustom, messageSize, func(roster.NodeID, []byte) error {
				<-resume
				handledCount.Add(1)
				return nil
			})
			nodes[index].Start()
		}
		time.Sleep(5 * time.Second)
		for index, expectedCount := range []int{8, 1} {
			for range messageCount {
				nodes[index].Send(ids[1-index], kindCustom, transport.PriorityLow, make([]byte, messageSize))
			}
			synctest.Wait()
			requireEqual(t, "messages without credit from "+ids[index].String(), messageCount-nodes[index].GetStatistics().QueuedBytes>>20, expectedCount)
		}
		close(resume)
		synctest.Wait()
		requireEqual(t, "handled messages", handledCount.Load(), 2*messageCount)
	})
}
