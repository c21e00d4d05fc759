package transport

import (
	"sync/atomic"
	"time"

	"github.com/baltra/dasnet/internal/transport/pacing"
)

// A link reserves whole low-priority frames until it has minReservedSize bytes, and a larger frame in parts of maxReservedSize.
// It has one reservation at a time, so the links of a process take turns.
const minReservedSize, maxReservedSize = 48 << 10, 256 << 10

// reservation is a link's share of the process's pacer. High-priority frames need none.
type reservation struct {
	// size is the payload that the writer may still send once isPending is false. Small frames make it negative.
	size      int
	isPending atomic.Bool
}

// isBlockedByPacer reports whether frame, the oldest of its queue, must wait. It belongs to the writer, and reserves if necessary.
func (l *link) isBlockedByPacer(frame *queuedFrame) bool {
	r := &l.reservation
	if frame.header.priority != PriorityLow || frame.header.size <= pacing.MaxUnpacedSize && r.size > -minReservedSize {
		return false
	}
	if !r.isPending.Load() && r.size <= 0 {
		addedSize := min(l.queues.sumLeadingFrames(PriorityLow, minReservedSize), maxReservedSize) - r.size
		r.size += addedSize
		if delay := l.endpoint.pacer.Reserve(addedSize); delay > 0 {
			r.isPending.Store(true)
			time.AfterFunc(delay, func() {
				l.recordProgress(PriorityLow)
				r.isPending.Store(false)
				l.writer.trigger()
			})
		}
	}
	return r.isPending.Load()
}

// monitorSocket lets the pacer measure a link to a storage node or relay until remove is called.
func (l *link) monitorSocket() (remove func()) {
	readCounters := newCounterReader(l.conn)
	if readCounters == nil || l.peerRoleSize == 0 {
		return func() {}
	}
	return l.endpoint.pacer.AddSocket(pacing.Socket{ReadCounters: readCounters, Role: l.peer.Role, RoleSize: l.peerRoleSize})
}
