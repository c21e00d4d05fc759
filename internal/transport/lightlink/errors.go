package lightlink

import (
	"fmt"
	"time"
)

// The retry time of a refusal is a whole number of seconds in [MinRetryAfter, MaxRetryAfter].
const (
	MinRetryAfter = time.Second
	MaxRetryAfter = 5 * time.Minute
)

// MismatchError reports that a relay has another link version, network file or link key. The
// report is not authenticated, so it says nothing about any other relay.
type MismatchError struct {
	// Cause names the difference. It wraps roster.ErrMismatch if the network files differ.
	Cause error
}

func (e *MismatchError) Error() string { return e.Cause.Error() }

func (e *MismatchError) Unwrap() error { return e.Cause }

// BusyError reports that a relay refused a connection for lack of capacity. It is not authenticated.
type BusyError struct {
	// RetryAfter is the time to wait before dialing that relay again.
	RetryAfter time.Duration
}

func newBusyError(retrySeconds uint32) *BusyError {
	retryAfter := time.Duration(retrySeconds) * time.Second
	return &BusyError{RetryAfter: min(max(retryAfter, MinRetryAfter), MaxRetryAfter)}
}

func (e *BusyError) Error() string {
	return fmt.Sprintf("the relay is at capacity; retry after %v", e.RetryAfter)
}
