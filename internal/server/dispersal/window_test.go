package dispersal

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
)

func TestBlocksOfABurstStartInHeightOrderAfterACertificateOrTimeout(t *testing.T) {
	runCluster(t, 6, func(_ *testing.T, c *cluster) {
		c.hub.Partition(c.network.ListNodes(roster.RoleStorage)) // Relays then receive headers but no rows.
		c.excludeNodes(6)
		first := c.newBlock(1, 8<<20)
		second, third := c.signSquare(2, first.extended), c.signSquare(3, first.extended)
		requireStartedCount := func(expected int) {
			c.waitForNodes("has only the started headers", 0, func(n *testNode) bool {
				for index, block := range []testBlock{first, second, third} {
					if _, found := n.ledger.Get(block.hash); found != (index < expected) {
						return false
					}
				}
				return true
			})
		}
		for attempt := range 2 {
			for _, block := range []testBlock{first, third, second} {
				c.sender.Disperse(block.header, block.extended, attempt)
			}
		}
		time.Sleep(time.Second)
		requireStartedCount(1)
		c.nodes[0].PublishCertificate(first.hash, c.certifyHeader(first.header).Certificate)
		time.Sleep(3*time.Second - time.Millisecond) // Three times as long as that certificate took.
		requireStartedCount(2)
		time.Sleep(time.Millisecond)
		requireStartedCount(3)
	})
}

func TestBacklogWaitsForTheBlockThatLackedAQuorum(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		c.hub.Partition(c.network.ListNodes(roster.RoleStorage)[:3])
		stalled := c.newBlock(1, 1024)
		c.sender.Disperse(stalled.header, stalled.extended, 0)
		time.Sleep(time.Minute)
		c.hub.Heal()
		for c.network.CountNodes(roster.RoleStorage, c.sender.runtime.Mesh.IsConnected) < c.network.Quorum() {
			time.Sleep(10 * time.Millisecond)
		}
		synctest.Wait()
		next := c.signSquare(2, stalled.extended)
		c.sender.Disperse(next.header, next.extended, 0)
		if !c.sender.IsWaiting(next.hash) {
			t.Fatal("height 2 has started, expected it to wait for height 1")
		}
		time.Sleep(minWindowDuration + time.Millisecond)
		if c.sender.IsWaiting(next.hash) {
			t.Errorf("height %d still waits after %v", next.header.Height, minWindowDuration)
		}
	})
}
