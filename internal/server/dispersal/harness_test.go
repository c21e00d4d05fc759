package dispersal

import (
	"bytes"
	"context"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/node/producer/sender"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/header/headertest"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/server/service/servicetest"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/store/shardstore"
	"github.com/baltra/dasnet/internal/transport"
	"github.com/baltra/dasnet/internal/transport/transporttest"
)

var producerID = roster.NodeID{Role: roster.RoleProducer}

const (
	smallBlockLength = 10_000    // K = 16
	largeBlockLength = 512 << 10 // K = 64
	linkDelay        = 50 * time.Millisecond
)

// cluster is a producer, storage nodes and 6 relays on the in-memory hub. Its
// clock is simulated, so durations count link delays and timeouts, not CPU time.
type cluster struct {
	t        testing.TB
	network  *roster.Network
	keys     map[roster.NodeID]*roster.PrivateKey
	hub      *transporttest.Hub
	producer *service.Runtime
	sender   *sender.Sender
	// certified receives the headers that the Sender reports.
	certified chan header.Header
	// nodes are the running servers, initially the storage nodes first.
	nodes []*testNode
}

func runCluster(t *testing.T, storageCount int, test func(*testing.T, *cluster)) {
	runConfiguredCluster(t, storageCount, func(*roster.Network) {}, test)
}

func runConfiguredCluster(
	t *testing.T, storageCount int, configure func(*roster.Network), test func(*testing.T, *cluster),
) {
	network, keys := rostertest.NewNetwork(t, storageCount, 6)
	network.Retention = 2 * time.Minute
	configure(network)
	synctest.Test(t, func(t *testing.T) {
		c := &cluster{t: t, network: network, keys: keys, hub: transporttest.NewHub(network), certified: make(chan header.Header, 64)}
		t.Cleanup(func() { // Emulated links deliver their data even after both ends have closed.
			c.hub.SetConditions(transporttest.Conditions{})
			time.Sleep(time.Minute)
		})
		c.producer = servicetest.NewRuntime(t, c.hub, network, keys[producerID], t.TempDir())
		c.sender = sender.New(c.producer, func(blockHeader header.Header, _ header.Certificate) { c.certified <- blockHeader })
		c.producer.Mesh.(service.ManagedMesh).Start()
		for _, id := range network.ListNodes(roster.RoleStorage, roster.RoleRelay) {
			c.startNode(id, t.TempDir())
		}
		c.waitForNodes("ready", time.Second, func(n *testNode) bool { return timing.IsClosed(n.Ready()) })
		test(t, c)
	})
}

type testNode struct {
	*Replica
	stop func()
	// ignoresFraudNotices makes the node request no fraud proof, while its links stay up.
	ignoresFraudNotices atomic.Bool
	// ignoresRows makes the node forward nothing, while it answers echo requests.
	ignoresRows atomic.Bool
	// By header hash: the arguments of OnBlock, OnFraud and OnUnavailable.
	blocks, proofs, unavailable sync.Map
}

// filteredMesh implements testNode.ignoresFraudNotices and ignoresRows.
type filteredMesh struct {
	service.ManagedMesh
	node *testNode
}

func (m filteredMesh) Handle(kind transport.Kind, maxSize int, handler transport.MessageHandler) {
	m.ManagedMesh.Handle(kind, maxSize, func(from roster.NodeID, payload []byte) error {
		if kind == dispersalproto.KindFraudNotice && m.node.ignoresFraudNotices.Load() || kind == dispersalproto.KindRows && m.node.ignoresRows.Load() {
			return nil
		}
		return handler(from, payload)
	})
}

func (c *cluster) readMetric(n *testNode, name string) int {
	return int(servicetest.ReadMetric(c.t, n.runtime, "dasnet_dispersal_"+name, ""))
}

func (c *cluster) startNode(id roster.NodeID, dataDirectory string) *testNode {
	runtime := servicetest.NewRuntime(c.t, c.hub, c.network, c.keys[id], dataDirectory)
	shards, err := shardstore.Open(filepath.Join(dataDirectory, "shards"), shardstore.Options{})
	requireNoError(c.t, err)
	n := new(testNode)
	runtime.Mesh = filteredMesh{runtime.Mesh.(service.ManagedMesh), n}
	n.Replica, err = NewReplica(runtime, shards, Events{
		OnBlock: func(record ledger.Record, extended *square.Square) {
			n.blocks.Store(record.Header.Hash(), extended.AppendBlock(nil))
		},
		OnFraud:       func(record ledger.Record, proof []byte) { n.proofs.Store(record.Header.Hash(), proof) },
		OnUnavailable: func(record ledger.Record) { n.unavailable.Store(record.Header.Hash(), record) },
	})
	requireNoError(c.t, err)
	runtime.Mesh.(service.ManagedMesh).Start()
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error)
	go func() { result <- n.Run(ctx) }()
	n.stop = sync.OnceFunc(func() {
		cancel()
		if err := <-result; err != nil {
			c.t.Error(err)
		}
		runtime.Close()
	})
	c.t.Cleanup(n.stop)
	c.nodes = append(c.nodes, n)
	return n
}

// excludeNodes removes the first count nodes from c.nodes, without stopping them.
func (c *cluster) excludeNodes(count int) (nodes []*testNode, ids []roster.NodeID) {
	nodes, c.nodes = c.nodes[:count], slices.Clone(c.nodes[count:])
	for _, n := range nodes {
		ids = append(ids, n.runtime.Self)
	}
	return nodes, ids
}

// waitForNodes fails the test unless every node meets condition within timeout.
func (c *cluster) waitForNodes(description string, timeout time.Duration, condition func(*testNode) bool) {
	c.t.Helper()
	deadline := time.Now().Add(timeout)
	for _, n := range c.nodes {
		for synctest.Wait(); !condition(n); synctest.Wait() {
			if !time.Now().Before(deadline) {
				c.t.Fatalf("%v did not meet condition %q within %v", n.runtime.Self, description, timeout)
			}
			time.Sleep(5 * time.Millisecond)
		}
	}
}

func (c *cluster) sendFromProducer(n *testNode, kind transport.Kind, payload []byte) {
	c.producer.Mesh.Send(n.runtime.Self, kind, transport.PriorityLow, payload)
}

type testBlock struct {
	data     []byte
	extended *square.Square
	header   header.Header
	hash     header.Hash
}

func generateBytes(length int, seed byte) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func (c *cluster) signSquare(height uint64, extended *square.Square) testBlock {
	signed := header.Sign(c.network, c.keys[producerID], height, extended.Commitment())
	return testBlock{data: extended.AppendBlock(nil), extended: extended, header: signed, hash: signed.Hash()}
}

func (c *cluster) newBlock(height uint64, length int) testBlock {
	extended, err := square.Extend(generateBytes(length, byte(height)))
	requireNoError(c.t, err)
	return c.signSquare(height, extended)
}

// signHeader returns a header without a block. Each variant has another hash.
func (c *cluster) signHeader(height uint64, variant int) header.Header {
	return header.Sign(c.network, c.keys[producerID], height, square.Commitment{BlockLength: square.MaxBlockLength - variant})
}

func (c *cluster) certifyHeader(blockHeader header.Header) ledger.Record {
	return ledger.Record{Header: blockHeader, Certificate: headertest.Certify(c.t, c.network, c.keys, blockHeader.Hash())}
}

// commitBlock disperses and certifies a block, and stores 16 shards on each node.
func (c *cluster) commitBlock(height uint64, length int) testBlock {
	c.t.Helper()
	block := c.newBlock(height, length)
	c.sender.Disperse(block.header, block.extended, 0)
	c.waitForNodes("verified", 5*time.Second, block.isVerifiedBy)
	for _, n := range c.nodes {
		var shardIndices []int
		for shardIndex := n.runtime.Self.Index % 2; shardIndex < square.ShardCount; shardIndex += 2 {
			shardIndices = append(shardIndices, shardIndex)
		}
		requireNoError(c.t, n.source.shards.PutSquare(block.header, block.extended, shardIndices))
	}
	c.nodes[0].PublishCertificate(block.hash, c.certifyHeader(block.header).Certificate)
	c.waitForNodes("certified", time.Second, block.isCertifiedAt)
	return block
}

func (b testBlock) encodeRows(flags dispersalproto.RowFlags, firstRow, rowCount int) []byte {
	rows := make([]square.HalfRow, rowCount)
	for offset := range rows {
		rows[offset] = b.extended.HalfRow(firstRow + offset)
	}
	return dispersalproto.EncodeRows(b.header, flags, rows...)
}

func (b testBlock) isVerifiedBy(n *testNode) bool {
	data, found := n.blocks.Load(b.hash)
	return found && bytes.Equal(data.([]byte), b.data)
}

func (b testBlock) isCertifiedAt(n *testNode) bool {
	record, _ := n.ledger.Get(b.hash)
	return record.Certificate != nil
}

func (b testBlock) isRejectedBy(n *testNode) bool {
	proof, found := n.proofs.Load(b.hash)
	_, wasAccepted := n.blocks.Load(b.hash)
	return found && !wasAccepted && square.VerifyFraudProof(b.header.Commitment, proof.([]byte)) == nil
}

func (b testBlock) isUnavailableAt(n *testNode) bool {
	_, found := n.unavailable.Load(b.hash)
	return found && !b.isVerifiedBy(n)
}

func getStatistics(runtime *service.Runtime) transport.Statistics {
	return runtime.Mesh.(service.ManagedMesh).GetStatistics()
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
