package transport

import (
	"time"

	"github.com/baltra/dasnet/internal/base/bufferpool"
	"github.com/baltra/dasnet/internal/base/timing"
)

// maxBatchSize bounds one write, and with it the PriorityLow bytes that are
// encrypted ahead of a newly queued PriorityHigh frame.
const maxBatchSize = 128 << 10

// writeFrames is the link's writer goroutine.
func (l *link) writeFrames() (err error) {
	for priority := range l.queues {
		defer l.queues[priority].close()
	}
	keepalive := time.NewTimer(getKeepaliveDelay())
	defer keepalive.Stop()
	for hasSentFrames := false; err == nil; {
		select {
		case <-l.ctx.Done():
			return nil
		case <-keepalive.C:
			if !hasSentFrames {
				timing.SendSignal(l.probeSignal)
			}
			hasSentFrames = false
			keepalive.Reset(getKeepaliveDelay())
		case <-l.probeSignal:
			l.countWrite(recordOverhead)
			err = l.writeEmptyRecord()
		case <-l.writeSignal:
			for err == nil && l.hasSendableFrame() {
				hasSentFrames = true
				err = l.writeBatch(min(l.getQueuedBytes(), maxBatchSize))
			}
		}
	}
	return err
}

// getKeepaliveDelay aligns keepalives to the wall clock, so that a server sends
// and receives them in one burst.
func getKeepaliveDelay() time.Duration {
	return timing.AlignDelay(time.Now(), keepaliveInterval, keepaliveInterval)
}

func (l *link) getQueuedBytes() int {
	return int(l.queues[PriorityHigh].queuedBytes.Load() + l.queues[PriorityLow].queuedBytes.Load())
}

func (l *link) hasSendableFrame() bool {
	for priority := range l.queues {
		queue := &l.queues[priority]
		if header, ok := queue.peek(); ok && !l.isBlockedByWindow(queue, header) {
			return true
		}
	}
	return false
}

// writeBatch encrypts queued frames into a pooled buffer of at least
// bufferSize bytes and sends them in one write.
func (l *link) writeBatch(bufferSize int) error {
	buffer := bufferpool.Get(bufferSize)
	defer buffer.Release()
	batchSize := 0
	for len(buffer.Bytes)-batchSize > recordOverhead {
		free := buffer.Bytes[batchSize:]
		record := l.fillRecord(free[:recordPrefixSize], recordPrefixSize+min(len(free)-recordOverhead, maxRecordPlaintext))
		if len(record) == recordPrefixSize {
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

// fillRecord appends fragments, PriorityHigh first, up to a length of limit.
func (l *link) fillRecord(record []byte, limit int) []byte {
	for priority := range l.queues {
		queue := &l.queues[priority]
		for header, ok := queue.peek(); ok; header, ok = queue.peek() {
			// A frame that fits one record is never split, so that the receiver
			// can process it without a copy.
			requiredSize := frameHeaderSize + header.size
			if requiredSize > maxRecordPlaintext {
				requiredSize = frameHeaderSize + 1
			}
			if limit-len(record) < requiredSize || l.isBlockedByWindow(queue, header) {
				return record
			}
			if header.isBulkMessage() && queue.sentSize == 0 {
				l.bulk.sentCost.Add(header.getCost())
			}
			var complete bool
			record, complete = queue.appendFragment(record, limit)
			if complete && header.frameType == frameReply {
				l.served.releaseOldestReply()
			}
		}
	}
	return record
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
