package recovery

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
)

// scatterCells gives each cell to a random connected relay, which may be this one, and tells all of them that
// this exit has finished gathering. The cells of one upload have one exit, so storage nodes would link them across
// blocks if that exit released them. The generator of package rand is ChaCha8 with a seed from the system.
func (p *Pool) scatterCells(hash header.Hash, cells [][]byte) {
	relays := p.listConnectedRelays()
	portions := make([][][]byte, len(relays))
	for _, cell := range cells {
		index := rand.IntN(len(relays))
		portions[index] = append(portions[index], cell)
	}
	for index, relay := range relays {
		batches := joinCells(portions[index])
		if len(batches) == 0 {
			batches = [][]byte{nil}
		}
		for _, batch := range batches {
			if message := (Scatter{HeaderHash: hash, Cells: batch}); relay == p.runtime.Self {
				p.addScattered(relay.Index, message)
			} else if !p.runtime.Mesh.Send(relay, KindScatter, transport.PriorityLow, message.Encode()) {
				p.runtime.CountDrop("relay_link_unavailable")
			}
		}
	}
}

// listConnectedRelays includes this relay.
func (p *Pool) listConnectedRelays() []roster.NodeID {
	return slices.DeleteFunc(p.runtime.Network.ListNodes(roster.RoleRelay), func(relay roster.NodeID) bool {
		return relay != p.runtime.Self && !p.runtime.Mesh.IsConnected(relay)
	})
}

func (p *Pool) handleScatter(from roster.NodeID, payload []byte) error {
	if from.Role != roster.RoleRelay {
		return fmt.Errorf("scattered cells from %s, which is not a relay", from)
	}
	message, err := DecodeScatter(payload)
	if err == nil {
		p.addScattered(from.Index, message)
	}
	return err
}

// addScattered pools the cells of message up to the first invalid one.
func (p *Pool) addScattered(exitIndex int, message Scatter) {
	entry := p.findAcceptingCall(message.HeaderHash)
	if entry == nil {
		return
	}
	for encoded := range slices.Chunk(message.Cells, entry.block.CellSize) {
		if p.poolCell(entry, encoded, sourceScatter) != nil {
			return
		}
	}
	p.lock.Lock()
	defer p.lock.Unlock()
	if entry.cells != nil {
		entry.cells.mixer.addSender(exitIndex)
	}
}

// mixer holds the cells that exits have scattered to this relay until nearly all exits have done so. An earlier
// release would show storage nodes which cells have an early exit.
type mixer struct {
	cellBuffer
	senders map[int]struct{}
	// waitTickCount counts the ticks with pending cells, and quietTickCount those since the last new sender.
	waitTickCount, quietTickCount int
	hasReleased                   bool
}

func (m *mixer) addSender(exitIndex int) {
	if _, isKnown := m.senders[exitIndex]; !isKnown {
		m.senders[exitIndex], m.quietTickCount = struct{}{}, 0
	}
}

// takeDue runs once per tickInterval, and returns the cells to release now. relayCount relays are connected.
func (m *mixer) takeDue(relayCount int) [][]byte {
	if len(m.pending) == 0 {
		return nil
	}
	m.waitTickCount++
	m.quietTickCount++
	isComplete := len(m.senders) >= relayCount || 3*len(m.senders) >= 2*relayCount && m.quietTickCount > stragglerTickCount
	if (m.hasReleased || !isComplete) && m.waitTickCount <= releaseTickCount {
		return nil
	}
	m.hasReleased, m.waitTickCount = true, 0
	return m.takeSorted()
}
