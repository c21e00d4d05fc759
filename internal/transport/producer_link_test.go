package transport_test

import (
	"slices"
	"testing"
	"testing/synctest"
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

func TestSecondProducerProcessGetsNoLinkWhileTheFirstAnswers(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		const majorityCount = 7
		for index := 1; index < majorityCount; index++ {
			c.startNode(index)
		}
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
		first.Close()
		time.Sleep(16 * time.Second)
		requireEcho(t, second, server)
	})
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

func TestProducerProcessesThatSplitTheServersConverge(t *testing.T) {
	for _, firstCount := range []int{2, 6, 7} {
		runCluster(t, func(t *testing.T, c *cluster) {
			const serverCount = 12
			first, second := c.newMember(producerID), c.newMember(producerID)
			c.listeners.Delete(c.network.Producer.Address)
			for index := range serverCount {
				if c.startNode(index); index == firstCount-1 {
					first.Start()
					synctest.Wait()
				}
			}
			second.Start()
			synctest.Wait()
			requireEqual(t, "links of the second process", second.GetStatistics().MemberLinkCount, serverCount-firstCount)
			time.Sleep(time.Minute)
			synctest.Wait()
			linkCount := max(first.GetStatistics().MemberLinkCount, second.GetStatistics().MemberLinkCount)
			requireEqual(t, "links of the process with the most", linkCount, serverCount)
		})
	}
}

func TestPartitionedProducerProcessReleasesItsServers(t *testing.T) {
	t.Run("Minority", func(t *testing.T) { checkPartitionedProducerProcess(t, 0) })
	t.Run("MajorityWithoutAQuorum", func(t *testing.T) { checkPartitionedProducerProcess(t, 6) })
}

func checkPartitionedProducerProcess(t *testing.T, reachableRelayCount int) {
	runCluster(t, func(t *testing.T, c *cluster) {
		const serverCount, reachableCount = 12, 3
		complete := c.network
		partial := *complete
		partial.Storage, partial.Relays = slices.Clone(complete.Storage), slices.Clone(complete.Relays)
		for _, members := range [][]roster.Member{partial.Storage[reachableCount:], partial.Relays[reachableRelayCount:]} {
			for index := range members {
				members[index].Address = "unreachable.test:1"
			}
		}
		c.network = &partial
		partitioned := c.newMember(producerID)
		c.network = complete
		connected := c.newMember(producerID)
		c.listeners.Delete(c.network.Producer.Address)
		for index := range serverCount {
			c.startNode(index)
		}
		partitioned.Start()
		synctest.Wait()
		requireEqual(t, "links of the partitioned process", partitioned.GetStatistics().MemberLinkCount, reachableCount+reachableRelayCount)
		connected.Start()
		time.Sleep(time.Minute)
		synctest.Wait()
		requireEqual(t, "links of the connected process", connected.GetStatistics().MemberLinkCount, serverCount)
	})
}

func TestProducerProcessThatCannotStartReleasesItsServers(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		blocked, restarted := c.newMember(producerID), c.newMember(producerID)
		c.listeners.Delete(c.network.Producer.Address)
		runningIndices := []int{0, 1, 2, 3, 6, 7, 8, 9}
		for _, index := range runningIndices {
			c.startNode(index)
		}
		blocked.RequireStartQuorum(true)
		blocked.Start()
		time.Sleep(time.Minute)
		requireEqual(t, "links of the blocked process", blocked.GetStatistics().MemberLinkCount, len(runningIndices))
		restarted.Start()
		time.Sleep(time.Minute)
		synctest.Wait()
		requireEqual(t, "links of the restarted process", restarted.GetStatistics().MemberLinkCount, len(runningIndices))
	})
}

func TestProbesOfOneServerDoNotKeepTheProducerFromOthers(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		const serverCount = 12
		faulty, producer := c.startNode(0), c.startProducer()
		for second := range 60 {
			time.Sleep(time.Second)
			_, _ = faulty.Request(t.Context(), producerID, 255, nil, 0)
			for index := 1; second == 15 && index < serverCount; index++ {
				c.startNode(index)
			}
		}
		synctest.Wait()
		requireEqual(t, "links of the producer", producer.GetStatistics().MemberLinkCount, serverCount)
	})
}

func TestProducerStopsYieldingOnceItReachesAWitnessQuorum(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		const serverCount = 12
		c.startNode(0)
		first := c.startProducer()
		time.Sleep(11 * time.Second)
		second := c.startProducer()
		time.Sleep(time.Second)
		second.Close()
		for index := 1; index < serverCount; index++ {
			first.Redial(c.startNode(index).Self())
		}
		time.Sleep(time.Second)
		requireEqual(t, "links of the producer", first.GetStatistics().MemberLinkCount, serverCount)
	})
}

// One of the linked servers has not caught up, so the process never gets its start quorum.
func TestProducerProcessThatCannotStartDespiteItsLinksReleasesItsServers(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		blocked, restarted := c.newMember(producerID), c.newMember(producerID)
		c.listeners.Delete(c.network.Producer.Address)
		for _, index := range []int{0, 1, 2, 3, 4, 6, 7, 8, 9} {
			c.startNode(index)
		}
		blocked.RequireStartQuorum(true)
		blocked.SetStarting(true)
		blocked.Start()
		time.Sleep(time.Minute)
		restarted.Start()
		time.Sleep(time.Minute)
		synctest.Wait()
		requireEqual(t, "links of the restarted process", restarted.GetStatistics().MemberLinkCount, 9)
	})
}

func TestBlockedProducerProcessesAlternateUntilOneHasStarted(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		const serverCount, startSeconds = 12, 8
		processes := []*testNode{c.newMember(producerID), c.newMember(producerID)}
		c.listeners.Delete(c.network.Producer.Address)
		for index := range serverCount {
			c.startNode(index)
		}
		for _, process := range processes {
			process.SetStarting(true)
			process.Start()
			time.Sleep(time.Second)
		}
		for turn := range 6 {
			for linkedSeconds, deadline := 0, time.Now().Add(5*time.Minute); linkedSeconds < startSeconds; linkedSeconds++ {
				time.Sleep(time.Second)
				if processes[turn%2].GetStatistics().MemberLinkCount < serverCount {
					linkedSeconds = -1
				}
				if time.Now().After(deadline) {
					t.Fatalf("turn %d: process %d never had all links for %d s", turn, turn%2, startSeconds)
				}
			}
		}
		processes[1].SetStarting(false)
		for range 10 {
			time.Sleep(20 * time.Second)
			requireEqual(t, "links of the started process", processes[1].GetStatistics().MemberLinkCount, serverCount)
		}
	})
}
