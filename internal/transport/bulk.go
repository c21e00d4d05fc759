package transport

import (
	"encoding/binary"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/budget"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

// Low-priority messages are flow-controlled and handled apart from the reader. The
// reader therefore always drains the socket, and a receiver's backlog stays in the
// sender's queue, where high-priority frames overtake it. See journal/control-first.md.
const (
	// totalWindowSize is divided among a server's links, down to minWindowSize each.
	totalWindowSize = budget.ReceiveWindowSize
	minWindowSize   = budget.MinLinkWindowSize
	// minProducerWindowSize applies to a producer's messages, because it alone may have to send a whole block on one link.
	minProducerWindowSize = budget.MinProducerWindowSize

	// bulkBacklogLimit links with unhandled messages wake another handler, so that few buffers are in use.
	bulkBacklogLimit = 3

	creditFrameSize = frameHeaderSize + 4
)

// computeWindowSize returns the cost of the low-priority messages that a sender with senderRole may have in transit or unhandled on one link.
func computeWindowSize(network *roster.Network, senderRole roster.Role) int64 {
	minSize := minWindowSize
	if senderRole == roster.RoleProducer {
		minSize = minProducerWindowSize
	}
	return int64(max(minSize, totalWindowSize/countPeers(network)))
}

// bulkFlow is the state of a link's low-priority messages in both directions.
type bulkFlow struct {
	// sentCost and receivedCost total the messages for which no credit has been returned.
	sentCost, receivedCost atomic.Int64
	// handledCost is the part of receivedCost that the next record returns as a credit.
	handledCost atomic.Int64

	// handler runs handleBulkMessages, which sets hasFailed after an invalid message.
	handler   serialTask
	hasFailed bool

	mutex    sync.Mutex
	received []incomingFrame
}

// isBlockedByWindow reports whether frame must wait for credit.
func (l *link) isBlockedByWindow(frame *queuedFrame) bool {
	return frame.header.isBulkMessage() && frame.sentSize == 0 && l.bulk.sentCost.Load() >= l.sendWindowSize
}

func (l *link) handleCredit(payload []byte) error {
	reader := wire.NewReader(payload)
	l.bulk.sentCost.Add(-int64(reader.ReadUint32()))
	if _, isDue := l.queues.peek(PriorityLow); isDue {
		l.writer.trigger()
	}
	return reader.Finish()
}

// chargeWindow fails if the peer began the message without credit.
func (l *link) chargeWindow(header frameHeader) error {
	if previousCost := l.bulk.receivedCost.Add(header.getCost()) - header.getCost(); previousCost >= l.receiveWindowSize {
		return fmt.Errorf("message after %d unacknowledged bytes, the window is %d", previousCost, l.receiveWindowSize)
	}
	return nil
}

// enqueueBulkMessage takes over the buffer of frame.
func (l *link) enqueueBulkMessage(frame *incomingFrame) {
	l.bulk.mutex.Lock()
	l.bulk.received = append(l.bulk.received, *frame)
	l.bulk.mutex.Unlock()
	frame.borrowed = nil
	l.bulk.handler.trigger()
}

// handleBulkMessages handles the messages that the reader has enqueued.
func (l *link) handleBulkMessages() {
	l.bulk.mutex.Lock()
	frames := l.bulk.received
	l.bulk.received = nil
	l.bulk.mutex.Unlock()
	for index := 0; index < len(frames) && !l.bulk.hasFailed; index++ {
		frame := &frames[index]
		if err := l.handleMessage(frame); err != nil {
			l.bulk.hasFailed = true
			l.cancel(fmt.Errorf("%w: %w", errProtocol, err))
		}
		l.bulk.handledCost.Add(frame.header.getCost())
		frame.reset()
		if l.isCreditDue() {
			l.writer.trigger()
		}
	}
}

// isCreditDue reports whether the credit needs a write of its own. A smaller one waits for the link's next write.
func (l *link) isCreditDue() bool { return l.bulk.handledCost.Load() >= l.receiveWindowSize/2 }

// appendCredit appends a frame of creditFrameSize bytes, unless no message was handled since the last one.
func (l *link) appendCredit(record []byte) []byte {
	cost := l.bulk.handledCost.Swap(0)
	if cost == 0 {
		return record
	}
	l.bulk.receivedCost.Add(-cost)
	record = frameHeader{frameType: frameCredit, size: creditFrameSize - frameHeaderSize}.appendTo(record)
	return binary.BigEndian.AppendUint32(record, uint32(cost))
}
