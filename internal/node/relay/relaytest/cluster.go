// Package relaytest runs a whole network in one process and in simulated time:
// a storagetest.Cluster with complete relays, and light nodes on in-memory connections.
package relaytest

import (
	"context"
	"net"
	"net/url"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/node/relay"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/transport/transporttest"
	"github.com/baltra/dasnet/light"
)

// Cluster is a running network of 6 storage nodes and 6 relays.
type Cluster struct {
	*storagetest.Cluster
	// NewRelay creates each relay that the Cluster starts. The default is relay.New.
	NewRelay func(*service.Runtime) (*relay.Relay, error)

	t         *testing.T
	listeners sync.Map // From the host:port of a light URL to its *transporttest.Listener.
}

// RunTest runs test in parallel and in simulated time, on a ready Cluster.
func RunTest(t *testing.T, test func(*testing.T, *Cluster)) {
	t.Helper()
	RunCustomTest(t, func(*Cluster) {}, test)
}

// RunCustomTest is RunTest, and calls configure before any node starts.
func RunCustomTest(t *testing.T, configure func(*Cluster), test func(*testing.T, *Cluster)) {
	t.Helper()
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		// A closed link with Hub conditions has a goroutine until its data has arrived.
		t.Cleanup(func() { time.Sleep(time.Minute) })
		c := &Cluster{Cluster: storagetest.NewCluster(t, 6), NewRelay: relay.New, t: t}
		configure(c)
		c.StartNodes(c.Network.ListNodes(roster.RoleProducer, roster.RoleStorage)...)
		c.StartRelays(c.Relays...)
		c.WaitUntilReady(c.Network.ListNodes(roster.RoleStorage, roster.RoleRelay)...)
		test(t, c)
	})
}

// StartRelays starts each of relays on its data directory.
func (c *Cluster) StartRelays(relays ...roster.NodeID) {
	for _, node := range relays {
		c.StartCustomNode(node, func(runtime *service.Runtime) []func(context.Context) error {
			started, err := c.NewRelay(runtime)
			c.RequireNoError(err)
			lightURL, err := url.Parse(c.Network.Relays[node.Index].LightURL)
			c.RequireNoError(err)
			listener := transporttest.NewListener()
			c.listeners.Store(lightURL.Host, listener)
			return started.ListTasks(listener)
		})
	}
}

// Dial connects a light node to the relay at address.
func (c *Cluster) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	listener, _ := c.listeners.Load(address)
	return listener.(*transporttest.Listener).Dial(ctx, network, address)
}

// StartLightNode completes config, starts a node that is closed when the test ends, and waits for its circuits.
func (c *Cluster) StartLightNode(config light.Config) *light.Node {
	c.t.Helper()
	config.Network = c.Network
	if config.Dial == nil {
		config.Dial = c.Dial
	}
	node, err := light.Start(config)
	c.RequireNoError(err)
	c.t.Cleanup(node.Close)
	c.WaitUntil("the light node is subscribed", func() bool { return node.GetStatus().Subscribed })
	return node
}

// WaitForStatus waits until node gives each of blocks the expected status.
func (c *Cluster) WaitForStatus(node *light.Node, expected light.Status, blocks ...storagetest.Block) {
	c.t.Helper()
	for _, block := range blocks {
		c.WaitUntil("block "+block.Hash.String()+" is "+expected.String(), func() bool {
			return node.GetHeaderVerdict(block.Hash).Status == expected
		})
	}
}

// CertifyBlocks certifies a new block at each height from first to last, at the network's highest rate.
func (c *Cluster) CertifyBlocks(first, last uint64) []storagetest.Block {
	c.t.Helper()
	var blocks []storagetest.Block
	for height := first; height <= last; height++ {
		blocks = append(blocks, c.CertifyBlock(height))
		time.Sleep(c.Network.MinBlockInterval)
	}
	return blocks
}

// NewMisencodedBlock signs a block with one wrong parity cell.
func (c *Cluster) NewMisencodedBlock(height uint64) storagetest.Block {
	c.t.Helper()
	geometry, cells, err := square.ExtendCells(make([]byte, 8<<10))
	c.RequireNoError(err)
	cells[len(cells)-1] ^= 1
	return c.SignSquare(height, square.CommitCells(geometry, cells))
}
