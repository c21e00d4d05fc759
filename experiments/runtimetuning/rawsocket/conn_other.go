//go:build !linux

package rawsocket

import "net"

// WrapConn returns conn: the raw system calls are specific to Linux.
func WrapConn(conn net.Conn) net.Conn { return conn }
