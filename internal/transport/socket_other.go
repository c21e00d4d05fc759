//go:build !linux

package transport

import "net"

// tuneSocket returns conn: the socket options are specific to Linux.
func tuneSocket(conn net.Conn) net.Conn { return conn }
