//go:build linux || darwin

package transport

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// limitUnsentBytes keeps the backlog of a slow link in the send queues, where
// PriorityHigh frames can preempt it, instead of in the kernel. It is best
// effort: a link works without it.
func limitUnsentBytes(conn net.Conn) {
	if wrapper, ok := conn.(interface{ NetConn() net.Conn }); ok {
		limitUnsentBytes(wrapper.NetConn())
		return
	}
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxBatchSize)
		})
	}
}
