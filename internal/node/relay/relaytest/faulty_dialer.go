package relaytest

import (
	"bytes"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// LinkState says what happens to the data of a light node's connection, in both directions.
type LinkState int32

const (
	// LinkWorking delivers the data.
	LinkWorking LinkState = iota
	// LinkDropping discards the data and hides each end's close from the other, without an error.
	LinkDropping
	// LinkPaused holds the data until the state changes, like a paused relay.
	LinkPaused
)

// FaultyDialer connects a light node through connections whose state a test sets.
type FaultyDialer struct {
	cluster *Cluster

	mutex sync.Mutex
	state LinkState // Of new connections.
	conns []*faultyConn
}

// NewFaultyDialer returns a FaultyDialer in the state LinkWorking.
func (c *Cluster) NewFaultyDialer() *FaultyDialer { return &FaultyDialer{cluster: c} }

// Dial is a light.Config.Dial.
func (d *FaultyDialer) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	relayEnd, err := d.cluster.Dial(ctx, network, address)
	if err != nil {
		return nil, err
	}
	dialed, nodeEnd := net.Pipe()
	conn := &faultyConn{testContext: d.cluster.t.Context()}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	conn.state.Store(int32(d.state))
	d.conns = append(d.conns, conn)
	go conn.forwardData(relayEnd, nodeEnd)
	go conn.forwardData(nodeEnd, relayEnd)
	return dialed, nil
}

// SetState sets the state of all existing and future connections.
func (d *FaultyDialer) SetState(state LinkState) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.state = state
	for _, conn := range d.conns {
		conn.state.Store(int32(state))
	}
}

// SetConnectionState sets the state of one connection. dialIndex counts successful dials from 0.
func (d *FaultyDialer) SetConnectionState(dialIndex int, state LinkState) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.conns[dialIndex].state.Store(int32(state))
}

// CountDials returns the number of successful dials.
func (d *FaultyDialer) CountDials() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return len(d.conns)
}

type faultyConn struct {
	testContext context.Context
	state       atomic.Int32
}

// waitForState returns the first state that is not LinkPaused. Once the test has ended, that is LinkWorking.
func (c *faultyConn) waitForState() LinkState {
	for ; c.testContext.Err() == nil; time.Sleep(50 * time.Millisecond) {
		if state := LinkState(c.state.Load()); state != LinkPaused {
			return state
		}
	}
	return LinkWorking
}

// forwardData buffers like a socket, so that a small write succeeds during a pause.
func (c *faultyConn) forwardData(destination, source net.Conn) {
	chunks := make(chan []byte, 64)
	go func() {
		defer close(chunks)
		for buffer := make([]byte, 4096); ; {
			count, err := source.Read(buffer)
			if err != nil {
				return
			}
			chunks <- bytes.Clone(buffer[:count])
		}
	}()
	for chunk := range chunks {
		if c.waitForState() == LinkWorking {
			_, _ = destination.Write(chunk) // The opposite direction notices a closed destination.
		}
	}
	if c.waitForState() == LinkWorking {
		_ = destination.Close()
	}
}
