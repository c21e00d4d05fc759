//go:build !linux

package transport

import "net"

// configureSocket does nothing: the socket options are specific to Linux.
func configureSocket(net.Conn, int) {}
