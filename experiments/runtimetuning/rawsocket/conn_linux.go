package rawsocket

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// WrapConn returns the connection to use in place of conn. It is a *Conn if conn is a TCP socket.
func WrapConn(conn net.Conn) net.Conn {
	socket, ok := conn.(*net.TCPConn)
	if !ok {
		return conn
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return conn
	}
	return &Conn{
		Conn: conn, raw: raw,
		read: newSocketCall("read", unix.SYS_READ, raw.Read), write: newSocketCall("write", unix.SYS_WRITE, raw.Write),
	}
}

// Conn is a TCP socket. Like every net.Conn, it is safe for concurrent use.
type Conn struct {
	net.Conn
	raw syscall.RawConn

	readMutex, writeMutex sync.Mutex
	read, write           func(buffer []byte) (int, error)
}

// Control calls use with the socket's file descriptor.
func (c *Conn) Control(use func(descriptor uintptr)) error { return c.raw.Control(use) }

// newSocketCall returns a function that makes one system call, after waiting in
// poll if the socket is not ready. It is not safe for concurrent use.
func newSocketCall(name string, number uintptr, poll func(func(descriptor uintptr) bool) error) func([]byte) (int, error) {
	var (
		buffer    []byte
		byteCount uintptr
		errno     syscall.Errno
	)
	tryCall := func(descriptor uintptr) bool {
		for errno = unix.EINTR; errno == unix.EINTR; {
			byteCount, _, errno = unix.RawSyscall(number, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
		}
		return errno != unix.EAGAIN
	}
	return func(data []byte) (int, error) {
		buffer = data
		err := poll(tryCall)
		buffer = nil
		if err != nil {
			return 0, err
		}
		if errno != 0 {
			return 0, os.NewSyscallError(name, errno)
		}
		return int(byteCount), nil
	}
}

func (c *Conn) Read(buffer []byte) (int, error) {
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	byteCount, err := c.read(buffer)
	if byteCount == 0 && err == nil && len(buffer) > 0 {
		err = io.EOF
	}
	return byteCount, err
}

func (c *Conn) Write(data []byte) (writtenCount int, err error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	for writtenCount < len(data) && err == nil {
		var byteCount int
		byteCount, err = c.write(data[writtenCount:])
		writtenCount += byteCount
	}
	return writtenCount, err
}
