package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
)

// idleTimeout ends a submission that neither sends a byte nor gets a reply for that long.
const idleTimeout = 2 * time.Minute

var errIdle = fmt.Errorf("no progress and no reply for %s: %w", idleTimeout, context.DeadlineExceeded)

// applyIdleTimeout returns request unchanged if the caller has set its own limit. The caller must call cancel.
func (s *Submitter) applyIdleTimeout(request *http.Request) (_ *http.Request, cancel context.CancelFunc) {
	if _, hasDeadline := request.Context().Deadline(); hasDeadline || s.options.HTTPClient.Timeout > 0 {
		return request, func() {}
	}
	ctx, recordProgress, cancel := timing.WithIdleTimeout(request.Context(), idleTimeout, errIdle)
	limited := request.WithContext(ctx)
	if request.Body == nil || request.Body == http.NoBody {
		return limited, cancel
	}
	limited.Body = progressReader{request.Body, recordProgress}
	if request.GetBody != nil {
		limited.GetBody = func() (io.ReadCloser, error) {
			body, err := request.GetBody()
			return progressReader{body, recordProgress}, err
		}
	}
	return limited, cancel
}

type progressReader struct {
	io.ReadCloser
	recordProgress func()
}

func (r progressReader) Read(buffer []byte) (int, error) {
	defer r.recordProgress()
	return r.ReadCloser.Read(buffer)
}
