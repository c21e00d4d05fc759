//go:build !linux

package transport

import "net"

// configureSocket returns conn: the socket options are specific to Linux.
func configureSocket(conn net.Conn) net.Conn { return conn }
