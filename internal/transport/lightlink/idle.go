//go:build !js

package lightlink

import (
	"errors"
	"time"
)

var errIdle = errors.New("no message arrived within the idle timeout")

// startTimeout makes Read fail once no message has ended for timeout, unless that is 0. A message costs
// no timer operation, because the read deadline moves only when it has passed.
func (s *stream) startTimeout(timeout time.Duration) error {
	if timeout == 0 {
		return nil
	}
	s.idleTimeout, s.lastMessageAt = timeout, time.Now()
	return s.extendDeadline()
}

func (s *stream) recordMessage() {
	if s.idleTimeout > 0 {
		s.lastMessageAt = time.Now()
	}
}

func (s *stream) extendDeadline() error {
	deadline := s.lastMessageAt.Add(s.idleTimeout)
	if !time.Now().Before(deadline) {
		return errIdle
	}
	return s.conn.SetReadDeadline(deadline)
}
