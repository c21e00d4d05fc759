package transporttest

import (
	"context"
	"fmt"
	"net"
	"sync"
)

const backlogLength = 4096

// Listener is a net.Listener for connections made with net.Pipe.
type Listener struct {
	mutex   sync.Mutex
	backlog chan net.Conn
	closed  bool
}

// NewListener returns an open Listener.
func NewListener() *Listener { return &Listener{backlog: make(chan net.Conn, backlogLength)} }

// Dial is a transport.DialFunc that connects to l, whatever the address.
func (l *Listener) Dial(_ context.Context, _, address string) (net.Conn, error) {
	client, server := net.Pipe()
	return l.Connect(address, client, server)
}

// Connect is Dial with the two ends of the caller's pipe. It returns client.
func (l *Listener) Connect(address string, client, server net.Conn) (net.Conn, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.closed || len(l.backlog) == backlogLength {
		return nil, fmt.Errorf("dial %s: connection refused", address)
	}
	l.backlog <- server
	return client, nil
}

// Accept implements net.Listener.
func (l *Listener) Accept() (net.Conn, error) {
	if conn, ok := <-l.backlog; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

// Close implements net.Listener. It closes the connections not yet accepted.
func (l *Listener) Close() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.closed {
		l.closed = true
		close(l.backlog)
	}
	for conn := range l.backlog {
		_ = conn.Close()
	}
	return nil
}

// Addr implements net.Listener.
func (l *Listener) Addr() net.Addr { return &net.UnixAddr{Net: "pipe", Name: "pipe"} }
