package lightlink

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// delayAcknowledgements lets the answer to the next request on conn acknowledge it, which saves one of a keepalive's
// four packets. The kernel ends this mode whenever an answer takes over 40 ms, so it must follow each write.
func delayAcknowledgements(conn net.Conn) {
	socket, isSocket := removeTLS(conn).(syscall.Conn)
	if !isSocket {
		return
	}
	if rawConn, err := socket.SyscallConn(); err == nil {
		_ = rawConn.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0)
		})
	}
}
