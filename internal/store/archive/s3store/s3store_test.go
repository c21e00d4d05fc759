package s3store

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/baltra/dasnet/internal/store/archive"
)

func TestOnlyTransientFailuresAreUnavailable(t *testing.T) {
	t.Setenv("AWS_REGION", "us-east-1")
	const noResponse = 0
	for statusCode, expected := range map[int]bool{noResponse: true, 429: true, 500: true, 503: true, 403: false, 404: false} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			_, _ = io.Copy(io.Discard, request.Body)
			if statusCode == noResponse {
				panic(http.ErrAbortHandler)
			}
			writer.WriteHeader(statusCode)
		}))
		t.Cleanup(server.Close)
		store, err := New("s3://bucket", Options{Endpoint: server.URL})
		if err != nil {
			t.Fatal(err)
		}
		if err := store.WriteObject(t.Context(), "key", []byte("content")); err == nil || errors.Is(err, archive.ErrUnavailable) != expected {
			t.Errorf("status %d: error is %v, expected an error with isTransient %t", statusCode, err, expected)
		}
	}
}
