package transport_test

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"go.uber.org/goleak"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/internal/transport"
	"github.com/baltra/dasnet/internal/transport/netem"
	"github.com/baltra/dasnet/internal/transport/transporttest"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const (
	kindData transport.Kind = iota
	kindEcho
	kindCustom
)

var blockedLink = netem.Link{Send: netem.Direction{Blocked: true}, Receive: netem.Direction{Blocked: true}}

// cluster runs nodes on in-memory connections and a simulated clock.
type cluster struct {
	t         *testing.T
	network   *roster.Network
	keys      map[roster.NodeID]*roster.PrivateKey
	listeners sync.Map // address to *transporttest.Listener
	dialCount atomic.Int64
	// wrapConn, if set, decorates the dialer's end of each new connection.
	wrapConn atomic.Pointer[func(net.Conn) net.Conn]
}

func runCluster(t *testing.T, test func(*testing.T, *cluster)) {
	network, keys := rostertest.NewNetwork(t, 6, 6)
	synctest.Test(t, func(t *testing.T) { test(t, &cluster{t: t, network: network, keys: keys}) })
}

func getStorageID(index int) roster.NodeID {
	return roster.NodeID{Role: roster.RoleStorage, Index: index}
}

func (c *cluster) dial(ctx context.Context, network, address string) (net.Conn, error) {
	c.dialCount.Add(1)
	if listener, ok := c.listeners.Load(address); ok {
		conn, err := listener.(*transporttest.Listener).Dial(ctx, network, address)
		if wrap := c.wrapConn.Load(); wrap != nil && err == nil {
			conn = (*wrap)(conn)
		}
		return conn, err
	}
	return nil, syscall.ECONNREFUSED
}

// testNode records messages of kindData and answers requests of kindEcho.
type testNode struct {
	*transport.Node
	emulator *netem.Emulator
	messages chan []byte

	mutex       sync.Mutex
	eventCounts map[roster.NodeID]int
	dropCounts  map[string]int
}

// newNode numbers the relays after the storage nodes.
func (c *cluster) newNode(index int) *testNode {
	return c.newMember(c.network.ListNodes(roster.RoleStorage, roster.RoleRelay)[index])
}

func (c *cluster) newMember(id roster.NodeID) *testNode {
	listener := transporttest.NewListener()
	member, _ := c.network.GetMember(id)
	c.listeners.Store(member.Address, listener)
	n := &testNode{
		emulator: netem.NewEmulator(), messages: make(chan []byte, 1024),
		eventCounts: make(map[roster.NodeID]int), dropCounts: make(map[string]int),
	}
	var err error
	n.Node, err = transport.NewNode(transport.Config{
		Network: c.network, Key: c.keys[id], Listener: listener, Dial: n.emulator.WrapDial(c.dial),
		CountDrop: func(reason string) {
			n.mutex.Lock()
			defer n.mutex.Unlock()
			n.dropCounts[reason]++
		},
	})
	requireNoError(c.t, err)
	c.t.Cleanup(func() {
		n.setLink(netem.Link{})
		n.Close()
	})
	n.OnLinkChange(func(peer roster.NodeID, connected bool) {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		if n.eventCounts[peer]++; connected != (n.eventCounts[peer]%2 == 1) {
			c.t.Errorf("link event %d for %v has connected=%t", n.eventCounts[peer], peer, connected)
		}
	})
	n.Handle(kindData, transport.MaxFrameSize, func(from roster.NodeID, payload []byte) error {
		if n.getEventCount(from)%2 == 0 {
			c.t.Errorf("message from %v while its link is reported down", from)
		}
		n.messages <- bytes.Clone(payload)
		return nil
	})
	n.HandleRequest(kindEcho, transport.RequestOptions{MaxSize: 1 << 20, Public: true},
		func(_ context.Context, _ roster.NodeID, payload []byte) ([]byte, error) { return payload, nil })
	return n
}

// startNode returns once the node has dialed all running nodes, so its emulator
// governs those links.
func (c *cluster) startNode(index int) *testNode {
	n := c.newNode(index)
	n.Start()
	synctest.Wait()
	return n
}

func (c *cluster) newReader() *transport.Reader {
	reader := transport.NewReader(c.network, c.dial)
	c.t.Cleanup(reader.Close)
	return reader
}

func (c *cluster) dialRawSession(target *testNode) *transport.RawSession {
	session, err := transport.DialRawSession(c.t.Context(), c.network, c.dial, target.Self())
	requireNoError(c.t, err)
	c.t.Cleanup(func() { _ = session.Close() })
	synctest.Wait()
	return session
}

func (n *testNode) setLink(link netem.Link) { n.emulator.SetRules(netem.Rules{Default: link}) }

func (n *testNode) getEventCount(peer roster.NodeID) int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.eventCounts[peer]
}

func (n *testNode) getDropCount(reason string) int {
	synctest.Wait()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.dropCounts[reason]
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireError(t testing.TB, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

func requireEqual[T comparable](t testing.TB, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}

func requireEcho(t testing.TB, requester transport.Requester, target *testNode) {
	t.Helper()
	reply, err := requester.Request(t.Context(), target.Self(), kindEcho, []byte("echo"), 4)
	requireNoError(t, err)
	requireEqual(t, "reply", string(reply), "echo")
}

func generateBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(data)
	return data
}
