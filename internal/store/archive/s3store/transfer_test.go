package s3store

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/store/archive"
)

func TestInterruptedTransferIsUnavailable(t *testing.T) {
	t.Setenv("AWS_REGION", "us-east-1")
	isDone := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet {
			writer.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			writer.Header().Set("Content-Length", "100")
			_, _ = writer.Write([]byte("first bytes"))
			_ = http.NewResponseController(writer).Flush()
		}
		if request.URL.Path == "/bucket/stalled" {
			<-isDone
		}
		panic(http.ErrAbortHandler)
	}))
	defer server.Close()
	defer close(isDone)
	store, err := New("s3://bucket", Options{Endpoint: server.URL})
	if err != nil {
		t.Fatal(err)
	}
	store.idleTimeout = 500 * time.Millisecond
	readObject := func(ctx context.Context, key string) error {
		object, err := store.OpenObject(ctx, key)
		if err != nil {
			return err
		}
		defer object.Close()
		_, err = io.ReadAll(object)
		return err
	}
	for name, transferObject := range map[string]func(context.Context) error{
		"reset read":    func(ctx context.Context) error { return readObject(ctx, "reset") },
		"stalled read":  func(ctx context.Context) error { return readObject(ctx, "stalled") },
		"stalled write": func(ctx context.Context) error { return store.WriteObject(ctx, "stalled", make([]byte, 32<<20)) },
	} {
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		if err := transferObject(ctx); !errors.Is(err, archive.ErrUnavailable) || ctx.Err() != nil {
			t.Errorf("%s: error is %v, expected %v before the caller's deadline", name, err, archive.ErrUnavailable)
		}
		cancel()
	}
}

func TestUploadMayDrainFromTheSocketBufferForLongerThanTheIdleTimeout(t *testing.T) {
	t.Setenv("AWS_REGION", "us-east-1")
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		time.Sleep(responseTimeout + time.Second)
	}))
	defer server.Close()
	store, err := New("s3://bucket", Options{Endpoint: server.URL})
	if err != nil {
		t.Fatal(err)
	}
	store.idleTimeout = responseTimeout
	if err := store.WriteObject(t.Context(), "key", make([]byte, 1_000_000)); err != nil {
		t.Error(err)
	}
}
