// Package rawsocket reads and writes non-blocking TCP sockets without notifying the Go
// scheduler. The notification wakes the runtime's monitor thread, which costs an
// otherwise idle process more than the transfer. See journal/transport.md.
package rawsocket

import "net"

// Listener applies WrapConn to the connections that it accepts.
type Listener struct{ net.Listener }

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return WrapConn(conn), err
}
