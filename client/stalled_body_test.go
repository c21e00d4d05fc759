package client_test

import (
	"context"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/baltra/dasnet/client"
)

func TestSubmitStreamEndsWithItsContextWhileTheBodyStalls(t *testing.T) {
	submitter := requireValue(client.NewSubmitter(producerURL, client.SubmitterOptions{Token: producerToken}))
	body, writer := io.Pipe()
	defer writer.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	results := make(chan error, 1)
	go func() {
		_, err := submitter.SubmitStream(ctx, io.NopCloser(body), -1)
		results <- err
	}()
	select {
	case err := <-results:
		if !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("error is %v, expected context.DeadlineExceeded", err)
		}
	case <-time.After(20 * time.Second):
		t.Error("SubmitStream has not returned 20 s after a timeout of 500 ms")
	}
}
