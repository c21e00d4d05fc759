package transport

import (
	"net"

	"golang.org/x/sys/unix"

	"github.com/baltra/dasnet/internal/base/rawsocket"
)

// maxUnsentSize bounds the bytes that the kernel queues beyond those in flight.
const maxUnsentSize = 64 << 10

// configureSocket sets the options of a link's TCP socket, and returns the
// connection to use in place of conn. A link also works without the options.
func configureSocket(conn net.Conn) net.Conn {
	if wrapper, ok := conn.(interface{ NetConn() net.Conn }); ok {
		configureSocket(wrapper.NetConn())
	}
	socket, ok := rawsocket.WrapConn(conn).(*rawsocket.Conn)
	if !ok {
		return conn
	}
	_ = socket.Control(func(descriptor uintptr) {
		// The backlog of a slow link stays in the send queues, where PriorityHigh frames can preempt it.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentSize)
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(writeTimeout.Milliseconds()))
	})
	return socket
}
