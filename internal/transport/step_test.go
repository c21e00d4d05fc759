package transport_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/internal/transport"
)

// replyFrameSize is what a relay sends to one peer per block and hop at the reference load.
const replyFrameSize = 220_000

// countingConn counts the calls of Write.
type countingConn struct {
	net.Conn
	writeCount atomic.Int64
}

func (c *countingConn) Write(data []byte) (int, error) {
	c.writeCount.Add(1)
	return c.Conn.Write(data)
}

// startCountedRelays returns two relays, and the number of writes of counted since its handshake.
func (c *cluster) startCountedRelays() (peer, counted *testNode, writeCount *atomic.Int64) {
	counter := new(countingConn)
	c.wrapConn.Store(new(func(conn net.Conn) net.Conn {
		counter.Conn = conn
		return counter
	}))
	defer counter.writeCount.Store(0)
	return c.startNode(6), c.startNode(7), &counter.writeCount
}

func sendStep(sender *transport.Node, to roster.NodeID, replies []byte) {
	for range 3 {
		sender.Send(to, kindCustom, transport.PriorityDeferred, replies[:1000])
	}
	sender.Send(to, kindData, transport.PriorityLowCopied, replies)
}

func TestRelayStepIsOneWriteAndCarriesTheCredits(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		const stepCount = 20
		peer, counted, writeCount := c.startCountedRelays()
		for range stepCount {
			sendStep(counted.Node, peer.Self(), generateBytes(replyFrameSize))
			synctest.Wait()
			sendStep(peer.Node, counted.Self(), generateBytes(replyFrameSize))
			synctest.Wait()
		}
		requireEqual(t, "received steps", len(peer.messages), stepCount)
		requireEqual(t, "writes", writeCount.Load(), stepCount)
	})
}

func TestDeferredMessageLeavesWithTheNextWriteOrAtItsDeadline(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		peer, counted, writeCount := c.startCountedRelays()
		for priority, maxDelay := range map[transport.Priority]time.Duration{
			transport.PriorityBatched:     transport.MaxBatchDelay,
			transport.PriorityDeferred:    transport.MaxDeferral,
			transport.PriorityLowDeferred: transport.MaxDeferral,
		} {
			start := time.Now()
			for _, current := range []transport.Priority{priority, transport.PriorityLow, transport.PriorityDeferred, priority} {
				counted.Send(peer.Self(), kindData, current, generateBytes(100_000))
				synctest.Wait()
			}
			for _, expectedDelay := range []time.Duration{0, 0, maxDelay, maxDelay} {
				<-peer.messages
				requireEqual(t, "delay", time.Since(start), expectedDelay)
			}
			requireEqual(t, "writes", writeCount.Swap(0), 2)
		}
	})
}

func TestDeferredRequestAndItsReplyNeedNoWrite(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		peer, counted, writeCount := c.startCountedRelays()
		results, targets := make(chan error, 2), map[*testNode]*testNode{peer: counted, counted: peer}
		for caller, target := range targets {
			go func() {
				_, err := caller.Request(transport.WithDeferral(t.Context()), target.Self(), kindEcho, []byte{1}, 1)
				results <- err
			}()
		}
		for _, sender := range []*testNode{peer, counted, peer} {
			time.Sleep(time.Second)
			sender.Send(targets[sender].Self(), kindData, transport.PriorityHigh)
		}
		synctest.Wait()
		requireEqual(t, "replies", len(results), 2)
		requireNoError(t, errors.Join(<-results, <-results))
		requireEqual(t, "writes", writeCount.Load(), 1)
	})
}

// BenchmarkRelayStep sends one step from a relay to each of 63 others over loopback, and includes the receivers' time.
func BenchmarkRelayStep(b *testing.B) {
	network, keys := rostertest.NewNetwork(b, 6, 64)
	ids := network.ListNodes(roster.RoleRelay)
	events := make(chan struct{}, len(ids))
	var sender *transport.Node
	var senderAddress string
	for _, id := range ids {
		listener, err := new(net.ListenConfig).Listen(b.Context(), "tcp", "127.0.0.1:0")
		requireNoError(b, err)
		node, err := transport.NewNode(transport.Config{
			Network: network, Key: keys[id], Listener: listener,
			Dial: func(ctx context.Context, protocol, address string) (net.Conn, error) {
				if address != network.Relays[0].Address {
					return nil, errors.New("connection refused")
				}
				return new(net.Dialer).DialContext(ctx, protocol, senderAddress)
			},
		})
		requireNoError(b, err)
		b.Cleanup(node.Close)
		if sender == nil {
			sender, senderAddress = node, listener.Addr().String()
			sender.OnLinkChange(func(roster.NodeID, bool) { events <- struct{}{} })
		}
		node.Handle(kindData, replyFrameSize, func(roster.NodeID, []byte) error {
			events <- struct{}{}
			return nil
		})
		node.Start()
	}
	waitForPeers := func() {
		for range ids[1:] {
			<-events
		}
	}
	waitForPeers()
	replies := generateBytes(replyFrameSize)
	for b.Loop() {
		for _, id := range ids[1:] {
			sendStep(sender, id, replies)
		}
		waitForPeers()
	}
}
