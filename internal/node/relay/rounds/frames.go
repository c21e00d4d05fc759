package rounds

import (
	"sync"

	"github.com/baltra/dasnet/internal/base/bufferpool"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
)

// Urgency says which step must write a frame. Any earlier write to the same peer takes it along.
type Urgency uint8

const (
	// WithNextWrite causes no write. The frame waits for at most two heartbeat intervals.
	WithNextWrite Urgency = iota
	// WithNextTick causes a write in the next tick.
	WithNextTick
	// WithNextStep causes a write in the next step.
	WithNextStep
)

// Frame is a message for a peer.
type Frame struct {
	Kind    transport.Kind
	Parts   [][]byte
	Urgency Urgency
	// IsBulk lets votes, probes and requests overtake the frame.
	IsBulk bool
	// Buffer, if set, is released once the frame is sent.
	Buffer *bufferpool.Buffer
}

// getPriority makes only the last frame of a write start it.
func (f Frame) getPriority(isLast bool) transport.Priority {
	switch {
	case f.IsBulk && isLast:
		return transport.PriorityLowCopied
	case f.IsBulk:
		return transport.PriorityLowDeferred
	case isLast:
		return transport.PriorityHigh
	}
	return transport.PriorityDeferred
}

type frameQueue struct {
	mutex   sync.Mutex
	frames  []Frame
	urgency Urgency // The highest among frames.
	// hasWritten is set if the peer has had a write since the last heartbeat tick.
	hasWritten bool
}

// GetRelayID returns the roster ID of the relay at relayIndex.
func GetRelayID(relayIndex int) roster.NodeID {
	return roster.NodeID{Role: roster.RoleRelay, Index: relayIndex}
}

// QueueFrame does not request a step.
func (s *Scheduler) QueueFrame(relayIndex int, queued Frame) {
	if queued.Buffer != nil {
		s.AddPendingSize(len(queued.Buffer.Bytes))
	}
	queue := &s.queues[relayIndex]
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.frames = append(queue.frames, queued)
	queue.urgency = max(queue.urgency, queued.Urgency)
}

// RequestWrite causes a write to a relay in the next step, even if no frame is queued.
func (s *Scheduler) RequestWrite(relayIndex int) {
	queue := &s.queues[relayIndex]
	queue.mutex.Lock()
	queue.urgency = WithNextStep
	queue.mutex.Unlock()
	s.RequestStep()
}

// WriteFrames passes a heartbeat and the queued frames to a relay's link now, as one write.
func (s *Scheduler) WriteFrames(relayIndex int) {
	queue := &s.queues[relayIndex]
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	s.writeQueue(relayIndex, queue)
}

// DiscardFrames drops the frames that were queued for a link that has ended.
func (s *Scheduler) DiscardFrames(relayIndex int) {
	queue := &s.queues[relayIndex]
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	s.clearQueue(queue)
}

func (s *Scheduler) writeIfDue(relayIndex int, isTick, isHeartbeatTick bool) (isDue bool) {
	queue := &s.queues[relayIndex]
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	needsHeartbeat := isHeartbeatTick && !queue.hasWritten && s.runtime.Mesh.IsConnected(GetRelayID(relayIndex))
	if isDue = queue.urgency == WithNextStep || (isTick && queue.urgency == WithNextTick) || needsHeartbeat; isDue {
		s.writeQueue(relayIndex, queue)
	}
	queue.hasWritten = queue.hasWritten && !isHeartbeatTick
	return isDue
}

func (s *Scheduler) writeQueue(relayIndex int, queue *frameQueue) {
	queue.frames = append(queue.frames, Frame{Kind: relayproto.KindHeartbeat, Parts: [][]byte{s.monitor.EncodeHeartbeat(relayIndex)}})
	remainingCount := len(queue.frames)
	for _, isBulk := range []bool{false, true} {
		for _, queued := range queue.frames {
			if queued.IsBulk != isBulk {
				continue
			}
			remainingCount--
			if !s.runtime.Mesh.Send(GetRelayID(relayIndex), queued.Kind, queued.getPriority(remainingCount == 0), queued.Parts...) {
				s.runtime.CountDrop("relay_link_unavailable")
			}
		}
	}
	s.clearQueue(queue)
	queue.hasWritten = true
}

func (s *Scheduler) clearQueue(queue *frameQueue) {
	for _, queued := range queue.frames {
		if queued.Buffer != nil {
			s.AddPendingSize(-len(queued.Buffer.Bytes))
			queued.Buffer.Release()
		}
	}
	clear(queue.frames)
	queue.frames, queue.urgency = queue.frames[:0], WithNextWrite
}
