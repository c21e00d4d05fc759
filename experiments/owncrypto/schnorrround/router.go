package schnorrround

import (
	"fmt"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
)

// messageHandler receives a message of the storage node at storageIndex.
type messageHandler func(storageIndex int, payload []byte) error

// router carries messages between storage nodes, including from a node to itself.
type router struct {
	mesh     transport.Mesh
	handlers map[transport.Kind]messageHandler
}

func (r *router) registerHandler(kind transport.Kind, handler messageHandler) {
	r.handlers[kind] = handler
	r.mesh.Handle(kind, MaxMessageSize, func(from roster.NodeID, payload []byte) error {
		if from.Role != roster.RoleStorage {
			return fmt.Errorf("message of kind %d from %s, which is not a storage node", kind, from)
		}
		return handler(from.Index, payload)
	})
}

// sendMessage calls the handler directly if storageIndex is this node, so the caller must hold no lock.
func (r *router) sendMessage(storageIndex int, kind transport.Kind, payload []byte) {
	if to := (roster.NodeID{Role: roster.RoleStorage, Index: storageIndex}); to != r.mesh.Self() {
		r.mesh.Send(to, kind, transport.PriorityHigh, payload)
		return
	}
	_ = r.handlers[kind](storageIndex, payload) // An error only serves to close the sender's link.
}
