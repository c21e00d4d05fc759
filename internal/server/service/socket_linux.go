package service

import (
	"context"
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

// delayFirstAcknowledgement lets the answer to an accepted connection's first request acknowledge it, which saves a packet.
// The kernel resets the option when a socket begins to listen.
func delayFirstAcknowledgement(listener syscall.Conn) {
	if socket, err := listener.SyscallConn(); err == nil {
		_ = socket.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0)
		})
	}
}

// LimitUnsentBytes makes the writes to the connection of a request's ctx return at the rate of its client.
// By default a blocked write waits until a third of a buffer of megabytes has drained, which a Budget takes for a stall.
func LimitUnsentBytes(ctx context.Context) {
	conn, isSocket := ctx.Value(connKey{}).(syscall.Conn)
	if !isSocket {
		return
	}
	if socket, err := conn.SyscallConn(); err == nil {
		_ = socket.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 2*ProgressUnit)
		})
	}
}
