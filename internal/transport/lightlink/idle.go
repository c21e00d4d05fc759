//go:build !js

package lightlink

import (
	"errors"
	"net"
	"os"
	"time"
)

// IdleTimeout is a relay's HandlerOptions.IdleTimeout. It lets a light node miss two keepalives.
const IdleTimeout = 150 * time.Second

var errIdle = errors.New("no message arrived within the idle timeout")

// idleReader fails once no message has ended for timeout. A message costs no timer operation,
// because the deadline of conn moves only when it has passed.
type idleReader struct {
	conn net.Conn
	// timeout is 0 to wait forever.
	timeout       time.Duration
	lastMessageAt time.Time
}

func (r *idleReader) startTimeout(timeout time.Duration) error {
	if timeout == 0 {
		return nil
	}
	r.timeout, r.lastMessageAt = timeout, time.Now()
	return r.extendDeadline()
}

func (r *idleReader) recordMessage() {
	if r.timeout > 0 {
		r.lastMessageAt = time.Now()
	}
}

func (r *idleReader) Read(buffer []byte) (int, error) {
	for {
		count, err := r.conn.Read(buffer)
		if count > 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
			return count, err
		}
		if err := r.extendDeadline(); err != nil {
			return 0, err
		}
	}
}

func (r *idleReader) extendDeadline() error {
	deadline := r.lastMessageAt.Add(r.timeout)
	if !time.Now().Before(deadline) {
		return errIdle
	}
	return r.conn.SetReadDeadline(deadline)
}
