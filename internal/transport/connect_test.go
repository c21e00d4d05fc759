package transport_test

import (
	"context"
	"io"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/internal/transport"
	"github.com/baltra/dasnet/internal/transport/netem"
)

func TestSimultaneousDialsYieldOneLinkThatSurvivesIdleness(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		var nodes []*testNode
		for index := range 6 {
			nodes = append(nodes, c.newNode(index))
		}
		for _, node := range nodes {
			node.Start()
		}
		time.Sleep(time.Second)
		for index, node := range nodes {
			initialBytes := node.GetStatistics().SentBytes
			time.Sleep(time.Minute)
			for _, peer := range nodes[:index] {
				requireEqual(t, "link events at both ends", node.getEventCount(peer.Self())+peer.getEventCount(node.Self()), 2)
			}
			const peerCount, keepaliveCount, keepaliveSize = 5, 3, 18
			requireEqual(t, "sent bytes", node.GetStatistics().SentBytes-initialBytes, peerCount*keepaliveCount*keepaliveSize)
		}
	})
}

func TestBusyLinkSendsNoKeepalive(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		receiver, sender := c.startNode(0), c.startNode(1)
		for range 10 {
			sender.Send(receiver.Self(), kindData, transport.PriorityHigh)
			time.Sleep(4 * time.Second)
		}
		requireEqual(t, "sent bytes", sender.GetStatistics().SentBytes, 10*28)
	})
}

func TestRestartedNodeReplacesHalfOpenLinksImmediately(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		lower, higher, crashed := c.startNode(0), c.startNode(2), c.startNode(1)
		// As after a power loss, the peers see no end of stream.
		crashed.setLink(blockedLink)
		crashed.Close()
		synctest.Wait()
		requireEqual(t, "half-open link", lower.IsConnected(crashed.Self()), true)
		restarted := c.startNode(1)
		for _, peer := range []*testNode{lower, higher} {
			requireEqual(t, "link events", peer.getEventCount(restarted.Self()), 3)
			requireEcho(t, peer, restarted)
		}
	})
}

func TestDialsBackOffWhilePeersAreDown(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		node := c.startNode(0)
		time.Sleep(time.Second)
		requireEqual(t, "dials in the first second", c.dialCount.Load(), 12)
		time.Sleep(159 * time.Second)
		// Three dials during the ramp, then one per 8 to 16 s.
		if perPeer := c.dialCount.Load() / 12; perPeer < 10 || perPeer > 24 {
			t.Errorf("%d dials per peer, expected 10 to 24", perPeer)
		}
		requireEcho(t, c.startNode(1), node)
	})
}

func TestLinkTimesOutInPartitionAndReturnsAfterIt(t *testing.T) {
	for name, link := range map[string]netem.Link{"two-way": blockedLink, "one-way": {Send: blockedLink.Send}} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *cluster) {
				first, second := c.startNode(0), c.startNode(1)
				first.setLink(link)
				second.setLink(netem.Link{Send: link.Receive, Receive: link.Send})
				start := time.Now()
				_, err := second.Request(t.Context(), first.Self(), kindEcho, nil, 0)
				requireError(t, err, transport.ErrNotConnected)
				requireEqual(t, "time until the request failed", time.Since(start), 40*time.Second)
				time.Sleep(100 * time.Second)
				requireEqual(t, "connected", first.IsConnected(second.Self()), false)
				first.setLink(netem.Link{})
				second.setLink(netem.Link{})
				time.Sleep(time.Second)
				requireEcho(t, first, second)
			})
		})
	}
}

func TestHandshakeRefusesWrongNetworkKeyOrNode(t *testing.T) {
	otherKeys, _ := rostertest.NewNetwork(t, 6, 6)
	runCluster(t, func(t *testing.T, c *cluster) {
		c.startNode(0)
		otherID := *c.network
		otherID.ID[0] ^= 1
		otherKeys.ID = c.network.ID
		dialFirst := func(ctx context.Context, network, _ string) (net.Conn, error) {
			return c.dial(ctx, network, c.network.Storage[0].Address)
		}
		for expected, reader := range map[string]*transport.Reader{
			"network ID":           transport.NewReader(&otherID, dialFirst),
			"another producer key": transport.NewReader(otherKeys, dialFirst),
			"expected storage-1":   transport.NewReader(c.network, dialFirst),
		} {
			_, err := reader.Request(t.Context(), getStorageID(1), kindEcho, nil, 0)
			reader.Close()
			requireError(t, err, transport.ErrNotConnected)
			if !strings.Contains(err.Error(), expected) {
				t.Errorf("error %q lacks %q", err, expected)
			}
		}
	})
}

func TestSilentConnectionsAreEvictedAndTimeOut(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		server := c.startNode(0)
		var conn net.Conn
		const connectionCount, handshakeLimit = 300, 12 + 256
		for range connectionCount {
			var err error
			conn, err = c.dial(t.Context(), "tcp", c.network.Storage[0].Address)
			requireNoError(t, err)
		}
		time.Sleep(time.Second)
		requireEqual(t, "evicted handshakes", server.getDropCount("handshake_failed"), connectionCount-handshakeLimit)
		requireEcho(t, c.newReader(), server)
		_, err := conn.Read(make([]byte, 1))
		requireError(t, err, io.EOF)
		requireEqual(t, "failed handshakes", server.getDropCount("handshake_failed"), connectionCount)
	})
}
