package lightlink

import (
	"errors"
	"fmt"
	"sync"
	"time"
)

// ErrUpdateRequired is wrapped by a Dial that a relay with a newer link version refuses, once more
// than half of the relays have done so since the Dialer's last connection. Refusals are not
// authenticated, so fewer of them cause only a plain *MismatchError.
var ErrUpdateRequired = errors.New("update required")

var errNewerVersion = errors.New("the relay has a newer light link version")

// maxRetryDelay bounds BusyError.RetryDelay.
const maxRetryDelay = time.Minute

// BusyError reports that more light nodes are dialing a relay than it has time for. The report is not authenticated.
type BusyError struct{ RetryDelay time.Duration }

func (e *BusyError) Error() string { return fmt.Sprintf("the relay is busy for %v", e.RetryDelay) }

// MismatchError reports that a relay has another link version, network file or link key. The
// report is not authenticated, so it says nothing about any other relay.
type MismatchError struct {
	// Cause names the difference. It wraps roster.ErrMismatch if the network files differ.
	Cause error
	// RelayEpoch is the newest epoch that the relay serves, or 0 if it has not named one.
	RelayEpoch uint32
}

func (e *MismatchError) Error() string { return e.Cause.Error() }

func (e *MismatchError) Unwrap() error { return e.Cause }

// newVersionError returns nil if relayVersion is the local version.
func newVersionError(relayVersion uint8) error {
	cause := errNewerVersion
	switch {
	case relayVersion == protocolVersion:
		return nil
	case relayVersion < protocolVersion:
		cause = errors.New("the relay has an older light link version")
	}
	return &MismatchError{Cause: fmt.Errorf("%w than this node's version %d", cause, protocolVersion)}
}

// newerRelays is the set of relays that have reported a newer link version since the last connection.
type newerRelays struct {
	mutex   sync.Mutex
	indices map[int]struct{}
}

// recordDial takes the result of a dial, and adds ErrUpdateRequired to it if that applies.
func (r *newerRelays) recordDial(relayIndex, relayCount int, err error) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil {
		r.indices = nil
	}
	if !errors.Is(err, errNewerVersion) {
		return err
	}
	if r.indices == nil {
		r.indices = map[int]struct{}{}
	}
	if r.indices[relayIndex] = struct{}{}; 2*len(r.indices) > relayCount {
		return fmt.Errorf("%w: %w", ErrUpdateRequired, err)
	}
	return err
}
