package transport_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
)

// waitForAllLinks returns once one of processes has had linkCount links for as long as a start takes.
func waitForAllLinks(t *testing.T, processes []*testNode, linkCount int, timeout time.Duration) {
	t.Helper()
	const startSeconds = 5
	linkedSeconds := make([]int, len(processes))
	for start := time.Now(); time.Since(start) < timeout; time.Sleep(time.Second) {
		for index, process := range processes {
			if linkedSeconds[index]++; process.GetStatistics().MemberLinkCount < linkCount {
				linkedSeconds[index] = 0
			} else if linkedSeconds[index] > startSeconds {
				t.Logf("one of %d processes has all links after %.0f s", len(processes), time.Since(start).Seconds())
				return
			}
		}
	}
	t.Fatalf("none of %d processes had %d links for %d s within %s", len(processes), linkCount, startSeconds, timeout)
}

func TestBlockedProducerProcessesConvergeWhenServersReturn(t *testing.T) {
	network, keys := rostertest.NewNetwork(t, 9, 9)
	for _, processCount := range []int{2, 3} {
		for _, interval := range []time.Duration{0, 4 * time.Second, 15 * time.Second} {
			t.Run(fmt.Sprintf("%dProcesses/%s", processCount, interval), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					checkConvergenceAfterOutage(t, &cluster{t: t, network: network, keys: keys}, processCount, interval)
				})
			})
		}
	}
}

func checkConvergenceAfterOutage(t *testing.T, c *cluster, processCount int, interval time.Duration) {
	startQuorum := []int{0, 1, 2, 3, 4, 5, 9, 10, 11, 12, 13, 14, 15}
	var processes, servers []*testNode
	for range processCount {
		processes = append(processes, c.newMember(producerID))
	}
	c.listeners.Delete(c.network.Producer.Address)
	for _, index := range startQuorum[:len(startQuorum)-1] {
		servers = append(servers, c.startNode(index))
	}
	for _, process := range processes {
		process.SetStarting(true)
		process.Start()
		time.Sleep(50 * time.Second)
	}
	for _, server := range servers {
		server.Close()
	}
	for _, index := range rand.New(rand.NewPCG(uint64(processCount), uint64(interval))).Perm(len(startQuorum)) {
		time.Sleep(interval)
		c.startNode(startQuorum[index])
	}
	waitForAllLinks(t, processes, len(startQuorum), 90*time.Second)
	// The others cannot start, and must not lock out the first. Three processes take turns in random order.
	waitForAllLinks(t, processes[:1], len(startQuorum), 2*time.Hour)
}
