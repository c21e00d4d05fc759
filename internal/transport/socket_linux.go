package transport

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// optionMaxRetransmissionTimeout is TCP_RTO_MAX_MS, which Linux has since version 6.15.
	optionMaxRetransmissionTimeout = 44
	// maxRetransmissionTimeout bounds how long a link stays silent after a short partition has ended.
	maxRetransmissionTimeout = time.Second
)

// configureSocket sets the options of a link's TCP socket. A link also works without the options.
// maxUnsentSize bounds the bytes that the kernel queues beyond those in flight.
func configureSocket(conn net.Conn, maxUnsentSize int) {
	if wrapper, ok := conn.(interface{ NetConn() net.Conn }); ok {
		configureSocket(wrapper.NetConn(), maxUnsentSize)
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
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, optionMaxRetransmissionTimeout, int(maxRetransmissionTimeout.Milliseconds()))
	})
}
