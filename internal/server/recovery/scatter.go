package recovery

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
)

// scatterBatch is the cells that an exit scatters at one tick, in row-major order.
type scatterBatch struct {
	cells [][]byte
	// attempt is 0 unless the cells have been scattered before.
	attempt uint64
}

// scatterCells gives each cell to the relay that releases it, which may be this one, and tells all relays that
// this exit has finished gathering. The cells of one upload have one exit, so storage nodes would link them
// across blocks if that exit released them. All exits choose the same relay for a cell, which discards
// duplicates, so storage nodes do not see either whether its owner uploaded twice.
func (p *Pool) scatterCells(hash header.Hash, scattered scatterBatch) {
	relays, relayCount := p.listConnectedRelays(), len(p.runtime.Network.Relays)
	portions := make([][][]byte, len(relays))
	for _, cell := range scattered.cells {
		// A cell starts with its coordinates.
		seed := uint64(binary.BigEndian.Uint32(cell))<<8 | scattered.attempt
		random, index := rand.New(rand.NewPCG(binary.BigEndian.Uint64(hash[:]), seed)), -1
		for index < 0 {
			index = slices.Index(relays, roster.NodeID{Role: roster.RoleRelay, Index: random.IntN(relayCount)})
		}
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
		p.runtime.CountDrop("upload_without_call")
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
