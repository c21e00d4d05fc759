package voting_test

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/header/headertest"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/dispersal"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/server/voting"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/store/shardstore"
	"github.com/baltra/dasnet/internal/transport"
)

// relayCluster has 6 storage nodes, and 6 relays that run only a Replica and a RelayCertifier. The relay quorum is 3.
type relayCluster struct {
	*storagetest.Cluster
	t      *testing.T
	relays map[roster.NodeID]*testRelay
}

type testRelay struct {
	*voting.RelayCertifier
	replica *dispersal.Replica

	lock sync.Mutex
	// jointHeights lists the heights passed to OnJointCertificate, in order.
	jointHeights []uint64
}

func (r *testRelay) listJointHeights() []uint64 {
	r.lock.Lock()
	defer r.lock.Unlock()
	return slices.Clone(r.jointHeights)
}

// runRelayTest runs test in simulated time, with the first relayCount relays started.
func runRelayTest(t *testing.T, relayCount int, test func(*testing.T, *relayCluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := &relayCluster{storagetest.NewCluster(t, 6), t, make(map[roster.NodeID]*testRelay)}
		c.StartNodes(c.Network.ListNodes(roster.RoleProducer, roster.RoleStorage)...)
		c.startRelays(c.Relays...)
		c.WaitUntilReady(c.Storage...)
		c.StopNodes(c.Relays[relayCount:]...)
		test(t, c)
	})
}

func (c *relayCluster) startRelays(nodes ...roster.NodeID) {
	for _, node := range nodes {
		c.StartCustomNode(node, c.createRelayTasks)
	}
}

func (c *relayCluster) createRelayTasks(runtime *service.Runtime) []func(context.Context) error {
	shards, err := shardstore.Open(c.GetPath(runtime.Self, "shards"), shardstore.Options{})
	c.RequireNoError(err)
	relay := new(testRelay)
	relay.replica, err = dispersal.NewReplica(runtime, shards, dispersal.Events{
		OnBlock:       func(record ledger.Record, _ *square.Square) { relay.HandleBlock(record) },
		OnCertificate: func(record ledger.Record) { relay.HandleCertificate(record) },
		OnJointCertificate: func(record ledger.Record) {
			if err := record.JointCertificate.VerifyJoint(c.Network, record.Header.Hash()); err != nil {
				c.t.Errorf("%s stored an invalid joint certificate: %v", runtime.Self, err)
			}
			relay.lock.Lock()
			defer relay.lock.Unlock()
			relay.jointHeights = append(relay.jointHeights, record.Header.Height)
		},
	})
	c.RequireNoError(err)
	relay.RelayCertifier = voting.NewRelayCertifier(runtime, relay.replica)
	c.relays[runtime.Self] = relay
	return []func(context.Context) error{relay.replica.Run, relay.Run}
}

// expectJointHeights requires exactly one event at each of nodes for each of expected, which is sorted.
func (c *relayCluster) expectJointHeights(nodes []roster.NodeID, expected ...uint64) {
	c.t.Helper()
	for _, node := range nodes {
		actual := c.relays[node].listJointHeights()
		if !slices.Equal(slices.Sorted(slices.Values(actual)), expected) {
			c.t.Errorf("%s reported joint certificates at heights %v, expected %v", node, actual, expected)
		}
	}
}

func (c *relayCluster) sendToRelays(from roster.NodeID, kind transport.Kind, payload []byte) {
	for _, node := range c.Relays {
		if node != from {
			c.GetRuntime(from).Mesh.Send(node, kind, transport.PriorityHigh, payload)
		}
	}
}

// forgeStorageCertificate gives every relay a storage certificate for a block that nobody has.
func (c *relayCluster) forgeStorageCertificate(height uint64) ledger.Record {
	block := c.NewBlock(height, 0)
	record := ledger.Record{Header: block.Header, Certificate: headertest.Certify(c.t, c.Network, c.Keys, block.Hash)}
	c.sendToRelays(c.Storage[0], dispersalproto.KindRecord, dispersalproto.EncodeRecord(record))
	return record
}

// deliveryTime is shorter than every timeout of voting, repair and anti-entropy.
const deliveryTime = 50 * time.Millisecond

func TestHalfOfTheRelaysCertifyWithoutAnyTimeout(t *testing.T) {
	runRelayTest(t, 3, func(t *testing.T, c *relayCluster) {
		block := c.NewBlock(1, 0)
		c.DisperseBlock(block)
		time.Sleep(deliveryTime)
		c.expectJointHeights(c.Relays[:3], 1)

		// Only the storage nodes can supply the certificate to a single relay with an empty disk.
		time.Sleep(5 * time.Second)
		c.StopNodes(c.Relays...)
		c.startRelays(c.Relays[5])
		time.Sleep(5 * time.Second)
		c.expectJointHeights(c.Relays[5:], 1)

		c.StopNodes(c.ListNodes()...)
		c.startRelays(c.Relays[0])
		records := c.relays[c.Relays[0]].replica.Ledger()
		if record, _ := records.Get(block.Hash); record.JointCertificate == nil || records.JointHead() != 1 {
			t.Errorf("after a restart, JointCertificate is %x and JointHead %d",
				record.JointCertificate, records.JointHead())
		}
	})
}

func TestWithheldBlockNeedsVotesOfHalfTheRelays(t *testing.T) {
	runRelayTest(t, 6, func(_ *testing.T, c *relayCluster) {
		record := c.forgeStorageCertificate(1)
		c.relays[c.Relays[0]].Vote(record.Header)
		c.relays[c.Relays[1]].Vote(record.Header)
		time.Sleep(deliveryTime)
		record.JointCertificate = headertest.CertifyWithRelays(c.t, c.Network, c.Keys, record.Header.Hash(), 2)
		c.sendToRelays(c.Storage[0], dispersalproto.KindRecord, dispersalproto.EncodeRecord(record))
		time.Sleep(time.Minute)
		c.expectJointHeights(c.Relays)

		c.relays[c.Relays[2]].Vote(record.Header)
		time.Sleep(deliveryTime)
		c.expectJointHeights(c.Relays, 1)
	})
}

func TestVotesMayPrecedeHeaderAndStorageCertificate(t *testing.T) {
	runRelayTest(t, 6, func(_ *testing.T, c *relayCluster) {
		for _, node := range c.Relays[:3] {
			c.relays[node].Vote(c.NewBlock(1, 0).Header)
		}
		time.Sleep(deliveryTime)
		c.forgeStorageCertificate(1)
		time.Sleep(deliveryTime)
		c.expectJointHeights(c.Relays, 1)
	})
}

func TestInvalidVotesOfHalfTheRelaysAreVerifiedOnce(t *testing.T) {
	runRelayTest(t, 6, func(t *testing.T, c *relayCluster) {
		for height := uint64(1); height <= 4; height++ {
			block := c.NewBlock(height, 0)
			for _, node := range c.Relays[3:] {
				invalid := voting.RelayVoteMessage{Hash: block.Hash, Vote: header.SignVote(c.Keys[node], header.Hash{})}
				c.sendToRelays(node, voting.KindRelayVote, invalid.Encode())
			}
			time.Sleep(time.Second)
			c.DisperseBlock(block)
			time.Sleep(deliveryTime)
		}
		c.expectJointHeights(c.Relays[:3], 1, 2, 3, 4)
		count := c.SumMetric(`dasnet_dropped_total{reason="invalid_relay_vote"}`, c.Relays...)
		// Each of 3 relays sent its invalid votes to 5 others.
		if count == 0 || count > 3*5 {
			t.Errorf("%d invalid votes were verified, expected 1 to 15", count)
		}
	})
}

// certifyBlocks returns the blocks at heights 1 to blockCount, and those heights.
func (c *relayCluster) certifyBlocks(blockCount uint64) (blocks []storagetest.Block, heights []uint64) {
	for height := uint64(1); height <= blockCount; height++ {
		blocks = append(blocks, c.CertifyBlock(height))
		heights = append(heights, height)
		time.Sleep(c.Network.MinBlockInterval)
	}
	return blocks, heights
}

func TestReturningRelaysFetchAndCertifyMissedBlocks(t *testing.T) {
	runRelayTest(t, 2, func(_ *testing.T, c *relayCluster) {
		_, heights := c.certifyBlocks(8)
		c.expectJointHeights(c.Relays[:2])
		c.startRelays(c.Relays[2])
		time.Sleep(20 * time.Second)
		c.expectJointHeights(c.Relays[:3], heights...)
	})
}

func TestRelaysThatAllMissedManyBlocksRepairSixPerSecond(t *testing.T) {
	runRelayTest(t, 0, func(t *testing.T, c *relayCluster) {
		const metric = "dasnet_blocks_without_joint_certificate"
		_, heights := c.certifyBlocks(48)
		countBefore := c.SumMetric(metric, c.Storage[0])
		c.startRelays(c.Relays...)
		time.Sleep(8 * time.Second)
		c.expectJointHeights(c.Relays, heights...)
		if countAfter := c.SumMetric(metric, c.Relays[0]); countBefore != len(heights) || countAfter != 0 {
			t.Errorf("%s was %d and is %d, expected %d and 0", metric, countBefore, countAfter, len(heights))
		}
	})
}

func TestRepairIsRateLimitedAndStartsAtTheHead(t *testing.T) {
	runRelayTest(t, 0, func(t *testing.T, c *relayCluster) {
		c.StartNodes(c.Relays...) // These relays verify blocks and never vote, as before the upgrade.
		_, heights := c.certifyBlocks(40)
		c.StopNodes(c.Relays...)
		c.startRelays(c.Relays...)
		relay := c.relays[c.Relays[0]]
		c.WaitUntil("a certificate is repaired", func() bool { return len(relay.listJointHeights()) > 0 })
		time.Sleep(500 * time.Millisecond)
		// In 600 ms, each of 6 relays repairs at most 4 blocks.
		if repaired := relay.listJointHeights(); slices.Max(repaired) != 40 || slices.Min(repaired) <= 40-6*4 {
			t.Errorf("repaired heights are %v, expected 40 and none below 17", repaired)
		}
		time.Sleep(20 * time.Second)
		c.expectJointHeights(c.Relays, heights...)
	})
}

func TestFetchOfOldBlockCausesNoVote(t *testing.T) {
	runRelayTest(t, 0, func(t *testing.T, c *relayCluster) {
		blocks, _ := c.certifyBlocks(header.HeightWindow + 1)
		var votedHashes sync.Map
		c.StartCustomNode(c.Relays[1], func(runtime *service.Runtime) []func(context.Context) error {
			runtime.Mesh.Handle(voting.KindRelayVote, 1024, func(_ roster.NodeID, payload []byte) error {
				votedHashes.Store(header.Hash(payload[1:]), true)
				return nil
			})
			return nil
		})
		c.startRelays(c.Relays[0])
		time.Sleep(5 * time.Second)
		for index, expected := range []bool{false, true} {
			c.RequireNoError(c.relays[c.Relays[0]].replica.FetchBlock(t.Context(), blocks[index].Header))
			time.Sleep(deliveryTime)
			if _, hasVoted := votedHashes.Load(blocks[index].Hash); hasVoted != expected {
				t.Errorf("voted at height %d: %t, expected %t", index+1, hasVoted, expected)
			}
		}
	})
}

func TestOnlyRelaysGetVotesOnRequestAndAtALimitedRate(t *testing.T) {
	runRelayTest(t, 6, func(t *testing.T, c *relayCluster) {
		payload := dispersalproto.EncodeHash(c.CertifyBlock(1).Hash)
		requestVote := func(requester transport.Requester) error {
			_, err := requester.Request(t.Context(), c.Relays[0], voting.KindGetRelayVote, payload, header.VoteSize)
			return err
		}
		reader := c.Hub.NewReader()
		defer reader.Close()
		if requestVote(reader) == nil || requestVote(c.GetRuntime(c.Storage[0]).Mesh) == nil {
			t.Error("an anonymous reader or a storage node obtained a relay's vote")
		}
		peer := c.GetRuntime(c.Relays[1]).Mesh
		for range 4 {
			c.RequireNoError(requestVote(peer))
		}
		if err := requestVote(peer); !errors.Is(err, transport.ErrBusy) {
			t.Errorf("fifth request returned %v, expected %v", err, transport.ErrBusy)
		}
	})
}
