package dispersal

import (
	"hash/maphash"
	"math/rand/v2"
	"slices"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
)

// peerSet selects among the storage nodes and relays other than this node.
type peerSet struct {
	mesh    transport.Mesh
	storage []roster.NodeID
	relays  []roster.NodeID
	// gossipSeed hides from the producer which peers a header hash selects.
	gossipSeed maphash.Seed
}

func newPeerSet(mesh transport.Mesh, network *roster.Network) peerSet {
	isSelf := func(node roster.NodeID) bool { return node == mesh.Self() }
	return peerSet{
		mesh:       mesh,
		gossipSeed: maphash.MakeSeed(),
		storage:    slices.DeleteFunc(network.ListNodes(roster.RoleStorage), isSelf),
		relays:     slices.DeleteFunc(network.ListNodes(roster.RoleRelay), isSelf),
	}
}

// sampleConnected returns up to limit connected nodes in random order.
func (p peerSet) sampleConnected(nodes []roster.NodeID, limit int) []roster.NodeID {
	return p.selectConnected(nodes, rand.Perm(len(nodes)), limit)
}

// selectConnected returns the first limit connected nodes in the order of indices.
func (p peerSet) selectConnected(nodes []roster.NodeID, indices []int, limit int) []roster.NodeID {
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

// sampleEachRole returns up to countPerRole connected storage nodes and as many
// relays. Relays therefore reach each other if every storage node is silent,
// and the reverse.
func (p peerSet) sampleEachRole(countPerRole int) []roster.NodeID {
	return append(p.sampleConnected(p.storage, countPerRole), p.sampleConnected(p.relays, countPerRole)...)
}

// sampleAlternating is sampleEachRole with the two roles alternating.
func (p peerSet) sampleAlternating(countPerRole int) []roster.NodeID {
	sample := p.sampleConnected(p.storage, countPerRole)
	for index, relay := range p.sampleConnected(p.relays, countPerRole) {
		sample = slices.Insert(sample, min(2*index+1, len(sample)), relay)
	}
	return sample
}

// listConnected returns every connected server, storage nodes first.
func (p peerSet) listConnected() []roster.NodeID {
	return p.sampleEachRole(len(p.storage) + len(p.relays))
}

// sendControl sends a small message ahead of any queued rows. Anti-entropy
// repairs a loss.
func (p peerSet) sendControl(nodes []roster.NodeID, kind transport.Kind, payload []byte) {
	for _, node := range nodes {
		p.mesh.Send(node, kind, transport.PriorityHigh, payload)
	}
}

// isRelayLink reports whether this node and peer are relays, which write to each other within every transport.MaxDeferral.
func (p peerSet) isRelayLink(peer roster.NodeID) bool {
	return p.mesh.Self().Role == roster.RoleRelay && peer.Role == roster.RoleRelay
}

// sendGossip sends a message about hash to gossipFanout peers of each role. Gossip is redundant unless a node
// has failed, so it waits for another frame's write, and all messages about one hash go to the same peers.
func (p peerSet) sendGossip(hash header.Hash, kind transport.Kind, payload []byte) {
	random := rand.New(rand.NewPCG(maphash.Comparable(p.gossipSeed, hash), 0))
	for _, nodes := range [][]roster.NodeID{p.storage, p.relays} {
		for _, peer := range p.selectConnected(nodes, random.Perm(len(nodes)), gossipFanout) {
			priority := transport.PriorityBatched
			if p.isRelayLink(peer) {
				priority = transport.PriorityDeferred
			}
			p.mesh.Send(peer, kind, priority, payload)
		}
	}
}

var producerID = roster.NodeID{Role: roster.RoleProducer}
