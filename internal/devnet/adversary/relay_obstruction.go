package adversary

import (
	"hash/maphash"
	"math"
	"slices"

	"github.com/baltra/dasnet/internal/devnet/adversary/attack"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
)

// obstructingMesh drops or corrupts the replies that a relay sends as an exit or a middle, or receives as an entry.
// Heartbeats, votes and confirmations pass, so the relay appears healthy.
type obstructingMesh struct {
	transport.Mesh
	attack.Interference
	// seed selects the obstructed circuits.
	seed maphash.Seed
}

func newObstructingMesh(mesh transport.Mesh, interference attack.Interference) transport.Mesh {
	m := obstructingMesh{mesh, interference, maphash.MakeSeed()}
	return interceptedMesh{m, map[transport.Kind]middleware{relayproto.KindEntryReplies: m.obstructReceived}}
}

func (m obstructingMesh) Send(
	to roster.NodeID, kind transport.Kind, priority transport.Priority, parts ...[]byte,
) bool {
	if kind != relayproto.KindMiddleReplies && kind != relayproto.KindEntryReplies {
		return m.Mesh.Send(to, kind, priority, parts...)
	}
	frame := m.obstructFrame(slices.Concat(parts...))
	return frame == nil || m.Mesh.Send(to, kind, priority, frame)
}

func (m obstructingMesh) obstructReceived(next transport.MessageHandler) transport.MessageHandler {
	return func(from roster.NodeID, payload []byte) error {
		if frame := m.obstructFrame(payload); frame != nil {
			return next(from, frame)
		}
		return nil
	}
}

// obstructFrame returns nil if the whole frame is dropped.
func (m obstructingMesh) obstructFrame(payload []byte) []byte {
	replies, err := relayproto.DecodeReplies(payload)
	if err != nil || replies.Height < m.FirstHeight {
		return payload
	}
	if m.Method == attack.MethodDrop && m.Share == 1 {
		return nil
	}
	changed := *replies
	changed.Entries = make([]byte, 0, len(replies.Entries))
	for circuitID, reply := range replies.All() {
		isObstructed := float64(maphash.Comparable(m.seed, circuitID)) <= float64(m.Share)*math.MaxUint64
		if isObstructed && m.Method == attack.MethodDrop {
			continue
		}
		changed.Entries = append(changed.StartEntry(circuitID), reply...)
		if isObstructed {
			changed.Entries[len(changed.Entries)-1]++ // Unlike a bit flip, a second colluder does not revert this.
		}
	}
	return slices.Concat(changed.Encode()...)
}
