package dispersal

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
)

func TestGossipAndAntiEntropyBetweenRelaysNeedNoWrites(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		const roundCount, unknownKind = 8, 255
		c.hub.Partition(c.network.ListNodes(roster.RoleRelay))
		c.excludeNodes(6)
		// runRounds stands for the relays' rounds, and returns the writes between relays so far.
		runRounds := func() (writeCount uint64) {
			for range roundCount {
				for _, n := range c.nodes {
					n.peers.SendControl(n.peers.Relays, unknownKind, nil)
				}
				time.Sleep(2 * time.Second)
			}
			for _, n := range c.nodes {
				writeCount += getStatistics(n.runtime).RelayWriteCount
			}
			return writeCount
		}
		initialCount := runRounds()
		record := c.certifyHeader(c.signHeader(1, 0))
		for _, n := range c.nodes {
			n.RestoreHeader(record.Header)
			requireNoError(t, n.handleRecord(producerID, dispersalproto.EncodeRecord(record)))
		}
		if writeCount := runRounds() - initialCount; writeCount != roundCount*6*5 {
			t.Errorf("%d writes, expected only the %d of the rounds", writeCount, roundCount*6*5)
		}
	})
}
