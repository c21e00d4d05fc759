// Package netem emulates delay, jitter, packet loss, bandwidth and partitions on stream
// connections in user space, for the devnet. It does not model congestion control.
//
// Link rules apply to the connections that a node dials, in both directions.
// Either server of a pair may be the dialer, so both need mirrored rules.
package netem

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// DialFunc opens a connection, like net.Dialer.DialContext.
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// Rules are one node's network conditions. The zero value changes nothing.
type Rules struct {
	// Default applies to every dialed address that Targets lacks.
	Default Link `json:"default,omitzero"`
	// Targets is keyed by the dialed host:port.
	Targets map[string]Link `json:"targets,omitempty"`
	// UplinkBitsPerSecond and DownlinkBitsPerSecond are shared by all of the
	// node's connections. 0 means unlimited.
	UplinkBitsPerSecond   int64 `json:"uplink_bits_per_second,omitzero"`
	DownlinkBitsPerSecond int64 `json:"downlink_bits_per_second,omitzero"`
}

// Link holds the conditions of a connection, as seen by its dialer.
type Link struct {
	Send    Direction `json:"send,omitzero"`
	Receive Direction `json:"receive,omitzero"`
}

// Direction holds the conditions of one direction of a connection.
type Direction struct {
	// Delay is the one-way delay.
	Delay time.Duration `json:"delay_ns,omitzero"`
	// Jitter is the upper bound of a uniform extra delay. Data is never reordered.
	Jitter time.Duration `json:"jitter_ns,omitzero"`
	// Loss is the probability that a packet is lost, below 1. Its retransmission delays all later data too.
	Loss float64 `json:"loss,omitzero"`
	// BitsPerSecond limits each connection by itself. 0 means unlimited.
	BitsPerSecond int64 `json:"bits_per_second,omitzero"`
	// Blocked holds back data, the end of the stream and dials until it is cleared.
	Blocked bool `json:"blocked,omitzero"`
}

// ruleSet is an immutable version of the rules.
type ruleSet struct {
	Rules
	// replaced closes when a newer version exists.
	replaced chan struct{}
}

// getLink returns the conditions toward target, which is empty for an accepted
// connection.
func (r *ruleSet) getLink(target string) Link {
	if link, ok := r.Targets[target]; ok || target == "" {
		return link
	}
	return r.Default
}

// Emulator applies one node's Rules. It is safe for concurrent use.
type Emulator struct {
	rules            atomic.Pointer[ruleSet]
	uplink, downlink transmitter
}

// NewEmulator returns an Emulator with empty rules.
func NewEmulator() *Emulator {
	e := new(Emulator)
	e.rules.Store(&ruleSet{replaced: make(chan struct{})})
	return e
}

// SetRules replaces the rules, also for existing connections and pending dials.
// rules.Targets is not copied and must stay unmodified.
func (e *Emulator) SetRules(rules Rules) {
	close(e.rules.Swap(&ruleSet{Rules: rules, replaced: make(chan struct{})}).replaced)
}

// WrapDial returns a DialFunc whose connections follow the rules. A dial takes
// one emulated round trip. A nil dial selects TCP.
func (e *Emulator) WrapDial(dial DialFunc) DialFunc {
	wrapped := wrapDial(dial, e.wrapConn)
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		if err := e.waitForRoundTrip(ctx, address); err != nil {
			return nil, fmt.Errorf("dial %s: %w", address, err)
		}
		return wrapped(ctx, network, address)
	}
}

func wrapDial(dial DialFunc, wrap func(conn net.Conn, target string) net.Conn) DialFunc {
	if dial == nil {
		dial = (&net.Dialer{KeepAlive: -1}).DialContext
	}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return wrap(conn, address), nil
	}
}

func (e *Emulator) waitForRoundTrip(ctx context.Context, target string) error {
	for start := time.Now(); ; {
		rules := e.rules.Load()
		link := rules.getLink(target)
		var elapsed <-chan time.Time
		if !link.Send.Blocked && !link.Receive.Blocked {
			elapsed = time.After(link.Send.Delay + link.Receive.Delay - time.Since(start))
		}
		select {
		case <-elapsed:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-rules.replaced:
			if elapsed == nil {
				start = time.Now()
			}
		}
	}
}

// WrapListener returns a listener whose connections share the node's uplink and
// downlink. All other conditions are left to their dialers.
func (e *Emulator) WrapListener(inner net.Listener) net.Listener {
	return listener{Listener: inner, emulator: e}
}

type listener struct {
	net.Listener
	emulator *Emulator
}

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.emulator.wrapConn(conn, ""), nil
}

// transmitter serializes segments at a given rate.
type transmitter struct {
	mutex     sync.Mutex
	busyUntil time.Time
}

// reserve returns when a segment of size bytes, offered now, has been sent.
func (t *transmitter) reserve(now time.Time, size int, bitsPerSecond int64) time.Time {
	if bitsPerSecond <= 0 {
		return now
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.busyUntil = getLater(t.busyUntil, now).Add(time.Duration(int64(size) * 8 * int64(time.Second) / bitsPerSecond))
	return t.busyUntil
}

func getLater(left, right time.Time) time.Time {
	if left.After(right) {
		return left
	}
	return right
}
