package timing

import (
	"context"
	"time"
)

// WithIdleTimeout returns a context that is cancelled with cause once timeout passes without a
// call of recordProgress, which is safe for concurrent use. The caller must call cancel.
func WithIdleTimeout(
	parent context.Context, timeout time.Duration, cause error,
) (ctx context.Context, recordProgress func(), cancel context.CancelFunc) {
	ctx, cancelWithCause := context.WithCancelCause(parent)
	timer := time.AfterFunc(timeout, func() { cancelWithCause(cause) })
	recordProgress = func() { timer.Reset(timeout) }
	cancel = func() {
		timer.Stop()
		cancelWithCause(nil)
	}
	return ctx, recordProgress, cancel
}
