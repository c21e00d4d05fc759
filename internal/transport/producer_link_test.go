package transport_test

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
)

var producerID = roster.NodeID{Role: roster.RoleProducer}

func (c *cluster) startProducer() *testNode {
	n := c.newMember(producerID)
	n.Start()
	return n
}

func TestSecondProducerProcessGetsNoLinkUntilTheFirstYieldsOrEnds(t *testing.T) {
	for _, isYielding := range []bool{false, true} {
		runCluster(t, func(t *testing.T, c *cluster) {
			server, first := c.startNode(0), c.startProducer()
			time.Sleep(time.Second)
			second := c.startProducer()
			for range 600 {
				if _, err := second.Request(t.Context(), server.Self(), kindEcho, nil, 0); err == nil {
					t.Fatal("the server answered the second process")
				}
				second.Send(server.Self(), kindData, transport.PriorityHigh)
				time.Sleep(100 * time.Millisecond)
			}
			requireEqual(t, "messages of the second process", len(server.messages), 0)
			requireEqual(t, "link events of the first process", first.getEventCount(server.Self()), 1)
			if first.SetYielding(isYielding); !isYielding {
				first.Close()
			}
			time.Sleep(16 * time.Second)
			requireEcho(t, second, server)
		})
	}
}

func TestRestartedProducerReplacesAHalfOpenLink(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		server, crashed := c.startNode(0), c.startProducer()
		time.Sleep(time.Second)
		crashed.setLink(blockedLink)
		crashed.Close()
		restarted := c.startProducer()
		time.Sleep(3 * time.Second)
		requireEqual(t, "link events", server.getEventCount(producerID), 3)
		requireEcho(t, restarted, server)
	})
}
