package transport

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/baltra/dasnet/internal/transport/pacing"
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
	rawConn := getRawConn(conn)
	if rawConn == nil {
		return
	}
	_ = rawConn.Control(func(descriptor uintptr) {
		// The backlog of a slow link stays in the send queues, where PriorityHigh frames can preempt it.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentSize)
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(writeTimeout.Milliseconds()))
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, optionMaxRetransmissionTimeout, int(maxRetransmissionTimeout.Milliseconds()))
	})
}

// newCounterReader returns nil if conn has no socket.
func newCounterReader(conn net.Conn) func() pacing.Counters {
	rawConn := getRawConn(conn)
	if rawConn == nil {
		return nil
	}
	return func() (counters pacing.Counters) {
		_ = rawConn.Control(func(descriptor uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				counters = pacing.Counters{
					AckedBytes: info.Bytes_acked, SentPackets: info.Data_segs_out, LostPackets: info.Total_retrans - info.Dsack_dups,
					SinceLastAck: time.Duration(info.Last_ack_recv) * time.Millisecond, MinRoundTrip: time.Duration(info.Min_rtt) * time.Microsecond,
				}
			}
		})
		return counters
	}
}

// getRawConn returns nil if conn has no socket.
func getRawConn(conn net.Conn) syscall.RawConn {
	switch conn := conn.(type) {
	case interface{ NetConn() net.Conn }:
		return getRawConn(conn.NetConn())
	case syscall.Conn:
		if rawConn, err := conn.SyscallConn(); err == nil {
			return rawConn
		}
	}
	return nil
}
