package relaytest

import (
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
)

// These are the costs on a median one-core machine. That of a packet includes its share of the acknowledgements.
const (
	packetCost, sentMiBCost, receivedMiBCost = 130 * time.Microsecond, 7 * time.Millisecond, 11 * time.Millisecond
	maxPacketSize, socketBufferSize          = 60_000, 2 << 20
	minRetransmissionTimeout                 = 200 * time.Millisecond
	// resolution aligns all wake-ups, so that simulated time advances in few steps.
	resolution = time.Millisecond
)

// Machine models one core and one link in simulated time. Its pipes charge both for each packet and byte, in the order of their calls.
type Machine struct {
	// Delay is the one-way delay of its pipes. RegionDelays, which may be nil, adds to it by the Region of the receiver.
	Delay        time.Duration
	RegionDelays []time.Duration
	Region       int
	// LossRate is the probability that a write, or its retransmission, stalls its pipe.
	LossRate float64
	// WriteCount counts the writes of its pipes.
	WriteCount atomic.Int64

	mutex sync.Mutex
	// costFactor is 0 for a machine that is never busy.
	costFactor          float64
	busyUntil           time.Time
	busyTime            time.Duration
	isKilled, isBlocked bool
	uplink, downlink    link
	ends                map[*pipeEnd]struct{}
}

// SetCostFactor multiplies all later costs by costFactor.
func (m *Machine) SetCostFactor(costFactor float64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.costFactor = costFactor
}

// link is one direction of a machine's link. Its zero value has no limit.
type link struct {
	bytesPerSecond float64
	busyUntil      time.Time
	busyTime       time.Duration
}

// SetLinkRate limits each direction of the link.
func (m *Machine) SetLinkRate(bytesPerSecond float64) {
	m.update(func() { m.uplink.bytesPerSecond, m.downlink.bytesPerSecond = bytesPerSecond, bytesPerSecond })
}

// GetUplinkTime returns the time that all writes so far take on the link.
func (m *Machine) GetUplinkTime() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.uplink.busyTime - max(time.Until(m.uplink.busyUntil), 0)
}

func (m *Machine) queueTransfer(l *link, realSize float64) (doneAt time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if l.bytesPerSecond == 0 {
		return time.Time{}
	}
	duration := time.Duration(realSize / l.bytesPerSecond * float64(time.Second))
	l.busyUntil, l.busyTime = selectLater(l.busyUntil, time.Now()).Add(duration), l.busyTime+duration
	return l.busyUntil.Truncate(resolution)
}

func selectLater(a, b time.Time) time.Time {
	if a.Before(b) {
		return b
	}
	return a
}

func (m *Machine) getDelay(receiver *Machine) time.Duration {
	if m.RegionDelays == nil {
		return m.Delay + receiver.Delay
	}
	oneWay := m.Delay + receiver.Delay + m.RegionDelays[receiver.Region]
	delay := oneWay
	// The first retransmission takes a round trip, and the others a timeout that doubles.
	for stall, timeout := 2*oneWay, 2*oneWay+minRetransmissionTimeout; rand.Float64() < m.LossRate; stall, timeout = timeout, 2*timeout {
		delay += stall
	}
	return delay
}

// GetBusyTime returns the sum of all costs so far.
func (m *Machine) GetBusyTime() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.busyTime - max(time.Until(m.busyUntil), 0)
}

// Yield returns once the work that is queued now has run.
func (m *Machine) Yield() { time.Sleep(time.Until(m.queueWork(0))) }

// Stall delays all further work by duration.
func (m *Machine) Stall(duration time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.busyUntil = time.Now().Add(duration)
}

// Kill closes all present and future pipes of m.
func (m *Machine) Kill() {
	for _, end := range m.update(func() { m.isKilled = true }) {
		_ = end.Close()
	}
}

// SetBlocked holds back, or releases, the data between m and the machines that are not blocked.
func (m *Machine) SetBlocked(isBlocked bool) {
	for _, end := range m.update(func() { m.isBlocked = isBlocked }) {
		timing.SendSignal(end.isReadable)
		timing.SendSignal(end.peer.isReadable)
	}
}

func (m *Machine) update(modify func()) (ends []*pipeEnd) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	modify()
	for end := range m.ends {
		ends = append(ends, end)
	}
	return ends
}

func (m *Machine) getBlocked() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.isBlocked
}

func (m *Machine) queueWork(cost time.Duration) (doneAt time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	cost = time.Duration(float64(cost) * m.costFactor)
	m.busyUntil, m.busyTime = selectLater(m.busyUntil, time.Now()).Add(cost), m.busyTime+cost
	return m.busyUntil.Truncate(resolution)
}

// PipeScale says how much real traffic that of one pipe represents.
type PipeScale struct {
	// WriteFactor is the number of real writes per write, and ByteFactor that of real bytes per byte.
	WriteFactor, ByteFactor float64
	// RequestByteCost is the further cost of each real byte that the server receives.
	RequestByteCost time.Duration
	// HasBlockingWrites makes Write wait for the core. The writer must then hold no sync.Mutex, which would stop simulated time.
	HasBlockingWrites bool
}

func (s PipeScale) computeCost(size int, mibCost time.Duration) time.Duration {
	realSize := float64(size) * s.ByteFactor
	return time.Duration(max(s.WriteFactor, realSize/maxPacketSize)*float64(packetCost) + realSize/(1<<20)*float64(mibCost))
}

// NewPipe returns the two ends of a buffered connection between machines.
func NewPipe(client, server *Machine, scale PipeScale) (clientEnd, serverEnd net.Conn) {
	ends, isKilled := [2]*pipeEnd{}, false
	for index, machine := range []*Machine{client, server} {
		ends[index] = &pipeEnd{machine: machine, scale: scale, isReadable: make(chan struct{}, 1), isWritable: make(chan struct{}, 1)}
	}
	ends[0].peer, ends[1].peer, ends[1].receivedMiBCost = ends[1], ends[0], scale.RequestByteCost<<20
	for _, end := range ends {
		end.machine.mutex.Lock()
		if end.machine.ends == nil {
			end.machine.ends = map[*pipeEnd]struct{}{}
		}
		end.machine.ends[end], isKilled = struct{}{}, isKilled || end.machine.isKilled
		end.machine.mutex.Unlock()
	}
	if isKilled {
		_ = ends[1].Close()
	}
	return ends[0], ends[1]
}

type segment struct {
	data      []byte
	arrivesAt time.Time
	isCharged bool
}

type pipeEnd struct {
	machine                *Machine
	peer                   *pipeEnd
	scale                  PipeScale
	receivedMiBCost        time.Duration
	isReadable, isWritable chan struct{}
	isClosed               atomic.Bool

	mutex        sync.Mutex
	received     []segment
	receivedSize int
	readDeadline time.Time
}

func (e *pipeEnd) Read(buffer []byte) (int, error) {
	for {
		count, wakeAt, err := e.readAvailable(buffer)
		if count > 0 || err != nil {
			return count, err
		}
		if wakeAt.IsZero() {
			<-e.isReadable
			continue
		}
		timer := time.NewTimer(time.Until(wakeAt))
		select {
		case <-e.isReadable:
		case <-timer.C:
		}
		timer.Stop()
	}
}

func (e *pipeEnd) readAvailable(buffer []byte) (count int, wakeAt time.Time, err error) {
	isBlocked, now := e.machine.getBlocked() != e.peer.machine.getBlocked(), time.Now()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	switch {
	case e.isClosed.Load():
		return 0, wakeAt, net.ErrClosed
	case !e.readDeadline.IsZero() && !now.Before(e.readDeadline):
		return 0, wakeAt, os.ErrDeadlineExceeded
	case !isBlocked && e.peer.isClosed.Load() && (len(e.received) == 0 || e.received[0].arrivesAt.After(now.Add(resolution))):
		return 0, wakeAt, io.EOF
	case isBlocked || len(e.received) == 0:
		return 0, e.readDeadline, nil
	}
	// All segments that have arrived share one turn of the core.
	if first := &e.received[0]; !first.isCharged && !first.arrivesAt.After(now) {
		for index := range e.received {
			if next := &e.received[index]; !next.arrivesAt.After(now) {
				next.arrivesAt, next.isCharged = e.chargeSegment(len(next.data), &e.machine.downlink, receivedMiBCost+e.receivedMiBCost), true
			}
		}
	}
	first := &e.received[0]
	if first.arrivesAt.After(now) {
		return 0, first.arrivesAt, nil
	}
	count = copy(buffer, first.data)
	if first.data = first.data[count:]; len(first.data) == 0 {
		e.received[0], e.received = segment{}, e.received[1:]
	}
	e.receivedSize -= count
	timing.SendSignal(e.peer.isWritable)
	return count, wakeAt, nil
}

func (e *pipeEnd) chargeSegment(size int, direction *link, mibCost time.Duration) (doneAt time.Time) {
	return selectLater(e.machine.queueWork(e.scale.computeCost(size, mibCost)), e.machine.queueTransfer(direction, float64(size)*e.scale.ByteFactor))
}

func (e *pipeEnd) Write(data []byte) (int, error) {
	for e.scale.HasBlockingWrites && e.peer.isFull() && !e.isClosed.Load() && !e.peer.isClosed.Load() {
		<-e.isWritable
	}
	if e.isClosed.Load() {
		return 0, net.ErrClosed
	}
	sentAt := e.chargeSegment(len(data), &e.machine.uplink, sentMiBCost)
	e.machine.WriteCount.Add(1)
	e.peer.mutex.Lock()
	e.peer.received = append(e.peer.received, segment{data: append([]byte(nil), data...), arrivesAt: sentAt.Add(e.machine.getDelay(e.peer.machine))})
	e.peer.receivedSize += len(data)
	e.peer.mutex.Unlock()
	timing.SendSignal(e.peer.isReadable)
	if e.scale.HasBlockingWrites {
		time.Sleep(time.Until(sentAt))
	}
	return len(data), nil
}

func (e *pipeEnd) isFull() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return float64(e.receivedSize)*e.scale.ByteFactor/e.scale.WriteFactor > socketBufferSize
}

func (e *pipeEnd) Close() error {
	e.isClosed.Store(true)
	for _, end := range []*pipeEnd{e, e.peer} {
		timing.SendSignal(end.isReadable)
		timing.SendSignal(end.isWritable)
	}
	e.machine.mutex.Lock()
	defer e.machine.mutex.Unlock()
	delete(e.machine.ends, e)
	return nil
}

func (e *pipeEnd) SetReadDeadline(deadline time.Time) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.readDeadline = deadline
	timing.SendSignal(e.isReadable)
	return nil
}

func (e *pipeEnd) SetDeadline(deadline time.Time) error { return e.SetReadDeadline(deadline) }
func (e *pipeEnd) SetWriteDeadline(time.Time) error     { return nil }
func (e *pipeEnd) LocalAddr() net.Addr                  { return &net.UnixAddr{Net: "pipe", Name: "pipe"} }
func (e *pipeEnd) RemoteAddr() net.Addr                 { return e.LocalAddr() }
