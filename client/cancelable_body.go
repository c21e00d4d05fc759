package client

import (
	"context"
	"io"
	"net/http"
)

// cancelableBody ends a blocked Read when the context of request ends. net/http waits for that Read, even after a cancellation.
// It never reads ahead, so a request that fails before its upload leaves the source untouched.
type cancelableBody struct {
	io.ReadCloser
	request *http.Request
}

func (b cancelableBody) Read(buffer []byte) (int, error) {
	ctx := b.request.Context()
	if ctx.Err() != nil {
		return 0, context.Cause(ctx)
	}
	// An abandoned Read must not write to buffer.
	content, result := make([]byte, len(buffer)), make(chan error, 1)
	go func() {
		count, err := b.ReadCloser.Read(content)
		content = content[:count]
		result <- err
	}()
	select {
	case err := <-result:
		return copy(buffer, content), err
	case <-ctx.Done():
		return 0, context.Cause(ctx)
	}
}
