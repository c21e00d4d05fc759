// Package pacing spreads the bulk writes of a process over time. TCP controls each connection by itself, and
// hundreds that begin a burst together overflow the queue of their common bottleneck before any of them can react.
// A Pacer seeks the highest rate without such losses. Among near peers it limits nothing until the kernel reports some.
package pacing

import (
	"sync"
	"time"
)

const (
	// MaxUnpacedSize is the size in bytes of the largest write that needs no reservation.
	MaxUnpacedSize = 4 << 10
	// burstDuration is how far writes may run ahead of the rate, so that late timers leave no gaps.
	burstDuration = 10 * time.Millisecond
)

// Pacer is safe for concurrent use. Its zero value is ready to use.
type Pacer struct {
	mutex      sync.Mutex
	controller controller
	// busyUntil is when the reserved bytes have left at the controller's rate.
	busyUntil time.Time
	// isBacklogSustained is set from a call of ReserveSustained until the next time that no bytes are reserved.
	isBacklogSustained bool
	monitor            monitor
}

// Reserve returns how long the caller must wait before it writes size bytes. Reservations are served in order.
func (p *Pacer) Reserve(size int) time.Duration { return p.reserve(size, false) }

func (p *Pacer) reserve(size int, isSustained bool) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	var delay time.Duration
	if rate := p.controller.rate; rate > 0 {
		if p.busyUntil.Before(now) {
			p.busyUntil, p.isBacklogSustained = now, false
		}
		if p.isBacklogSustained = p.isBacklogSustained || isSustained; p.isBacklogSustained {
			rate = p.controller.getSustainedRate()
		}
		delay = max(0, p.busyUntil.Sub(now)-burstDuration)
		duration := time.Duration(float64(size) / rate * float64(time.Second))
		if p.busyUntil = p.busyUntil.Add(duration); delay > 0 && !p.isBacklogSustained {
			p.monitor.round.waitDuration += duration
		}
	}
	if p.monitor.addWrite(size, now, now.Add(delay)) {
		if p.controller.rate == 0 && p.monitor.areMostPeersFar() {
			p.controller.rate = wideAreaRate
		}
		go p.pollSockets()
	}
	return delay
}

// Wait returns when the caller may write size bytes.
func (p *Pacer) Wait(size int) {
	if size > MaxUnpacedSize {
		time.Sleep(p.Reserve(size))
	}
}

// ReserveSustained is Reserve for a write of a long burst on connections that the Pacer does not monitor, so no loss would lower the rate.
// Until the backlog has drained, all writes keep to the sustained rate, and do not raise the rate.
func (p *Pacer) ReserveSustained(size int) time.Duration { return p.reserve(size, true) }

// WaitSustained returns when the caller may write size bytes of such a burst.
func (p *Pacer) WaitSustained(size int) { time.Sleep(p.ReserveSustained(size)) }

// GetBacklog returns how long the reserved bytes still need.
func (p *Pacer) GetBacklog() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return max(0, time.Until(p.busyUntil))
}

// GetRate returns the limit in bytes per second, or 0 if there is none.
func (p *Pacer) GetRate() float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.controller.rate
}

// AddSocket includes a link in the measurements until remove is called.
func (p *Pacer) AddSocket(added Socket) (remove func()) {
	s := &monitoredSocket{Socket: added}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.monitor.sockets == nil {
		p.monitor.sockets = map[*monitoredSocket]struct{}{}
	}
	p.monitor.sockets[s] = struct{}{}
	return func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		delete(p.monitor.sockets, s)
	}
}

// pollSockets runs until the writes have ended. It reads the sockets without the mutex.
func (p *Pacer) pollSockets() {
	for isActive := true; isActive; {
		p.mutex.Lock()
		sockets := p.monitor.listSockets()
		p.mutex.Unlock()
		for _, s := range sockets {
			s.latest = s.ReadCounters()
		}
		p.mutex.Lock()
		var finished *round
		if finished, isActive = p.monitor.addPoll(sockets, time.Now()); finished != nil {
			previousRate := p.controller.rate
			if p.controller.addRound(*finished); previousRate == 0 && p.controller.rate > 0 || p.controller.rate < previousRate {
				p.monitor.ignoreLosses(time.Now())
			}
		}
		p.mutex.Unlock()
		if isActive {
			time.Sleep(pollInterval)
		}
	}
}
