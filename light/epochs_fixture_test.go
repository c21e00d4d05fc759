package light_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/node/relay"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/epoch/epochtest"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/transport/lightlink"
	"github.com/baltra/dasnet/internal/transport/transporttest"
	"github.com/baltra/dasnet/light"
)

// epochNetwork runs the servers of each epoch as a network of their own, which knows nothing of links. So the servers of
// an ended epoch still certify any height, as a thief of all their keys could. Only the relays' ports announce and serve links.
type epochNetwork struct {
	*epochtest.Fixture
	t        *testing.T
	clusters map[uint32]*storagetest.Cluster

	mutex     sync.Mutex
	published *epoch.Chain
	ports     map[string]*relayPort // By host:port.
	sessions  map[*session]struct{}
	dialTimes []time.Time
}

// relayPort is the light port of one relay process. Its fields other than the first two require the network's mutex.
type relayPort struct {
	handler  *lightlink.Handler
	listener *transporttest.Listener

	isOff bool
	// editLink, if set, replaces each summary and link that the relay sends. The relay omits an empty result.
	editLink     func([]byte) []byte
	removeEpochs map[uint32]func()
}

// session lets the test add messages to those of a relay.
type session struct {
	lightlink.Conn
	port        *relayPort
	epochNumber uint32
	writeTurn   chan struct{} // A sync.Mutex would stop simulated time.
}

func (s *session) Write(data []byte) error {
	s.writeTurn <- struct{}{}
	defer func() { <-s.writeTurn }()
	return s.Conn.Write(data)
}

func runEpochTest(t *testing.T, relayCount int, retention time.Duration, test func(*testing.T, *epochNetwork)) {
	t.Helper()
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) })
		n := &epochNetwork{
			Fixture: epochtest.New(t, 6, relayCount), t: t,
			clusters: map[uint32]*storagetest.Cluster{}, ports: map[string]*relayPort{}, sessions: map[*session]struct{}{},
		}
		n.Chain.Root().MinBlockInterval, n.Chain.Root().Retention = time.Second, retention
		n.published = n.Chain
		n.startLatestEpoch()
		test(t, n)
	})
}

func (n *epochNetwork) startLatestEpoch() {
	network, c := n.Chain.Latest(), storagetest.NewCluster(n.t, 6)
	// A server runs the last epoch of its file. Blocks are signed under c.Network.
	c.Network, c.Keys, c.Hub = n.encodeFile(), n.GetKeys(network.Epoch), transporttest.NewHub(network)
	defer func() { c.Network = network }()
	c.Storage, c.Relays = network.ListNodes(roster.RoleStorage), network.ListNodes(roster.RoleRelay)
	n.clusters[network.Epoch] = c
	c.StartNodes(network.ListNodes(roster.RoleProducer, roster.RoleStorage)...)
	n.startRelays(c)
}

func (n *epochNetwork) startRelays(c *storagetest.Cluster) {
	for _, node := range c.Relays {
		c.StartCustomNode(node, func(runtime *service.Runtime) []func(context.Context) error {
			started, err := relay.New(runtime)
			c.RequireNoError(err)
			port := n.getPort(runtime.Network.Relays[node.Index])
			if removeEpoch := port.removeEpochs[runtime.Network.Epoch]; removeEpoch != nil {
				removeEpoch()
			}
			port.removeEpochs[runtime.Network.Epoch] = port.handler.AddEpoch(runtime.Network, runtime.Key, func(conn lightlink.Conn) {
				n.serveSession(&session{conn, port, runtime.Network.Epoch, make(chan struct{}, 1)}, started.ServeClient)
			})
			return started.ListTasks(transporttest.NewListener())
		})
	}
	c.WaitUntilReady(slices.Concat(c.Storage, c.Relays)...)
}

func (n *epochNetwork) getPort(member roster.Member) *relayPort {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	lightURL, _ := url.Parse(member.LightURL)
	if port := n.ports[lightURL.Host]; port != nil {
		return port
	}
	port := &relayPort{listener: transporttest.NewListener(), removeEpochs: map[uint32]func(){}}
	port.handler = lightlink.NewEmptyHandler(lightlink.HandlerOptions{ListLinks: func(afterEpoch uint32) [][]byte {
		return n.encodeLinks(port, afterEpoch, (*epoch.Link).Encode)
	}})
	server := &http.Server{Handler: port.handler}
	go func() { _ = server.Serve(port.listener) }()
	n.t.Cleanup(func() { _ = server.Close() })
	n.ports[lightURL.Host] = port
	return port
}

func (n *epochNetwork) encodeLinks(port *relayPort, afterEpoch uint32, encode func(*epoch.Link) []byte) (links [][]byte) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, link := range n.published.ListLinks(afterEpoch) {
		encoded := encode(link)
		if port.editLink != nil {
			encoded = port.editLink(encoded)
		}
		if len(encoded) > 0 {
			links = append(links, encoded)
		}
	}
	return links
}

func (n *epochNetwork) announceLink(s *session) {
	if summaries := n.encodeLinks(s.port, s.epochNumber, (*epoch.Link).Summary); len(summaries) > 0 {
		_ = s.Write(lightproto.Append(nil, &lightproto.NextEpoch{Summary: summaries[0]}))
	}
}

func (n *epochNetwork) serveSession(s *session, serveClient func(lightlink.Conn)) {
	n.update(func() { n.sessions[s] = struct{}{} })
	defer n.update(func() { delete(n.sessions, s) })
	n.announceLink(s)
	serveClient(s)
}

func (n *epochNetwork) update(modify func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	modify()
}

func (n *epochNetwork) listSessions(epochNumber uint32) (sessions []*session) {
	n.update(func() {
		for s := range n.sessions {
			if s.epochNumber == epochNumber {
				sessions = append(sessions, s)
			}
		}
	})
	return sessions
}

// changeEpoch starts the servers of the next epoch, and then publishes its link.
func (n *epochNetwork) changeEpoch(edit epochtest.Edit, firstHeight uint64) {
	link := n.Advance(n.t, edit, firstHeight)
	n.startLatestEpoch()
	n.update(func() { n.published = n.Chain })
	for _, s := range n.listSessions(link.Epoch() - 1) {
		n.announceLink(s)
	}
}

// replaceRelays returns the edit that replaces the producer and the relays from firstIndex on.
func (n *epochNetwork) replaceRelays(firstIndex int) epochtest.Edit {
	return epochtest.Edit{Replace: append(n.Chain.Latest().ListNodes(roster.RoleRelay)[firstIndex:], roster.NodeID{Role: roster.RoleProducer})}
}

// stopEpoch stops the servers of an epoch. The ports of the relays that are not in the latest epoch close too.
func (n *epochNetwork) stopEpoch(epochNumber uint32) {
	c := n.clusters[epochNumber]
	for _, member := range c.Network.Relays {
		port := n.getPort(member)
		_, isMember := n.Chain.Latest().FindNode(member.IdentityKey)
		port.removeEpochs[epochNumber]()
		n.update(func() { port.isOff = !isMember })
	}
	c.StopNodes(c.ListNodes()...)
}

func (n *epochNetwork) dial(ctx context.Context, network, address string) (net.Conn, error) {
	var port *relayPort
	n.update(func() {
		if n.dialTimes = append(n.dialTimes, time.Now()); n.ports[address] != nil && !n.ports[address].isOff {
			port = n.ports[address]
		}
	})
	if port == nil {
		return nil, errors.New("connection refused")
	}
	return port.listener.Dial(ctx, network, address)
}

// startNode starts a node with the root epoch's file, unless config has another.
func (n *epochNetwork) startNode(config light.Config) *light.Node {
	n.t.Helper()
	if config.Dial = n.dial; config.Network == nil {
		config.Network = n.Chain.Root()
	}
	node, err := light.Start(config)
	if err != nil {
		n.t.Fatal(err)
	}
	n.t.Cleanup(node.Close)
	return node
}

// startFollowingNode is startNode, and waits until the node has all connections.
func (n *epochNetwork) startFollowingNode(config light.Config) *light.Node {
	node := n.startNode(config)
	time.Sleep(10 * time.Second)
	return node
}

// certifyBlocks certifies the heights from first to last, one per second, each in its epoch.
func (n *epochNetwork) certifyBlocks(first, last uint64) (blocks []storagetest.Block) {
	for height := first; height <= last; height++ {
		blocks = append(blocks, n.clusters[n.Chain.GetNetworkAt(height).Epoch].CertifyBlock(height))
		time.Sleep(time.Second)
	}
	return blocks
}

// requireRun waits up to timeout until the available run of node is first to last, with no backlog.
func (n *epochNetwork) requireRun(node *light.Node, first, last uint64, timeout time.Duration) {
	n.t.Helper()
	for deadline := time.Now().Add(timeout); ; time.Sleep(100 * time.Millisecond) {
		status := node.GetStatus()
		if status.FirstHeight == first && status.AvailableThrough == last && status.Backlog == 0 && status.Error == "" {
			break
		} else if time.Now().After(deadline) {
			n.t.Fatalf("status = %+v, expected the available heights %d to %d", status, first, last)
		}
	}
	for height := first; height <= last; height++ {
		if verdict := node.GetVerdict(height); verdict.Status != light.StatusAvailable || node.GetHeaderVerdict(verdict.HeaderHash) != verdict {
			n.t.Errorf("verdict at height %d = %+v, expected available by height and by hash", height, verdict)
		}
	}
}

// encodeFile returns the network file with all links.
func (n *epochNetwork) encodeFile() *light.Network {
	content, err := n.Chain.EncodeFile()
	if err != nil {
		n.t.Fatal(err)
	}
	network, err := light.ParseNetwork(content)
	if err != nil {
		n.t.Fatal(err)
	}
	return network
}

// offsetClock is a wall clock that a test moves.
type offsetClock struct{ offset atomic.Int64 }

func (c *offsetClock) now() time.Time               { return time.Now().Add(time.Duration(c.offset.Load())) }
func (c *offsetClock) advance(offset time.Duration) { c.offset.Add(int64(offset)) }
