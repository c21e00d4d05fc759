package relay

import (
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
)

const (
	// replayGracePeriod is how long after a new head a middle still serves the moves that were sent before it.
	replayGracePeriod = time.Second
	// maxReleasedReplyCount bounds the kept replies of an exit, per circuit through it.
	maxReleasedReplyCount = 4 * lightproto.ReplayedHeightCount
	// maxReleasedFrameCount bounds the frames of an exit that a move searches.
	maxReleasedFrameCount = 256
)

// releasedFrames keeps one exit's newest replies, which a failed entry may have lost.
type releasedFrames struct {
	frames     []*wrappedFrame // Oldest first.
	replyCount int
}

func (l *exitLink) retainFrame(frame *wrappedFrame) {
	l.frames, l.replyCount = append(l.frames, frame), l.replyCount+len(frame.circuits)
	if len(l.frames) > maxReleasedFrameCount {
		smallest := slices.MinFunc(l.frames, func(a, b *wrappedFrame) int { return len(a.circuits) - len(b.circuits) })
		l.discardFrames(func(frame *wrappedFrame) bool { return frame == smallest })
	}
	if limit := maxReleasedReplyCount * len(l.circuits); l.replyCount > limit {
		l.discardFrames(func(*wrappedFrame) bool { return l.replyCount > limit })
	}
}

func (r *releasedFrames) discardFrames(shouldDiscard func(*wrappedFrame) bool) {
	r.frames = slices.DeleteFunc(r.frames, func(frame *wrappedFrame) bool {
		if !shouldDiscard(frame) {
			return false
		}
		r.replyCount -= len(frame.circuits)
		frame.buffer.Release()
		return true
	})
}

func (m *middle) expireReleasedFrames() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	heightCount := uint64(lightproto.ReplayedHeightCount)
	if time.Since(m.headSince) < replayGracePeriod {
		heightCount++
	}
	for index := range m.exits {
		m.exits[index].discardFrames(func(frame *wrappedFrame) bool { return frame.height+heightCount <= m.head })
	}
}

func decodeMoves(payload []byte) ([]relayproto.Request, error) {
	return relayproto.DecodeRequests(payload, onion.MoveTicketSize)
}

// handleMoves attaches circuits to another entry without telling their exits, and repeats their newest replies.
func (m *middle) handleMoves(entryIndex int, moves []relayproto.Request) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	replayed := map[frameKey][]pooledReply{}
	for _, move := range moves {
		circuit := m.circuits[(*onion.MoveTicket)(move.Layer).ReplayTag()]
		if refusal := m.moveCircuit(circuit, entryIndex, move); refusal != "" {
			m.refuseRequest(entryIndex, move, refusal)
			continue
		}
		if circuit.isEstablished {
			m.queueStatus(entryIndex, relayproto.Status{CircuitID: move.CircuitID, Established: true})
		}
		for _, frame := range m.exits[circuit.exitIndex].frames {
			if index, found := findCircuit(frame.circuits, circuit.exitID); found && move.Heights.Contains(frame.height) {
				replayed[frame.frameKey] = append(replayed[frame.frameKey], frame.getReply(index))
			}
		}
	}
	for key, replies := range replayed {
		m.forwardReplies(entryIndex, key, replies)
	}
}

// moveCircuit returns the reason for which it refuses the move, or "".
func (m *middle) moveCircuit(circuit *middleCircuit, entryIndex int, move relayproto.Request) (refusal string) {
	if circuit == nil {
		return "moved_circuit_unknown"
	}
	link, moveNumber := &m.entries[entryIndex], circuit.key.OpenMove((*onion.MoveTicket)(move.Layer), entryIndex, move.Heights)
	switch {
	case moveNumber <= circuit.moveNumber || circuit.exitIndex == entryIndex || link.circuits[move.CircuitID] != nil:
		return "request_invalid"
	case !hasLinkCapacity(len(link.circuits), circuit.heights, m.head):
		return "peer_circuit_quota"
	}
	delete(m.entries[circuit.entryIndex].circuits, circuit.entryID)
	circuit.entryIndex, circuit.entryID, circuit.moveNumber, circuit.isDetached = entryIndex, move.CircuitID, moveNumber, false
	link.circuits[move.CircuitID] = circuit
	return ""
}
