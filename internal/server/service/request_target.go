package service

import (
	"net"
	"slices"
)

// TruncateRequestTargets shortens the target of each connection's first request to at most
// maxLength bytes after prefix, if its request line starts with prefix. The handler then answers
// a target of any length in bounded memory, where net/http would answer 431. Repeated slashes within
// prefix count as one, because the client of a base URL with a trailing slash sends them. Call it before Run.
func (s *HTTPServer) TruncateRequestTargets(prefix string, maxLength int) {
	s.listener = truncatingListener{s.listener, prefix, maxLength}
}

type truncatingListener struct {
	net.Listener
	prefix    string
	maxLength int
}

func (l truncatingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &truncatingConn{Conn: conn, tcpSocket: conn.(tcpSocket), unmatchedPrefix: l.prefix, remainingLength: l.maxLength}, nil
}

// truncatingConn examines only the first request line, so it never changes a body.
type truncatingConn struct {
	net.Conn
	tcpSocket
	unmatchedPrefix string
	remainingLength int
	isPastTarget    bool
	isAfterSlash    bool
}

func (c *truncatingConn) Read(buffer []byte) (int, error) {
	for {
		readCount, err := c.Conn.Read(buffer)
		if c.isPastTarget || readCount == 0 {
			return readCount, err
		}
		if kept := slices.DeleteFunc(buffer[:readCount], c.consumeByte); len(kept) > 0 || err != nil {
			return len(kept), err
		}
	}
}

func (c *truncatingConn) consumeByte(next byte) (isDropped bool) {
	switch {
	case c.isPastTarget:
	case c.unmatchedPrefix != "" && c.isAfterSlash && next == '/':
		return true
	case c.unmatchedPrefix != "":
		c.isAfterSlash = next == '/'
		c.isPastTarget, c.unmatchedPrefix = next != c.unmatchedPrefix[0], c.unmatchedPrefix[1:]
	case next <= ' ' || next == '?':
		c.isPastTarget = true
	case c.remainingLength == 0:
		return true
	default:
		c.remainingLength--
	}
	return false
}
