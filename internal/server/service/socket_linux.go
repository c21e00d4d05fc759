package service

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// limitRetransmissions is a net.ListenConfig.Control. An accepted connection then fails once sent data has stayed
// unacknowledged for idleTimeout. A write deadline misses that loss while the data fits the socket's buffer.
func limitRetransmissions(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) {
		// Without the option, the kernel's own limit of about 15 minutes applies.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(idleTimeout.Milliseconds()))
	})
}
