package transport

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// maxUnsentSize bounds the bytes that the kernel queues beyond those in flight.
const maxUnsentSize = 64 << 10

// configureSocket sets the options of a link's TCP socket. A link also works without the options.
func configureSocket(conn net.Conn) {
	if wrapper, ok := conn.(interface{ NetConn() net.Conn }); ok {
		configureSocket(wrapper.NetConn())
	}
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return
	}
	rawConn, err := socket.SyscallConn()
	if err != nil {
		return
	}
	_ = rawConn.Control(func(descriptor uintptr) {
		// The backlog of a slow link stays in the send queues, where PriorityHigh frames can preempt it.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentSize)
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(writeTimeout.Milliseconds()))
	})
}
