package transport_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
)

// startStalledNodes starts the nodes from index 2 on, whose handlers of kindCustom block for 10 s and then close the link.
func (c *cluster) startStalledNodes(count int) (ids []roster.NodeID) {
	for index := range count {
		node := c.startNode(2 + index)
		node.Handle(kindCustom, transport.MaxFrameSize, func(roster.NodeID, []byte) error {
			timing.Sleep(c.t.Context(), 10*time.Second)
			return errors.New("stalled")
		})
		ids = append(ids, node.Self())
	}
	return ids
}

func TestStalledPeersShareOneLimitAndYieldItToOthers(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		sender, healthy := c.startNode(0), c.startNode(1)
		payload := make([]byte, 1<<20)
		for index, stalled := range c.startStalledNodes(4) {
			for _, priority := range []transport.Priority{transport.PriorityLowCopied, transport.PriorityHigh} {
				for sender.Send(stalled, kindCustom, priority, payload) {
					synctest.Wait()
				}
			}
			if queuedBytes := sender.GetStatistics().QueuedBytes; queuedBytes > 128<<20 {
				t.Fatalf("%d MiB are queued for %d stalled peers, expected at most 128", queuedBytes>>20, index+1)
			}
			size := 16 << 10
			if index == 0 {
				size = 32 << 20
			}
			requireEqual(t, "Send to the healthy peer", sender.Send(healthy.Self(), kindData, transport.PriorityHigh, make([]byte, size)), true)
			requireEqual(t, "message length", len(<-healthy.messages), size)
		}
		time.Sleep(3 * time.Second)
		requireEqual(t, "Send at the limit", sender.Send(healthy.Self(), kindData, transport.PriorityLow, make([]byte, 8<<20)), true)
		requireEqual(t, "message length", len(<-healthy.messages), 8<<20)
		requireEqual(t, "evictions", sender.getDropCount("slow_reader"), 1)
	})
}

func TestPayloadQueuedForManyPeersCountsOnce(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		sender, payload := c.startNode(0), make([]byte, 40<<20)
		for _, stalled := range c.startStalledNodes(8) {
			sender.Send(stalled, kindCustom, transport.PriorityHigh)
			requireEqual(t, "Send", sender.Send(stalled, kindCustom, transport.PriorityLow, payload), true)
		}
	})
}

func TestSentAndDiscardedFramesReleaseTheirBytes(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		sender, healthy := c.startNode(0), c.startNode(1)
		for _, stalled := range c.startStalledNodes(4) {
			sender.Send(stalled, kindCustom, transport.PriorityHigh)
			for _, peer := range []roster.NodeID{stalled, healthy.Self()} {
				requireEqual(t, "Send", sender.Send(peer, kindCustom, transport.PriorityLow, make([]byte, 40<<20)), true)
			}
			time.Sleep(11 * time.Second)
		}
		requireEqual(t, "evictions", sender.getDropCount("slow_reader"), 0)
	})
}

func TestQueuedRepliesDoNotExcludeMessages(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		server, healthy := c.startNode(0), c.startNode(1)
		stalled := c.startStalledNodes(1)[0]
		server.Send(stalled, kindCustom, transport.PriorityHigh)
		server.Send(stalled, kindCustom, transport.PriorityLow, make([]byte, 48<<20))
		serveLargeReplies(server, 40<<20)
		requireNoError(t, c.dialRawSession(server).WriteRecord(encodeRequestHeader(kindCustom, 1, 0)))
		synctest.Wait()
		requireEqual(t, "Send", server.Send(healthy.Self(), kindCustom, transport.PriorityLow, make([]byte, 40<<20)), true)
		synctest.Wait()
		requireEqual(t, "anonymous links", server.GetStatistics().AnonymousLinkCount, 0)
		requireEqual(t, "member connected", server.IsConnected(stalled), true)
	})
}

// startSlowNodes starts count nodes from firstIndex on, which handle one message of kindCustom per interval.
func (c *cluster) startSlowNodes(firstIndex, count int, interval time.Duration) (ids []roster.NodeID) {
	for index := range count {
		node := c.startNode(firstIndex + index)
		node.Handle(kindCustom, transport.MaxFrameSize, func(roster.NodeID, []byte) error {
			timing.Sleep(c.t.Context(), interval)
			return nil
		})
		ids = append(ids, node.Self())
	}
	return ids
}

// fillQueues sends messages of 1 MiB to each of peers in turn, until the budget refuses one.
func fillQueues(sender *testNode, peers ...roster.NodeID) {
	for index := 0; sender.Send(peers[index%len(peers)], kindCustom, transport.PriorityLow, make([]byte, 1<<20)); index++ {
		synctest.Wait()
	}
}

func TestFullQueuesCloseAStalledLinkButNoneOfThoseThatShareABacklog(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		sender, idle := c.startNode(0), c.startNode(6)
		stalled, running := c.startSlowNodes(1, 1, time.Hour)[0], c.startSlowNodes(2, 4, 120*time.Millisecond)
		for range 24 { // The window takes 22 of them.
			sender.Send(stalled, kindCustom, transport.PriorityLow, make([]byte, 1<<20))
		}
		fillQueues(sender, running...)
		time.Sleep(2100 * time.Millisecond)
		requireEqual(t, "Send beyond the limit", sender.Send(idle.Self(), kindData, transport.PriorityLow, make([]byte, 48<<20)), false)
		synctest.Wait()
		requireEqual(t, "evictions", sender.getDropCount("slow_reader"), 1)
		for _, peer := range running {
			requireEqual(t, "link events of a running peer", sender.getEventCount(peer), 1)
		}
	})
}

func TestPeersThatReadSlowlyYieldTheLimitToOthers(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		sender, healthy := c.startNode(0), c.startSlowNodes(3, 3, 0)
		fillQueues(sender, c.startSlowNodes(1, 2, 120*time.Millisecond)...)
		time.Sleep(2100 * time.Millisecond)
		requireEqual(t, "Send at the limit", sender.Send(healthy[0], kindCustom, transport.PriorityLow, make([]byte, 48<<20)), true)
		requireEqual(t, "evictions", sender.getDropCount("slow_reader"), 1)
	})
}
