package dispersal

import (
	"math/rand/v2"
	"slices"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
)

// peerSet selects among the storage nodes and relays other than this node.
type peerSet struct {
	mesh    transport.Mesh
	storage []roster.NodeID
	relays  []roster.NodeID
}

func newPeerSet(mesh transport.Mesh, network *roster.Network) peerSet {
	isSelf := func(node roster.NodeID) bool { return node == mesh.Self() }
	return peerSet{
		mesh:    mesh,
		storage: slices.DeleteFunc(network.ListNodes(roster.RoleStorage), isSelf),
		relays:  slices.DeleteFunc(network.ListNodes(roster.RoleRelay), isSelf),
	}
}

// sampleConnected returns up to limit connected nodes in random order.
func (p peerSet) sampleConnected(nodes []roster.NodeID, limit int) []roster.NodeID {
	var sample []roster.NodeID
	for _, index := range rand.Perm(len(nodes)) {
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

var producerID = roster.NodeID{Role: roster.RoleProducer}
