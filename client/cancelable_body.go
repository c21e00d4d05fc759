package client

import (
	"context"
	"io"
	"net/http"
	"sync"
)

// closeBodyOnCancel closes a streamed body when the context of request ends, because net/http waits
// for a blocked Read even then. Abandoning that Read instead would let it consume bytes of a retry.
func closeBodyOnCancel(request *http.Request) (stop func() bool) {
	if request.Body == nil || request.Body == http.NoBody || request.GetBody != nil {
		return func() bool { return false }
	}
	body := cancelableBody{request.Body, request, sync.OnceValue(request.Body.Close)}
	request.Body = body
	return context.AfterFunc(request.Context(), func() { _ = body.Close() })
}

type cancelableBody struct {
	source    io.Reader
	request   *http.Request
	closeOnce func() error
}

// Read fails after a cancellation, because an io.EOF that Close caused would submit a truncated block.
func (b cancelableBody) Read(buffer []byte) (int, error) {
	count, err := b.source.Read(buffer)
	if cause := context.Cause(b.request.Context()); cause != nil {
		return 0, cause
	}
	return count, err
}

func (b cancelableBody) Close() error { return b.closeOnce() }
