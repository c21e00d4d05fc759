package transport

import (
	"time"

	"github.com/baltra/dasnet/internal/base/bufferpool"
	"github.com/baltra/dasnet/internal/base/timing"
)

// writeFrames writes until nothing is due.
func (l *link) writeFrames() {
	for l.isOpen() && (l.isKeepaliveDue.Swap(false) || l.isWriteDue()) {
		if err := l.writeBatch(); err != nil {
			l.cancel(err)
		}
		l.keepaliveTimer.Reset(getKeepaliveDelay())
	}
}

func (l *link) sendKeepalive() {
	l.isKeepaliveDue.Store(true)
	l.writer.trigger()
}

// getKeepaliveDelay aligns keepalives to the wall clock, so that a server sends
// and receives them in bursts.
func getKeepaliveDelay() time.Duration {
	return timing.AlignDelay(time.Now(), keepaliveInterval, keepaliveInterval/2)
}

func (l *link) isWriteDue() bool {
	for priority := range Priority(priorityCount) {
		if frame, isDue := l.queues.peek(priority); isDue && !l.isBlocked(frame) {
			return true
		}
	}
	return l.isCreditDue()
}

func (l *link) isBlocked(frame *queuedFrame) bool {
	return l.isBlockedByWindow(frame) || l.isBlockedByPacer(frame)
}

// writeBatch encrypts the credit and the queued frames into a pooled buffer, and sends them
// in one write. Without either, it sends an empty record.
func (l *link) writeBatch() error {
	buffer := bufferpool.Get(min(l.queues.getQueuedBytes(), l.maxBatchSize))
	defer buffer.Release()
	batchSize := 0
	for len(buffer.Bytes)-batchSize >= recordOverhead+creditFrameSize {
		free := buffer.Bytes[batchSize:]
		record := l.fillRecord(free[:recordPrefixSize], recordPrefixSize+min(len(free)-recordOverhead, maxRecordPlaintext))
		if len(record) == recordPrefixSize && batchSize > 0 {
			break
		}
		record, err := sealRecord(l.sendCipher, record)
		if err != nil {
			return err
		}
		batchSize += len(record)
	}
	l.countWrite(batchSize)
	return l.writeRecords(buffer.Bytes[:batchSize])
}

// fillRecord appends the credit and fragments, PriorityHigh first, up to a length of limit.
// A credit has PriorityHigh, so it follows an incomplete frame of that priority.
func (l *link) fillRecord(record []byte, limit int) []byte {
	if frame, _ := l.queues.peek(PriorityHigh); frame == nil || frame.sentSize == 0 {
		record = l.appendCredit(record)
	}
	for priority := range Priority(priorityCount) {
		for frame, _ := l.queues.peek(priority); frame != nil; frame, _ = l.queues.peek(priority) {
			// A frame that fits one record is never split, so that the receiver
			// can process it without a copy.
			requiredSize := frameHeaderSize + frame.header.size
			if requiredSize > maxRecordPlaintext {
				requiredSize = frameHeaderSize + 1
			}
			if limit-len(record) < requiredSize || l.isBlocked(frame) {
				return record
			}
			if frame.header.isBulkMessage() && frame.sentSize == 0 {
				l.bulk.sentCost.Add(frame.header.getCost())
			}
			l.recordProgress(priority)
			previousSize := frame.sentSize
			if record = frame.appendFragment(record, limit); priority == PriorityLow {
				l.reservation.size -= frame.sentSize - previousSize
			}
			if frame.sentSize < frame.header.size {
				return record
			}
			l.queues.pop(frame)
			if priority == PriorityHigh && limit-len(record) >= creditFrameSize {
				record = l.appendCredit(record)
			}
			if frame.header.frameType == frameReply {
				l.served.releaseReply(frame.header.size)
			}
		}
	}
	return record
}

func (l *link) recordProgress(priority Priority) {
	l.progressTimes[priority].Store(int64(time.Since(l.createdAt)))
}

func (s *session) writeEmptyRecord() error {
	record, err := sealRecord(s.sendCipher, make([]byte, recordPrefixSize, recordOverhead))
	if err != nil {
		return err
	}
	return s.writeRecords(record)
}

func (s *session) writeRecords(records []byte) error {
	for {
		if err := s.conn.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
			return err
		}
		writtenSize, err := s.conn.Write(records)
		if writtenSize == 0 || !isTimeout(err) {
			return err
		}
		records = records[writtenSize:]
	}
}
