package archive

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
)

// RetryTimeout is the usual timeout of Retry. It outlasts the throttling of a store, but not an outage.
const RetryTimeout = 10 * time.Second

// Retry repeats operation with exponential backoff while it returns ErrUnavailable, and starts no attempt after timeout.
func Retry(ctx context.Context, timeout time.Duration, operation func() error) error {
	const minBackoff, maxBackoff = 100 * time.Millisecond, 2 * time.Second
	deadline := time.Now().Add(timeout)
	for backoff := minBackoff; ; backoff = min(2*backoff, maxBackoff) {
		err := operation()
		remaining := time.Until(deadline)
		if !errors.Is(err, ErrUnavailable) || remaining <= 0 || !timing.Sleep(ctx, min(backoff/2+rand.N(backoff/2), remaining)) {
			return err
		}
	}
}
