package relay_test

import (
	"bytes"
	"sync"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/transport/lightlink"
	"github.com/baltra/dasnet/light"
)

// rawClient speaks the light protocol, and records circuit statuses and replies.
type rawClient struct {
	cluster *relaytest.Cluster
	conn    lightlink.Conn

	mutex    sync.Mutex
	statuses map[uint16]bool
	replies  map[header.Hash][]byte
	messages []lightproto.Message
	hints    *lightproto.Hints
	isClosed bool
}

func connectRawClient(t *testing.T, c *relaytest.Cluster, entryIndex int) *rawClient {
	conn, err := lightlink.Dial(t.Context(), c.Network, entryIndex, c.Dial)
	c.RequireNoError(err)
	t.Cleanup(func() { _ = conn.Close() })
	client := &rawClient{cluster: c, conn: conn, statuses: map[uint16]bool{}, replies: map[header.Hash][]byte{}}
	go func() {
		for client.readMessage() {
		}
	}()
	client.exchangeData(lightproto.Append(nil, &lightproto.Subscribe{}))
	return client
}

func (r *rawClient) readMessage() bool {
	data, err := r.conn.Read()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isClosed = err != nil || lightproto.Decode(bytes.Clone(data), func(message lightproto.Message) error {
		r.messages = append(r.messages, message)
		switch typed := message.(type) {
		case *lightproto.CircuitStatus:
			r.statuses[typed.CircuitID] = typed.State == lightproto.CircuitEstablished
		case *lightproto.Hints:
			r.hints = typed
		case *lightproto.Replies:
			for _, reply := range typed.All() {
				r.replies[typed.HeaderHash] = bytes.Clone(reply)
			}
		}
		return nil
	}) != nil
	return !r.isClosed
}

// exchangeData sends data, and returns the totals of established and refused circuits after the relays have answered.
func (r *rawClient) exchangeData(data []byte) (establishedCount, refusedCount int, isClosed bool) {
	_ = r.conn.Write(data) // isClosed reports a failure.
	time.Sleep(3 * time.Second)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, isEstablished := range r.statuses {
		if isEstablished {
			establishedCount++
		}
	}
	return establishedCount, len(r.statuses) - establishedCount, r.isClosed
}

func (r *rawClient) newOpen(circuitID uint16, path onion.Path) *lightproto.Open {
	heights := onion.HeightRange{First: 1, Last: 1}
	request := onion.Request{Path: path, Subscription: onion.Subscription{Heights: heights}}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	request.Incarnation = r.hints.Incarnations[path.Middle]
	network := r.cluster.Network
	layer, _ := request.Seal(network, onion.Encapsulate(network, path.Middle), onion.Encapsulate(network, path.Exit))
	return &lightproto.Open{Route: lightproto.Route{CircuitID: circuitID, MiddleIndex: path.Middle, Heights: heights}, Layer: layer}
}

var validPath = onion.Path{Entry: 0, Middle: 1, Exit: 2}

func TestRelaysRefuseReplayedTaggedAndLoopingRequests(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		client := connectRawClient(t, c, 0)
		valid, tagged := client.newOpen(1, validPath), client.newOpen(2, validPath)
		replayed := *valid
		replayed.CircuitID, tagged.Heights.Last = 3, 2
		var data []byte
		for _, open := range []*lightproto.Open{valid, tagged, &replayed, client.newOpen(4, onion.Path{Middle: 1, Exit: 0}), client.newOpen(5, onion.Path{Middle: 1, Exit: 1})} {
			data = lightproto.Append(data, open)
		}
		if established, refused, isClosed := client.exchangeData(data); established != 1 || refused != 4 || isClosed {
			t.Errorf("%d established, %d refused, closed %t: expected 1, 4, false", established, refused, isClosed)
		}
	})
}

func TestConnectionHasACircuitQuota(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		c.CertifyBlock(1)
		client := connectRawClient(t, c, 0)
		for circuitID := range uint16(lightproto.MaxCircuitCount) {
			c.RequireNoError(client.conn.Write(lightproto.Append(nil, client.newOpen(circuitID, validPath))))
		}
		if established, refused, _ := client.exchangeData(lightproto.Append(nil, client.newOpen(9999, validPath))); established != lightproto.MaxCircuitCount || refused != 1 {
			t.Errorf("%d established and %d refused, expected %d and 1", established, refused, lightproto.MaxCircuitCount)
		}
	})
}

func TestMalformedMessageClosesOnlyItsConnection(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		node, otherClient := c.StartLightNode(light.Config{}), connectRawClient(t, c, 0)
		for name, data := range map[string][]byte{
			"unknown type":     {0xff, 0, 0, 0, 0},
			"huge length":      {32, 0xff, 0xff, 0xff, 0xff},
			"downlink message": lightproto.Append(nil, &lightproto.Hints{}),
			"absent middle":    lightproto.Append(nil, &lightproto.Open{Route: lightproto.Route{MiddleIndex: 6, Heights: onion.HeightRange{First: 1, Last: 1}}}),
		} {
			if _, _, isClosed := connectRawClient(t, c, 0).exchangeData(data); !isClosed {
				t.Errorf("%s: connection is still open", name)
			}
		}
		if established, _, _ := otherClient.exchangeData(lightproto.Append(nil, otherClient.newOpen(1, validPath))); established != 1 {
			t.Error("another connection to the same entry cannot open a circuit")
		}
		c.WaitForStatus(node, light.StatusAvailable, c.CertifyBlock(1))
	})
}

func TestCircuitsOutliveTheirNodeAndThenExpire(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		client := connectRawClient(t, c, 0)
		client.exchangeData(lightproto.Append(nil, client.newOpen(1, validPath)))
		c.RequireNoError(client.conn.Close())
		c.CertifyBlock(1)
		countCircuits := func() int {
			return c.SumMetric("dasnet_relay_middle_circuits", c.Relays...) + c.SumMetric("dasnet_relay_exit_circuits", c.Relays...)
		}
		if time.Sleep(lightproto.CircuitLinger / 2); countCircuits() != 2 {
			t.Errorf("%d relays hold the circuit after its node left, expected the middle and the exit", countCircuits())
		}
		if time.Sleep(lightproto.CircuitLinger); countCircuits() != 0 {
			t.Errorf("%d relays hold the expired circuit", countCircuits())
		}
	})
}
