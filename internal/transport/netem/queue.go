package netem

import (
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/bufferpool"
)

const (
	// maxSegmentSize is the unit in which connections share bandwidth.
	maxSegmentSize = 32 << 10
	// maxUnsentBytes models the socket buffer and maxQueuedBytes the TCP window.
	maxUnsentBytes = 256 << 10
	maxQueuedBytes = 4 << 20
	// schedulingLead is how early a segment reserves bandwidth, so that late
	// timers leave no gaps.
	schedulingLead = 10 * time.Millisecond
	// packetSize is the TCP payload of an Ethernet frame.
	packetSize = 1448
	// minRetransmissionDelay is the least timeout of TCP's tail loss probe.
	minRetransmissionDelay = 10 * time.Millisecond
)

// drawTransitTime returns the time from the transmission of byteCount bytes to the arrival of the last one.
// Each loss of a packet costs two round trips, as with a tail loss probe.
func (d Direction) drawTransitTime(byteCount int) time.Duration {
	worstLossCount := 0
	for offset := 0; d.Loss > 0 && offset < byteCount; offset += packetSize {
		lossCount := 0
		for rand.Float64() < d.Loss {
			lossCount++
		}
		worstLossCount = max(worstLossCount, lossCount)
	}
	return d.Delay + rand.N(max(d.Jitter, 0)+1) + time.Duration(worstLossCount)*max(4*d.Delay, minRetransmissionDelay)
}

// segment is data in transit, or the end of the stream if err is set.
type segment struct {
	data     []byte
	borrowed *bufferpool.Buffer
	err      error
	arrival  time.Time
}

// conditions are the rules that apply to one delayQueue.
type conditions struct {
	Direction
	nodeBitsPerSecond int64
}

// delayQueue is one direction of a connection. A segment is first unsent, then
// scheduled with an arrival time, then removed. Methods other than
// getConditions and isImpaired require mutex.
type delayQueue struct {
	emulator        *Emulator
	target          string
	isSend          bool
	nodeTransmitter *transmitter
	linkTransmitter transmitter

	mutex sync.Mutex
	// segments[:scheduledCount] have arrival times.
	segments                 []segment
	scheduledCount           int
	unsentBytes, queuedBytes int
	transmittedAt            time.Time
	// pumping is true while a goroutine moves data between the queue and the socket.
	pumping bool
	// deadline and err govern the application's calls, not the pump.
	deadline time.Time
	err      error
	// changed, if not nil, is closed at the next change of the fields above.
	changed chan struct{}
}

func (q *delayQueue) getConditions(rules *ruleSet) conditions {
	if q.isSend {
		return conditions{rules.getLink(q.target).Send, rules.UplinkBitsPerSecond}
	}
	return conditions{rules.getLink(q.target).Receive, rules.DownlinkBitsPerSecond}
}

func (q *delayQueue) isImpaired() bool {
	return q.getConditions(q.emulator.rules.Load()) != conditions{}
}

func (q *delayQueue) isIdle() bool { return !q.pumping && len(q.segments) == 0 }

func (q *delayQueue) isFull() bool {
	return q.unsentBytes >= maxUnsentBytes || q.queuedBytes >= maxQueuedBytes
}

// checkCall returns the error with which an application call must fail now.
func (q *delayQueue) checkCall() error {
	if q.err == nil && !q.deadline.IsZero() && !time.Now().Before(q.deadline) {
		return os.ErrDeadlineExceeded
	}
	return q.err
}

// push appends a copy of data, followed by the end of the stream if err is set.
func (q *delayQueue) push(data []byte, err error) {
	for len(data) > 0 {
		size := min(len(data), maxSegmentSize)
		buffer := bufferpool.Get(size)
		q.segments = append(q.segments, segment{data: append(buffer.Bytes[:0], data[:size]...), borrowed: buffer})
		q.unsentBytes += size
		q.queuedBytes += len(buffer.Bytes)
		data = data[size:]
	}
	if err != nil {
		q.segments = append(q.segments, segment{err: err})
	}
	q.scheduleSegments(q.emulator.rules.Load())
	q.broadcastChange()
}

// scheduleSegments assigns arrival times as bandwidth permits. It returns
// whether the first segment has arrived and, if not, when to call again; the
// zero time means after the next change.
func (q *delayQueue) scheduleSegments(rules *ruleSet) (arrived bool, retryAt time.Time) {
	current, now := q.getConditions(rules), time.Now()
	if current.Blocked {
		return false, time.Time{}
	}
	for ; q.scheduledCount < len(q.segments); q.scheduledCount++ {
		if start := q.transmittedAt.Add(-schedulingLead); start.After(now) {
			retryAt = start
			break
		}
		next := &q.segments[q.scheduledCount]
		q.transmittedAt = getLater(
			q.nodeTransmitter.reserve(now, len(next.data), current.nodeBitsPerSecond),
			q.linkTransmitter.reserve(now, len(next.data), current.BitsPerSecond))
		next.arrival = q.transmittedAt.Add(current.drawTransitTime(len(next.data)))
		q.unsentBytes -= len(next.data)
		q.broadcastChange()
	}
	if q.scheduledCount == 0 {
		return false, retryAt
	}
	return !q.segments[0].arrival.After(now), getEarlierDeadline(retryAt, q.segments[0].arrival)
}

func (q *delayQueue) removeFirstSegment() {
	if buffer := q.segments[0].borrowed; buffer != nil {
		q.queuedBytes -= len(buffer.Bytes)
		buffer.Release()
	}
	q.segments[0] = segment{}
	q.segments = q.segments[1:]
	q.scheduledCount--
	q.broadcastChange()
}

// waitForChange releases mutex until the queue or rules change, or until
// deadline if that is not zero.
func (q *delayQueue) waitForChange(rules *ruleSet, deadline time.Time) {
	if q.changed == nil {
		q.changed = make(chan struct{})
	}
	changed := q.changed
	q.mutex.Unlock()
	defer q.mutex.Lock()
	var expired <-chan time.Time
	if !deadline.IsZero() {
		expired = time.After(time.Until(deadline))
	}
	select {
	case <-changed:
	case <-rules.replaced:
	case <-expired:
	}
}

func (q *delayQueue) broadcastChange() {
	if q.changed != nil {
		close(q.changed)
		q.changed = nil
	}
}

func (q *delayQueue) failCalls() {
	q.err = net.ErrClosed
	q.broadcastChange()
}

// getEarlierDeadline treats the zero time as no deadline.
func getEarlierDeadline(left, right time.Time) time.Time {
	if left.IsZero() || (!right.IsZero() && right.Before(left)) {
		return right
	}
	return left
}
