// Package peerset selects the servers to which a node sends gossip and requests.
package peerset

import (
	"context"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
)

// GossipFanout is the number of storage nodes, and of relays, to which a node forwards a new fact.
const GossipFanout = 3

// Set holds the producers, and the storage nodes and relays other than this node. It is immutable.
type Set struct {
	Producers, Storage, Relays []roster.NodeID

	mesh transport.Mesh
	// gossipSeed hides from the producer which peers a header hash selects.
	gossipSeed maphash.Seed
}

// New returns the peers of mesh.Self in network.
func New(mesh transport.Mesh, network *roster.Network) Set {
	isSelf := func(node roster.NodeID) bool { return node == mesh.Self() }
	return Set{
		mesh:       mesh,
		gossipSeed: maphash.MakeSeed(),
		Producers:  network.ListNodes(roster.RoleProducer),
		Storage:    slices.DeleteFunc(network.ListNodes(roster.RoleStorage), isSelf),
		Relays:     slices.DeleteFunc(network.ListNodes(roster.RoleRelay), isSelf),
	}
}

// SampleConnected returns up to limit connected nodes in random order.
func (p Set) SampleConnected(nodes []roster.NodeID, limit int) []roster.NodeID {
	return p.selectConnected(nodes, rand.Perm(len(nodes)), limit)
}

// selectConnected returns the first limit connected nodes in the order of indices.
func (p Set) selectConnected(nodes []roster.NodeID, indices []int, limit int) []roster.NodeID {
	var sample []roster.NodeID
	for _, index := range indices {
		if len(sample) == limit {
			break
		}
		if p.mesh.IsConnected(nodes[index]) {
			sample = append(sample, nodes[index])
		}
	}
	return sample
}

// SampleEachRole returns up to countPerRole connected storage nodes and as many
// relays. Relays therefore reach each other if every storage node is silent,
// and the reverse.
func (p Set) SampleEachRole(countPerRole int) []roster.NodeID {
	return append(p.SampleConnected(p.Storage, countPerRole), p.SampleConnected(p.Relays, countPerRole)...)
}

// SampleAlternating is SampleEachRole with the two roles alternating.
func (p Set) SampleAlternating(countPerRole int) []roster.NodeID {
	sample := p.SampleConnected(p.Storage, countPerRole)
	for index, relay := range p.SampleConnected(p.Relays, countPerRole) {
		sample = slices.Insert(sample, min(2*index+1, len(sample)), relay)
	}
	return sample
}

// ListConnected returns every connected server, storage nodes first.
func (p Set) ListConnected() []roster.NodeID {
	return p.SampleEachRole(len(p.Storage) + len(p.Relays))
}

// SendControl sends a small message ahead of any queued rows. Anti-entropy repairs a loss.
func (p Set) SendControl(nodes []roster.NodeID, kind transport.Kind, payload []byte) {
	for _, node := range nodes {
		p.mesh.Send(node, kind, transport.PriorityHigh, payload)
	}
}

// SendRequest is Mesh.Request with a timeout.
func (p Set) SendRequest(
	ctx context.Context, timeout time.Duration, peer roster.NodeID, kind transport.Kind, payload []byte, maxReplySize int,
) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return p.mesh.Request(ctx, peer, kind, payload, maxReplySize)
}

// IsRelayLink reports whether this node and peer are relays, which write to each other twice for every block.
func (p Set) IsRelayLink(peer roster.NodeID) bool {
	return p.mesh.Self().Role == roster.RoleRelay && peer.Role == roster.RoleRelay
}

// SendGossip sends a message about hash to GossipFanout peers of each role. Gossip is redundant unless a node
// has failed, so it waits for another frame's write, and all messages about one hash go to the same peers.
func (p Set) SendGossip(hash header.Hash, kind transport.Kind, payload []byte) {
	random := rand.New(rand.NewPCG(maphash.Comparable(p.gossipSeed, hash), 0))
	for _, nodes := range [][]roster.NodeID{p.Storage, p.Relays} {
		for _, peer := range p.selectConnected(nodes, random.Perm(len(nodes)), GossipFanout) {
			priority := transport.PriorityBatched
			if p.IsRelayLink(peer) {
				priority = transport.PriorityDeferred
			}
			p.mesh.Send(peer, kind, priority, payload)
		}
	}
}
