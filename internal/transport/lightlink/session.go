package lightlink

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"
)

// controlID takes the place of a session's ID in a message that opens or closes one. That is an operation and the ID.
const controlID = 255

const (
	operationOpen   = 0 // The roster.Digest follows.
	operationAccept = 1
	operationClose  = 2
)

const (
	// closeTimeout bounds the writes that precede the end of a session. After it the connection is closed.
	closeTimeout = 10 * time.Second
	// discardOverhead is charged for each discarded message, so that empty ones count too.
	discardOverhead = 256
)

var errClosedByPeer = errors.New("the peer has closed the session")

// multiplexer carries the sessions of one connection, at most one for each epoch. The connection ends with the last one.
//
// A session that is alone reads the socket on its caller's goroutine. The multiplexer has its own only while there are several.
type multiplexer struct {
	conn *encryptedConn
	// handleOpen is nil on a light node. It must not block.
	handleOpen func(opened *session, digest []byte)

	mutex sync.Mutex
	// changed is closed at the next change of the fields below or of a session. It is nil while nobody waits, and smaller than a sync.Cond.
	changed  chan struct{}
	sessions []*session // the open ones
	// nextID only rises, so a late message never reaches another session.
	nextID               uint8
	isReading, isWriting bool
	// servedCount is the number of sessions that a relay serves, or that wait for their turn. They may be closed already.
	servedCount uint8 //nolint:unused,nolintlint // The browser build has no relay.
	// discardAllowance is the number of bytes that may still be in flight to closed sessions.
	discardAllowance int32
}

// session is the Conn of one epoch.
type session struct {
	*multiplexer
	// received is the message last returned by Read. It belongs to the reading goroutine.
	received messageBuffer
	id       uint8

	// These require the mutex. err is nil until the session is closed.
	hasPending, isAccepted bool
	readLimit              int32
	pending                messageBuffer
	err                    error
}

// newFirstSession returns the session of the epoch in the hello of conn.
func newFirstSession(conn *encryptedConn, handleOpen func(*session, []byte)) *session {
	m := &multiplexer{conn: conn, handleOpen: handleOpen}
	return m.addSessionLocked()
}

func (m *multiplexer) addSessionLocked() *session {
	added := &session{multiplexer: m, id: m.nextID, readLimit: m.conn.maxReadSize}
	m.sessions, m.nextID = append(m.sessions, added), m.nextID+1
	return added
}

// waitLocked releases the mutex until the next call of broadcastLocked.
func (m *multiplexer) waitLocked() {
	if m.changed == nil {
		m.changed = make(chan struct{})
	}
	changed := m.changed
	m.mutex.Unlock()
	<-changed
	m.mutex.Lock()
}

func (m *multiplexer) broadcastLocked() {
	if m.changed != nil {
		close(m.changed)
		m.changed = nil
	}
}

// fail closes the connection and all of its sessions.
func (m *multiplexer) fail(err error) {
	defer m.conn.socket.close() // Afterwards, so that the error of an interrupted read does not replace err.
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, s := range m.sessions {
		s.err = err
	}
	m.sessions = nil
	m.broadcastLocked()
}

// acquireSocket waits until s has a message, is closed or may read the socket. After true the caller must call releaseSocket.
func (s *session) acquireSocket() (mayRead bool, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for !s.hasPending && s.err == nil && s.isReading {
		s.waitLocked()
	}
	if s.hasPending {
		return false, nil
	}
	s.isReading = s.isReading || s.err == nil
	return s.err == nil, s.err
}

// releaseSocket ends a read that had the result err.
func (m *multiplexer) releaseSocket(err error) {
	if err != nil {
		m.fail(err)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isReading = false
	m.assignReaderLocked()
}

func (m *multiplexer) assignReaderLocked() {
	if !m.isReading && len(m.sessions) > 1 {
		m.isReading = true
		go m.readForSessions()
	}
	m.broadcastLocked()
}

// readForSessions reads one message. A new goroutine waits for the next, with the minimal stack.
func (m *multiplexer) readForSessions() {
	err := m.conn.socket.waitForData()
	if err == nil {
		err = m.dispatchMessage()
	}
	m.releaseSocket(err)
}

func (s *session) WaitForData() error {
	s.received.release()
	mayRead, err := s.acquireSocket()
	if mayRead {
		err = s.conn.socket.waitForData()
		s.releaseSocket(err)
	}
	return err
}

func (s *session) Read() ([]byte, error) {
	s.received.release()
	for {
		mayRead, err := s.acquireSocket()
		if err != nil {
			return nil, err
		}
		if !mayRead {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.received, s.pending, s.hasPending = s.pending, messageBuffer{}, false
			s.broadcastLocked()
			return s.received.data, nil
		}
		s.releaseSocket(s.dispatchMessage())
	}
}

// dispatchMessage reads one message, and waits until its session has taken the previous one.
func (m *multiplexer) dispatchMessage() error {
	id, err := m.conn.readMessage()
	if err == nil {
		err = m.deliverMessage(id, &m.conn.received)
	}
	if m.conn.received.release(); m.conn.countDrop != nil && errors.Is(err, errInvalidMessage) {
		m.conn.countDrop("client_protocol_error")
	}
	return err
}

// deliverMessage may take the contents of message.
func (m *multiplexer) deliverMessage(id uint8, message *messageBuffer) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	data, isControl := message.data, id == controlID
	if isControl && len(data) < 2 {
		return fmt.Errorf("%w: control message of %d bytes", errInvalidMessage, len(data))
	} else if isControl {
		id = data[1]
	}
	index := slices.IndexFunc(m.sessions, func(s *session) bool { return s.id == id })
	switch {
	case isControl && data[0] == operationOpen && m.handleOpen != nil && id == m.nextID && id < controlID && len(m.sessions) > 0:
		m.handleOpen(m.addSessionLocked(), data[2:])
		return nil
	case index < 0:
		if m.discardAllowance -= int32(len(data) + discardOverhead); m.discardAllowance < 0 {
			return fmt.Errorf("%w: session %d is not open", errInvalidMessage, id)
		}
		return nil
	}
	target := m.sessions[index]
	switch {
	case isControl && data[0] == operationAccept && m.handleOpen == nil && !target.isAccepted:
		target.isAccepted = true
	case isControl && data[0] == operationClose:
		if target.removeLocked(errClosedByPeer); len(m.sessions) == 0 {
			return errClosedByPeer
		}
	case isControl:
		return fmt.Errorf("%w: operation %d on session %d", errInvalidMessage, data[0], id)
	case len(data) > int(target.readLimit):
		return newOversizeError(int(target.readLimit))
	case id > 0 && m.handleOpen == nil && !target.isAccepted:
		return fmt.Errorf("%w: session %d is not accepted", errInvalidMessage, id)
	default:
		for target.hasPending && target.err == nil {
			m.waitLocked()
		}
		if target.err == nil {
			target.pending, target.hasPending, *message = *message, true, messageBuffer{}
		}
	}
	return nil
}

func (s *session) removeLocked(cause error) {
	s.sessions = slices.DeleteFunc(s.sessions, func(other *session) bool { return other == s })
	s.err = cause
	s.broadcastLocked()
}

// SetReadLimit takes effect before a frame is read only if no other session has a higher limit.
func (s *session) SetReadLimit(size int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.readLimit = cmp.Or(int32(min(size, int(s.conn.maxReadSize))), s.conn.maxReadSize)
	highest := s.readLimit
	for _, other := range s.sessions {
		highest = max(highest, other.readLimit)
	}
	s.conn.readLimit.Store(highest)
}

func (s *session) Write(message []byte) error {
	if len(message) > int(s.conn.maxWriteSize) {
		return fmt.Errorf("message of %d bytes exceeds the limit of %d", len(message), s.conn.maxWriteSize)
	}
	return s.writeMessage(s.id, message)
}

// writeMessage sends a message of s, or a control message about it, which may follow its end.
func (s *session) writeMessage(id uint8, message []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.waitForWritesLocked(); s.err != nil && id != controlID {
		return net.ErrClosed
	}
	return s.writeLocked(id, message)
}

func (m *multiplexer) waitForWritesLocked() {
	for m.isWriting {
		m.waitLocked()
	}
}

// writeLocked follows waitForWritesLocked. It releases the mutex during the write.
func (m *multiplexer) writeLocked(id uint8, message []byte) error {
	m.isWriting = true
	m.mutex.Unlock()
	err := m.conn.writeMessage(id, message)
	if err != nil {
		m.fail(err)
	}
	m.mutex.Lock()
	m.isWriting = false
	m.broadcastLocked()
	return err
}

func (s *session) RemoteAddress() string { return s.conn.remoteAddress }

func (s *session) Close() error {
	s.mutex.Lock()
	wasOpen := s.err == nil
	if wasOpen {
		s.removeLocked(net.ErrClosed)
		s.discardAllowance += 2 * s.readLimit
	}
	isLast := len(s.sessions) == 0
	s.mutex.Unlock()
	if isLast {
		s.conn.socket.close()
	} else if wasOpen {
		go func() {
			defer time.AfterFunc(closeTimeout, s.conn.socket.close).Stop()
			_ = s.writeMessage(controlID, []byte{operationClose, s.id}) // A failure closes the connection.
		}()
	}
	return nil
}
