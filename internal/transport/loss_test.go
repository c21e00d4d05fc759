package transport_test

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/transport"
)

// droppedConn is a flow that a firewall forgets: once isDropped is set, no data and no end of stream passes.
type droppedConn struct {
	net.Conn
	isDropped, isClosed atomic.Bool
}

func (c *droppedConn) Write(data []byte) (int, error) {
	if c.isDropped.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func (c *droppedConn) Read(data []byte) (int, error) {
	for {
		if count, err := c.Conn.Read(data); err != nil || !c.isDropped.Load() {
			return count, err
		}
	}
}

func (c *droppedConn) Close() error {
	c.isClosed.Store(true)
	return c.SetReadDeadline(time.Now())
}

// startDroppablePair returns two nodes and their first connection. arbiter is its listener.
func (c *cluster) startDroppablePair() (arbiter, dialer *testNode, flow *droppedConn) {
	flow = new(droppedConn)
	c.wrapConn.Store(new(func(conn net.Conn) net.Conn {
		flow.Conn = conn
		return flow
	}))
	defer c.wrapConn.Store(nil)
	return c.startNode(0), c.startNode(1), flow
}

func TestBothEndsReplaceASilentlyDroppedLink(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		arbiter, dialer, flow := c.startDroppablePair()
		flow.isDropped.Store(true)
		time.Sleep(41 * time.Second)
		requireEqual(t, "closed", flow.isClosed.Load(), true)
		requireEqual(t, "link events at both ends", arbiter.getEventCount(dialer.Self())+dialer.getEventCount(arbiter.Self()), 6)
		requireEcho(t, dialer, arbiter)
	})
}

func TestDialReplacesALinkThatOnlyTheDialerHasClosed(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		arbiter, dialer, flow := c.startDroppablePair()
		time.Sleep(21 * time.Second)
		flow.isDropped.Store(true)
		requireNoError(t, flow.Close()) // As the kernel does when data stays unacknowledged.
		time.Sleep(time.Second)
		requireEcho(t, dialer, arbiter)
	})
}

func TestOneRestoredLinkEndsEveryBackoff(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		var nodes []*testNode
		for index := range 12 {
			nodes = append(nodes, c.startNode(index))
			nodes[index].Handle(kindCustom, 0, nil)
		}
		// An oversized message closes each link, and dials then fail at once, as without a route.
		c.wrapConn.Store(new(func(conn net.Conn) net.Conn {
			_ = conn.Close()
			return conn
		}))
		for index, node := range nodes {
			for _, peer := range nodes[:index] {
				node.Send(peer.Self(), kindCustom, transport.PriorityHigh, []byte{0})
			}
		}
		time.Sleep(time.Minute)
		requireEqual(t, "links in the partition", nodes[0].GetStatistics().MemberLinkCount, 0)
		c.wrapConn.Store(nil)
		nodes[0].Redial(nodes[1].Self())
		time.Sleep(time.Second)
		for _, node := range nodes {
			requireEqual(t, "links after the partition", node.GetStatistics().MemberLinkCount, len(nodes)-1)
		}
	})
}
