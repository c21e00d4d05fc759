// Package storagetest runs storage nodes, the storage-facing half of relays and
// a producer's Sender on the in-memory mesh. It serves no sockets, so tests run
// it in a testing/synctest bubble, where production timeouts take no real time.
package storagetest

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/node/producer/sender"
	"github.com/baltra/dasnet/internal/node/storage"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/internal/server/dispersal"
	"github.com/baltra/dasnet/internal/server/recovery"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/server/witness"
	"github.com/baltra/dasnet/internal/store/shardstore"
	"github.com/baltra/dasnet/internal/transport/transporttest"
)

// RelayCount is the number of relays in a Cluster of NewCluster.
const RelayCount = 6

// Cluster is a network whose nodes a test starts, stops and damages.
type Cluster struct {
	Network  *roster.Network
	Keys     map[roster.NodeID]*roster.PrivateKey
	Hub      *transporttest.Hub
	Producer roster.NodeID
	Storage  []roster.NodeID
	Relays   []roster.NodeID

	t         testing.TB
	directory string
	running   map[roster.NodeID]runningNode
	sender    *sender.Sender
	renewer   *witness.Renewer
	lastRelay *dispersal.Replica

	lock         sync.Mutex
	pools        [RelayCount]*recovery.Pool
	certificates map[header.Hash]header.Certificate
	callCounts   map[header.Hash]int
	retainedSets map[header.Hash][][]byte
}

type runningNode struct {
	runtime *service.Runtime
	stop    func()
}

// NewCluster returns a Cluster with no node running. Its nodes stop when the test ends.
func NewCluster(t testing.TB, storageCount int) *Cluster {
	t.Helper()
	return NewSizedCluster(t, storageCount, RelayCount)
}

// NewSizedCluster is NewCluster with relayCount relays. Only StartCustomNode can start those beyond RelayCount.
func NewSizedCluster(t testing.TB, storageCount, relayCount int) *Cluster {
	t.Helper()
	network, keys := rostertest.NewNetwork(t, storageCount, relayCount)
	return NewClusterOfNetwork(t, network, keys)
}

// NewClusterOfNetwork is NewSizedCluster for a given network.
func NewClusterOfNetwork(t testing.TB, network *roster.Network, keys map[roster.NodeID]*roster.PrivateKey) *Cluster {
	c := &Cluster{
		Network: network, Keys: keys, Hub: transporttest.NewHub(network),
		Producer: roster.NodeID{Role: roster.RoleProducer},
		Storage:  network.ListNodes(roster.RoleStorage), Relays: network.ListNodes(roster.RoleRelay),
		t: t, directory: t.TempDir(), running: make(map[roster.NodeID]runningNode),
		certificates: make(map[header.Hash]header.Certificate), callCounts: make(map[header.Hash]int), retainedSets: make(map[header.Hash][][]byte),
	}
	t.Cleanup(func() { c.StopNodes(c.ListNodes()...) })
	return c
}

// RunTest runs test in parallel and in simulated time, on a ready Cluster with 6 storage nodes.
func RunTest(t *testing.T, test func(*testing.T, *Cluster)) {
	t.Helper()
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // Emulated links deliver their data even after both ends have closed.
		c := NewCluster(t, 6)
		c.StartNodes(c.ListNodes()...)
		c.WaitUntilReady(c.Storage...)
		test(t, c)
	})
}

// ListNodes returns every node of the roster.
func (c *Cluster) ListNodes() []roster.NodeID {
	return c.Network.ListNodes(roster.RoleProducer, roster.RoleStorage, roster.RoleRelay)
}

// GetPath returns a path within the data directory of node.
func (c *Cluster) GetPath(node roster.NodeID, elements ...string) string {
	return filepath.Join(c.directory, node.String(), filepath.Join(elements...))
}

// GetRuntime returns the runtime of a running node.
func (c *Cluster) GetRuntime(node roster.NodeID) *service.Runtime { return c.running[node].runtime }

// StartNodes starts each node on its data directory.
func (c *Cluster) StartNodes(nodes ...roster.NodeID) {
	c.t.Helper()
	for _, node := range nodes {
		c.StartCustomNode(node, c.createTasks)
	}
}

// StartCustomNode starts node with the tasks that createTasks returns.
func (c *Cluster) StartCustomNode(node roster.NodeID, createTasks func(*service.Runtime) []func(context.Context) error) {
	c.t.Helper()
	mesh := c.Hub.Join(node)
	logger := slog.New(slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn}))
	runtime, err := service.OpenWithMesh(service.Config{Network: c.Network, Key: c.Keys[node], DataDirectory: c.GetPath(node), Logger: logger}, node.Role, mesh)
	c.RequireNoError(err)
	ctx, cancel := context.WithCancel(context.Background())
	var tasks sync.WaitGroup
	for _, task := range createTasks(runtime) {
		tasks.Go(func() {
			if err := task(ctx); err != nil {
				c.t.Errorf("task of %s failed: %v", node, err)
			}
		})
	}
	mesh.Start()
	c.running[node] = runningNode{runtime: runtime, stop: func() {
		mesh.Close()
		cancel()
		tasks.Wait()
		runtime.Close()
	}}
}

func (c *Cluster) createTasks(runtime *service.Runtime) []func(context.Context) error {
	switch runtime.Self.Role {
	case roster.RoleStorage:
		tasks, err := storage.NewTasks(runtime, storage.Options{})
		c.RequireNoError(err)
		return tasks
	case roster.RoleRelay:
		shards, err := shardstore.Open(c.GetPath(runtime.Self, storage.ShardDirectoryName), shardstore.Options{})
		c.RequireNoError(err)
		replica, err := dispersal.NewReplica(runtime, shards, dispersal.Events{})
		c.RequireNoError(err)
		pool := recovery.NewPool(runtime, replica, func(called header.Header) { c.uploadRetainedCells(runtime.Self.Index, called.Hash()) })
		c.lock.Lock()
		defer c.lock.Unlock()
		c.pools[runtime.Self.Index], c.lastRelay = pool, replica
		return []func(context.Context) error{replica.Run, pool.Run}
	default:
		c.renewer = witness.NewRenewer(witness.NewClient(c.Network, runtime.Mesh, nil))
		c.sender = sender.New(runtime, func(blockHeader header.Header, certificate header.Certificate) {
			c.lock.Lock()
			defer c.lock.Unlock()
			c.certificates[blockHeader.Hash()] = certificate
		})
		return nil
	}
}

// StopNodes stops those of nodes that are running.
func (c *Cluster) StopNodes(nodes ...roster.NodeID) {
	for _, node := range nodes {
		if running, found := c.running[node]; found {
			running.stop()
			delete(c.running, node)
		}
	}
}

// RemovePath deletes name from the data directory of each node; "" deletes the whole directory.
func (c *Cluster) RemovePath(name string, nodes ...roster.NodeID) {
	c.t.Helper()
	for _, node := range nodes {
		c.RequireNoError(os.RemoveAll(c.GetPath(node, name)))
	}
}

// RestartWithout stops nodes, applies RemovePath and starts them again.
func (c *Cluster) RestartWithout(name string, nodes ...roster.NodeID) {
	c.t.Helper()
	c.StopNodes(nodes...)
	c.RemovePath(name, nodes...)
	c.StartNodes(nodes...)
}

// RequireNoError ends the test if err is not nil.
func (c *Cluster) RequireNoError(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}
