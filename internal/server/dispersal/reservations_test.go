package dispersal

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
	"github.com/baltra/dasnet/internal/server/reservation"
)

func (c *cluster) storeReservation(t *testing.T, record reservation.Record, nodes []*testNode) {
	records := []reservation.Record{record.Sign(c.producer.Network, c.producer.Key)}
	for _, n := range nodes {
		isStored, err := reservation.StoreRecords(t.Context(), c.producer.Mesh, n.runtime.Self, records)
		if !isStored {
			t.Fatalf("%v did not store height %d: %v", n.runtime.Self, record.Height, err)
		}
	}
}

func (c *cluster) countReservations(t *testing.T, n *testNode) (int, error) {
	collector := reservation.NewCollector(c.producer.Mesh, c.producer.Network, 0)
	err := collector.FetchRecords(t.Context(), n.runtime.Self)
	return len(collector.ListRecords()), err
}

func TestReservationsSurviveTheReplacementOfEveryDiskInTurn(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		nodes := slices.Clone(c.nodes)
		c.storeReservation(t, reservation.Record{Height: 1, IsDelivered: true}, slices.Concat(nodes[:4], nodes[6:10]))
		c.storeReservation(t, reservation.Record{Height: 2}, nodes[:4])
		for index, n := range nodes {
			n.stop()
			nodes[index] = c.startNode(n.runtime.Self, t.TempDir())
			time.Sleep(syncTimeout)
		}
		for _, n := range nodes {
			n.stop()
		}
		for index, n := range nodes {
			nodes[index] = c.startNode(n.runtime.Self, n.runtime.DataDirectory)
		}
		time.Sleep(syncTimeout)
		for _, n := range nodes {
			if count, err := c.countReservations(t, n); count != 2 {
				t.Errorf("%v lists %d records with error %v, expected 2", n.runtime.Self, count, err)
			}
		}
	})
}

func TestStorageNodeListsNoReservationsUntilItIsCurrent(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		for _, n := range c.nodes {
			n.stop()
		}
		n := c.startNode(c.nodes[0].runtime.Self, t.TempDir())
		time.Sleep(2 * syncTimeout)
		if count, err := c.countReservations(t, n); err == nil {
			t.Errorf("an empty disk lists %d records without a start quorum, expected an error", count)
		}
	})
}

// All headers are pruned or erased, and one server still has a reservation, above which the producer continues.
func TestServersWithoutAHeadAcceptTheHeightThatTheProducerReserved(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		const height = 1000
		c.storeReservation(t, reservation.Record{Height: height, Hash: c.newBlock(height, smallBlockLength).hash}, c.nodes[:6])
		c.commitBlock(height, smallBlockLength)
	})
}

func TestServerCopiesTheProducersReservationsOnANewLink(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		record := reservation.Record{Height: 1, IsDelivered: true}.Sign(c.producer.Network, c.producer.Key)
		reservation.ServeCopies(c.producer.Mesh, reservation.OpenTable(t.TempDir(), c.producer.Logger), []reservation.Record{record})
		c.nodes[0].stop()
		n := c.startNode(c.nodes[0].runtime.Self, c.nodes[0].runtime.DataDirectory)
		time.Sleep(syncTimeout)
		if count, err := c.countReservations(t, n); count != 1 {
			t.Errorf("the server lists %d records with error %v, expected 1", count, err)
		}
	})
}

// The servers are as after a loss of all disks and the restore of one old backup. The producer has no joint certificate.
func TestServersWithAnOldHeadAcceptTheProducersNextHeight(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		c.commitBlock(2, smallBlockLength)
		latest, block := c.certifyHeader(c.signHeader(100_000, 0)), c.newBlock(100_001, smallBlockLength)
		for _, n := range c.nodes {
			c.sendFromProducer(n, KindRecord, EncodeRecord(latest))
		}
		c.storeReservation(t, reservation.Record{Height: block.header.Height, Hash: block.hash}, c.nodes)
		c.sender.Disperse(block.header, block.extended, 0)
		time.Sleep(10 * time.Second)
		var violation error
		if !block.isVerifiedBy(c.nodes[0]) {
			violation = errors.New("servers refuse the height after the producer's latest certificate")
		}
		knownissuetest.ExpectFailure(t, violation)
	})
}
