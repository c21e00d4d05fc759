package client_test

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/baltra/dasnet/client"
	"github.com/baltra/dasnet/internal/base/knownissuetest"
)

const stallDuration = 5 * time.Second

// stalledBody yields one byte. It then cancels the call, blocks until Close or for stallDuration, and reports io.EOF.
type stalledBody struct {
	cancel                 context.CancelFunc
	closed                 chan struct{}
	hasStarted             bool
	isReading, hasTimedOut atomic.Bool
}

func (b *stalledBody) Read(buffer []byte) (int, error) {
	if !b.hasStarted {
		b.hasStarted = true
		return copy(buffer, "a"), nil
	}
	b.isReading.Store(true)
	defer b.isReading.Store(false)
	b.cancel()
	select {
	case <-b.closed:
	case <-time.After(stallDuration):
		b.hasTimedOut.Store(true)
	}
	return 0, io.EOF
}

// Close panics at a second call.
func (b *stalledBody) Close() error {
	close(b.closed)
	return nil
}

// submitUntilCanceled submits body, which reads from b.
func (b *stalledBody) submitUntilCanceled(t *testing.T, body io.Reader) {
	submitter := requireValue(client.NewSubmitter(producerURL, client.SubmitterOptions{Token: producerToken}))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	b.cancel = cancel
	if _, err := submitter.SubmitStream(ctx, body, -1); !errors.Is(err, context.Canceled) {
		t.Errorf("error is %v, expected context.Canceled", err)
	}
}

func (b *stalledBody) checkInterrupted() error {
	if b.hasTimedOut.Load() {
		return errors.New("SubmitStream waited for the stalled Read after its context ended")
	}
	return nil
}

func TestSubmitStreamEndsWithItsContextWhileTheBodyStalls(t *testing.T) {
	t.Parallel()
	body := &stalledBody{closed: make(chan struct{})}
	body.submitUntilCanceled(t, body)
	if err := body.checkInterrupted(); err != nil {
		t.Error(err)
	}
}

func TestSubmitStreamEndsWhileABodyWithoutCloseStalls(t *testing.T) {
	t.Parallel()
	body := &stalledBody{closed: make(chan struct{})}
	body.submitUntilCanceled(t, io.NopCloser(body))
	if body.isReading.Load() {
		t.Error("a Read outlived SubmitStream, and would consume bytes of a retry")
	}
	knownissuetest.ExpectFailure(t, body.checkInterrupted())
}
