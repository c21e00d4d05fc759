package servicetest

import (
	"io"
	"log/slog"
	"net/http"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/transport/transporttest"
)

// MemoryServer is service.NewServer on unbuffered in-memory connections, for a testing/synctest bubble.
type MemoryServer struct {
	// Client reaches the server under any URL.
	Client *http.Client

	t        *testing.T
	listener *transporttest.Listener
}

// NewMemoryServer serves handler until the test ends.
func NewMemoryServer(t *testing.T, handler http.Handler) *MemoryServer {
	listener := transporttest.NewListener()
	server := service.NewServer(handler, slog.New(slog.DiscardHandler))
	go func() { _ = service.RunHTTPServer(t.Context(), server, listener) }()
	t.Cleanup(func() { time.Sleep(time.Minute) }) // Simulated time for the shutdown.
	client := &http.Client{Transport: &http.Transport{DialContext: listener.Dial}}
	return &MemoryServer{Client: client, t: t, listener: listener}
}

// SendText opens a connection that sends text and then neither writes nor reads.
func (s *MemoryServer) SendText(text string) {
	conn, err := s.listener.Dial(s.t.Context(), "", "")
	if err == nil {
		_, err = io.WriteString(conn, text)
	}
	if err != nil {
		s.t.Fatal(err)
	}
}

type slowReader struct {
	source         io.Reader
	bytesPerSecond int
}

// NewSlowReader returns a reader of source that takes as long as a link of bytesPerSecond.
func NewSlowReader(source io.Reader, bytesPerSecond int) io.Reader {
	return slowReader{source, bytesPerSecond}
}

func (r slowReader) Read(buffer []byte) (int, error) {
	const maxReadSize = 16 << 10
	count, err := r.source.Read(buffer[:min(len(buffer), maxReadSize)])
	time.Sleep(time.Duration(count) * time.Second / time.Duration(r.bytesPerSecond))
	return count, err
}
