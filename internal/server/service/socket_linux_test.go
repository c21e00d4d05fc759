package service

import (
	"errors"
	"net"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAcceptedConnectionLimitsRetransmissions(t *testing.T) {
	listener, err := Listen("127.0.0.1:0", 1, nil)
	if err != nil {
		t.Fatal(err)
	}
	client, dialErr := net.Dial("tcp", listener.Addr().String())
	accepted, acceptErr := listener.Accept()
	if err := errors.Join(dialErr, acceptErr, listener.Close()); err != nil {
		t.Fatal(err)
	}
	socket, err := accepted.(syscall.Conn).SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	err = socket.Control(func(descriptor uintptr) {
		milliseconds, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
		if err != nil || int64(milliseconds) != idleTimeout.Milliseconds() {
			t.Errorf("TCP_USER_TIMEOUT is %d ms with error %v, expected %v", milliseconds, err, idleTimeout)
		}
	})
	if err := errors.Join(err, accepted.Close(), client.Close()); err != nil {
		t.Fatal(err)
	}
}
