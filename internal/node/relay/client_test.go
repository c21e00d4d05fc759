package relay_test

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport/lightlink"
)

// answerDelay exceeds the sum of all delays for which relays batch messages.
const answerDelay = 5 * time.Second

var (
	validPath   = onion.Path{Entry: 0, Middle: 1, Exit: 2}
	firstHeight = onion.HeightRange{First: 1, Last: 1}
	firstSpan   = onion.HeightRange{First: 1, Last: onion.SpanLength}
)

// rawClient speaks the light protocol without a sampler, and records what the relay sends.
type rawClient struct {
	cluster       *relaytest.Cluster
	conn          lightlink.Conn
	lastCircuitID uint16

	mutex      sync.Mutex
	messages   []lightproto.Message
	writeCount atomic.Int64 // The link messages that the relay wrote.
	isClosed   atomic.Bool
}

// clientCircuit is the light node's end of a circuit.
type clientCircuit struct {
	open    *lightproto.Open
	request onion.Request
	keys    onion.Keys
}

// connectStandby returns a connection without a subscription.
func connectStandby(t *testing.T, c *relaytest.Cluster, relayIndex int) *rawClient {
	conn, err := lightlink.Dial(t.Context(), c.Network, relayIndex, c.Dial)
	c.RequireNoError(err)
	t.Cleanup(func() { _ = conn.Close() })
	client := &rawClient{cluster: c, conn: conn}
	go client.readMessages()
	return client
}

// connectRawClient returns a connection whose Subscribe has been answered.
func connectRawClient(t *testing.T, c *relaytest.Cluster, entryIndex int) *rawClient {
	client := connectStandby(t, c, entryIndex)
	client.exchangeMessages(&lightproto.Subscribe{})
	return client
}

func (r *rawClient) readMessages() {
	defer r.isClosed.Store(true)
	for {
		data, err := r.conn.Read()
		if err != nil || lightproto.Decode(bytes.Clone(data), r.recordMessage) != nil {
			return
		}
		r.writeCount.Add(1)
	}
}

func (r *rawClient) recordMessage(message lightproto.Message) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.messages = append(r.messages, message)
	return nil
}

// listReceived returns the messages of type T that client has received, in order.
func listReceived[T lightproto.Message](client *rawClient) (received []T) {
	client.mutex.Lock()
	defer client.mutex.Unlock()
	for _, message := range client.messages {
		if typed, isSelected := message.(T); isSelected {
			received = append(received, typed)
		}
	}
	return received
}

// waitForMessage returns the last message of type T, once client has received one.
func waitForMessage[T lightproto.Message](client *rawClient) (last T) {
	client.cluster.WaitUntil(fmt.Sprintf("the client has a %T", last), func() bool {
		return len(listReceived[T](client)) > 0
	})
	received := listReceived[T](client)
	return received[len(received)-1]
}

// sendMessages writes one link message. isClosed reports a failure.
func (r *rawClient) sendMessages(messages ...lightproto.Message) {
	var data []byte
	for _, message := range messages {
		data = lightproto.Append(data, message)
	}
	_ = r.conn.Write(data)
}

func (r *rawClient) exchangeMessages(messages ...lightproto.Message) {
	r.sendMessages(messages...)
	time.Sleep(answerDelay)
}

func (r *rawClient) pollStatus() *lightproto.Status {
	r.sendMessages(&lightproto.Poll{})
	synctest.Wait()
	return waitForMessage[*lightproto.Status](r)
}

// newCircuit seals a request with the client's latest hints, and does not send it.
func (r *rawClient) newCircuit(path onion.Path, class onion.Class, heights onion.HeightRange) *clientCircuit {
	request := onion.Request{Path: path, Subscription: onion.Subscription{Class: class, Heights: heights}}
	request.Incarnation = waitForMessage[*lightproto.Hints](r).Incarnations[path.Middle]
	network := r.cluster.Network
	layer, keys := request.Seal(network, onion.Encapsulate(network, path.Middle), onion.Encapsulate(network, path.Exit))
	r.lastCircuitID++
	route := lightproto.Route{CircuitID: r.lastCircuitID, MiddleIndex: path.Middle, Heights: heights}
	return &clientCircuit{open: &lightproto.Open{Route: route, Layer: layer}, request: request, keys: keys}
}

// newReplay returns the request of original under a new circuit ID.
func (r *rawClient) newReplay(original *clientCircuit) *clientCircuit {
	r.lastCircuitID++
	open := *original.open
	open.CircuitID = r.lastCircuitID
	return &clientCircuit{open: &open, request: original.request, keys: original.keys}
}

// openCircuits opens one circuit of class 0 on each of paths, and waits for answerDelay.
func (r *rawClient) openCircuits(heights onion.HeightRange, paths ...onion.Path) (circuits []*clientCircuit) {
	for _, path := range paths {
		circuit := r.newCircuit(path, 0, heights)
		r.sendMessages(circuit.open)
		circuits = append(circuits, circuit)
	}
	time.Sleep(answerDelay)
	return circuits
}

// requireState checks the last status of each of circuits.
func (r *rawClient) requireState(t *testing.T, expected lightproto.CircuitState, circuits ...*clientCircuit) {
	t.Helper()
	states := map[uint16]lightproto.CircuitState{}
	for _, status := range listReceived[*lightproto.CircuitStatus](r) {
		states[status.CircuitID] = status.State
	}
	for _, circuit := range circuits {
		state, hasStatus := states[circuit.open.CircuitID]
		if !hasStatus || state != expected {
			t.Fatalf("circuit %d on path %+v: hasStatus %t and state %d, expected state %d",
				circuit.open.CircuitID, circuit.request.Path, hasStatus, state, expected)
		}
	}
}

// listReplies returns the encrypted replies that circuit has received for the header with hash.
func (r *rawClient) listReplies(circuit *clientCircuit, hash header.Hash) (replies [][]byte) {
	for _, message := range listReceived[*lightproto.Replies](r) {
		for circuitID, reply := range message.All() {
			if message.HeaderHash == hash && circuitID == circuit.open.CircuitID {
				replies = append(replies, reply)
			}
		}
	}
	return replies
}

// hasSamples reports whether a reply on circuit decrypts to exactly the subscribed cells of block.
func (r *rawClient) hasSamples(circuit *clientCircuit, block storagetest.Block) bool {
	var expected []byte
	for _, cell := range circuit.request.DeriveCells(block.Header.Height, block.Hash, block.Square.Geometry()) {
		expected = block.Square.AppendSample(expected, cell.ShardIndex, cell.CellIndex)
	}
	return slices.ContainsFunc(r.listReplies(circuit, block.Hash), func(reply []byte) bool {
		samples, err := circuit.keys.OpenReply(&block.Hash, bytes.Clone(reply))
		return err == nil && bytes.Equal(samples, expected)
	})
}

func (r *rawClient) waitForSamples(block storagetest.Block, circuits ...*clientCircuit) {
	for _, circuit := range circuits {
		description := fmt.Sprintf("circuit %d has samples of height %d", circuit.open.CircuitID, block.Header.Height)
		r.cluster.WaitUntil(description, func() bool { return r.hasSamples(circuit, block) })
	}
}

// listAllPaths returns the 20 paths from entry 0, in ascending order of middle.
func listAllPaths() (paths []onion.Path) {
	for middleIndex := 1; middleIndex < storagetest.RelayCount; middleIndex++ {
		for exitIndex := 1; exitIndex < storagetest.RelayCount; exitIndex++ {
			if exitIndex != middleIndex {
				paths = append(paths, onion.Path{Middle: middleIndex, Exit: exitIndex})
			}
		}
	}
	return paths
}

// findEntry returns the index of the first relay that has a subscriber.
func findEntry(c *relaytest.Cluster) int {
	return slices.IndexFunc(c.Relays, func(id roster.NodeID) bool {
		return c.SumMetric("dasnet_relay_clients", id) > 0
	})
}
