package adversary

import (
	"slices"
	"sync"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
)

// colludingMiddle keeps a block's samples from the entries outside an audience.
type colludingMiddle struct {
	transport.Mesh
	// audiences maps a header.Hash to a []roster.NodeID of entries.
	audiences sync.Map
}

func (m *colludingMiddle) Send(
	to roster.NodeID, kind transport.Kind, priority transport.Priority, parts ...[]byte,
) bool {
	if kind == relayproto.KindEntryReplies { // The frame starts with the header hash.
		entries, found := m.audiences.Load(header.Hash(parts[0]))
		if found && !slices.Contains(entries.([]roster.NodeID), to) {
			return true
		}
	}
	return m.Mesh.Send(to, kind, priority, parts...)
}
