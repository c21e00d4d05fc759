// Package transporttest runs the real transport over in-memory connections,
// with partitions and link conditions, so that tests need no ports.
package transporttest

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
	"github.com/baltra/dasnet/internal/transport/netem"
)

const convergenceTimeout = 30 * time.Second

// Hub is the in-memory network of one roster. Its methods, and Start and Close
// of its meshes, return once all resulting link events have been delivered.
type Hub struct {
	// NewPipe, if set before any mesh starts, replaces net.Pipe. Its pipes may fail, so the Hub then waits for no link.
	NewPipe func(source, target roster.NodeID) (client, server net.Conn)

	network   *roster.Network
	keys      map[roster.NodeID]*roster.PrivateKey
	emulators map[roster.NodeID]*netem.Emulator

	mutex sync.Mutex
	// meshes holds the started meshes.
	meshes map[roster.NodeID]*Mesh
	// sides maps nodes to partition sides. Absent nodes are on side 0.
	sides  map[roster.NodeID]int
	pipes  map[*pipe]struct{}
	paused []roster.NodeID
	// unmanaged holds the IDs of JoinProcess.
	unmanaged roster.NodeSet
}

// NewHub returns a Hub for the node IDs of network. Links authenticate with
// keys that the Hub generates.
func NewHub(network *roster.Network) *Hub {
	h := &Hub{
		keys:      make(map[roster.NodeID]*roster.PrivateKey),
		emulators: make(map[roster.NodeID]*netem.Emulator),
		meshes:    make(map[roster.NodeID]*Mesh),
		pipes:     make(map[*pipe]struct{}),
		unmanaged: roster.NodeSet{},
	}
	var members []roster.Member
	for _, id := range network.ListNodes(roster.RoleProducer, roster.RoleStorage, roster.RoleRelay) {
		member, _ := network.GetMember(id)
		h.keys[id], h.emulators[id] = requireValue(roster.GenerateKey(id.Role)), netem.NewEmulator()
		members = append(members, h.keys[id].NewMember(getAddress(id), member.LightURL))
	}
	h.network = requireValue(roster.NewNetwork(roster.Parameters{Name: network.Name}, members))
	return h
}

func getAddress(id roster.NodeID) string { return id.String() + ".invalid:1" }

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic("transporttest: " + err.Error())
	}
	return value
}

// Join returns a new, unstarted mesh for id. To restart a node, close its mesh
// and join again.
func (h *Hub) Join(id roster.NodeID) *Mesh {
	listener, emulator := NewListener(), h.emulators[id]
	node := requireValue(transport.NewNode(transport.Config{
		Network: h.network, Key: h.keys[id], Listener: emulator.WrapListener(listener), Dial: emulator.WrapDial(h.newDialFunc(id)),
	}))
	return &Mesh{Node: node, hub: h, listener: listener, connected: make(map[roster.NodeID]bool)}
}

// NewReader returns an anonymous reader, which the caller closes. In a
// partition it reaches the nodes that no side lists.
func (h *Hub) NewReader() *transport.Reader {
	return transport.NewReader(h.network, h.newDialFunc(roster.NodeID{}))
}

// Partition closes and refuses links between different sides, replacing any
// earlier partition. The nodes that no side lists form one more side.
func (h *Hub) Partition(sides ...[]roster.NodeID) {
	h.mutex.Lock()
	h.sides = make(map[roster.NodeID]int)
	for sideIndex, side := range sides {
		for _, id := range side {
			h.sides[id] = sideIndex + 1
		}
	}
	for p := range h.pipes {
		if h.sides[p.source] != h.sides[p.target] {
			_ = p.Conn.Close()
		}
	}
	h.mutex.Unlock()
	h.waitForLinks()
}

// Heal ends the partition.
func (h *Hub) Heal() { h.Partition() }

// Conditions impair the links between members. The zero value impairs nothing.
type Conditions struct {
	// Delay is the one-way delay of every link.
	Delay time.Duration
	// GetDelay, if set, replaces Delay.
	GetDelay func(source, target roster.NodeID) time.Duration
	// BitsPerSecond limits each node's uplink and downlink. 0 means unlimited.
	BitsPerSecond int64
	// NodeBitsPerSecond replaces BitsPerSecond for some nodes.
	NodeBitsPerSecond map[roster.NodeID]int64
	// The links of Slow nodes have the one-way delay SlowDelay.
	Slow      []roster.NodeID
	SlowDelay time.Duration
	// The links of Paused nodes carry no data, and stay open until they time out.
	Paused []roster.NodeID
}

// SetConditions replaces the conditions of current and future links. It does
// not wait for link events.
func (h *Hub) SetConditions(conditions Conditions) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.paused = conditions.Paused
	for source, emulator := range h.emulators {
		links := make(map[string]netem.Link)
		for target := range h.keys {
			direction := netem.Direction{Delay: conditions.Delay, Blocked: containsEither(conditions.Paused, source, target)}
			if conditions.GetDelay != nil {
				direction.Delay = conditions.GetDelay(source, target)
			}
			if containsEither(conditions.Slow, source, target) {
				direction.Delay = conditions.SlowDelay
			}
			links[getAddress(target)] = netem.Link{Send: direction, Receive: direction}
		}
		rate := cmp.Or(conditions.NodeBitsPerSecond[source], conditions.BitsPerSecond)
		emulator.SetRules(netem.Rules{Targets: links, UplinkBitsPerSecond: rate, DownlinkBitsPerSecond: rate})
	}
}

func containsEither(nodes []roster.NodeID, first, second roster.NodeID) bool {
	return slices.Contains(nodes, first) || slices.Contains(nodes, second)
}

func (h *Hub) newDialFunc(source roster.NodeID) transport.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		for target, mesh := range h.meshes {
			if getAddress(target) != address || h.sides[source] != h.sides[target] {
				continue
			}
			if h.NewPipe != nil {
				client, server := h.NewPipe(source, target)
				return mesh.listener.Connect(address, client, server)
			}
			conn, err := mesh.listener.Dial(ctx, network, address)
			if err != nil {
				return nil, err
			}
			p := &pipe{Conn: conn, hub: h, source: source, target: target}
			h.pipes[p] = struct{}{}
			return p, nil
		}
		return nil, fmt.Errorf("dial %s: connection refused", address)
	}
}

func (h *Hub) waitForLinks() {
	if h.NewPipe != nil {
		return
	}
	deadline := time.Now().Add(convergenceTimeout)
	for err := h.checkLinks(); err != nil; err = h.checkLinks() {
		if time.Now().After(deadline) {
			panic("transporttest: " + err.Error())
		}
		time.Sleep(time.Millisecond)
	}
}

// checkLinks fails if a link's state differs from the topology, and redials the
// missing links.
func (h *Hub) checkLinks() (err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for id, mesh := range h.meshes {
		for peer := range h.keys {
			expected := peer != id && h.meshes[peer] != nil && h.sides[id] == h.sides[peer]
			if mesh.connected[peer] == expected || h.unmanaged[peer] || containsEither(h.paused, id, peer) {
				continue
			}
			err = fmt.Errorf("link from %v to %v did not reach connected=%t", id, peer, expected)
			if !expected {
				return err
			}
			mesh.Redial(peer)
		}
	}
	return err
}

// pipe is the dialer's end of a connection.
type pipe struct {
	net.Conn
	hub            *Hub
	source, target roster.NodeID
}

func (p *pipe) Close() error {
	p.hub.mutex.Lock()
	defer p.hub.mutex.Unlock()
	delete(p.hub.pipes, p)
	return p.Conn.Close()
}

// Mesh is a transport.Mesh on a Hub.
type Mesh struct {
	*transport.Node
	hub       *Hub
	listener  *Listener
	startOnce sync.Once
	// connected holds the last event per peer, under hub.mutex.
	connected map[roster.NodeID]bool
}

// Start connects the mesh to all started meshes on its side.
func (m *Mesh) Start() {
	m.startOnce.Do(func() {
		m.OnLinkChange(func(peer roster.NodeID, connected bool) {
			m.hub.mutex.Lock()
			defer m.hub.mutex.Unlock()
			m.connected[peer] = connected
		})
		m.hub.mutex.Lock()
		m.hub.meshes[m.Self()] = m
		m.hub.mutex.Unlock()
		m.Node.Start()
	})
	m.hub.waitForLinks()
}

// Close disconnects the mesh. It is idempotent.
func (m *Mesh) Close() {
	m.startOnce.Do(func() {})
	m.hub.mutex.Lock()
	if m.hub.meshes[m.Self()] == m {
		delete(m.hub.meshes, m.Self())
	}
	m.hub.mutex.Unlock()
	m.Node.Close()
	m.hub.waitForLinks()
}
