package service

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"
)

const (
	// maxRequestHeadSize bounds the request line and the header fields together, in bytes.
	maxRequestHeadSize = 8 << 10
	// headerSlackSize is what net/http adds to http.Server.MaxHeaderBytes.
	headerSlackSize = 4 << 10

	// requestTimeout covers the TLS handshake, the request head, and a body unless its handler sets a deadline.
	requestTimeout  = 10 * time.Second
	idleTimeout     = 2 * time.Minute
	shutdownTimeout = time.Second
)

type connKey struct{}

// NewServer returns the HTTP/1.1 server that every listener uses. It bounds the memory and time
// that a client can take before handler runs, answers 400 to a query that does not parse, and
// logs no client address. Pass it to RunHTTPServer with the result of Listen.
func NewServer(handler http.Handler, logger *slog.Logger) *http.Server {
	return newCountingServer(handler, logger, func(string) {})
}

// NewServer is the package's NewServer, with the host's logger and drop counter.
func (h *Host) NewServer(handler http.Handler) *http.Server {
	return newCountingServer(handler, h.Logger, h.CountDrop)
}

func newCountingServer(handler http.Handler, logger *slog.Logger, countDrop func(reason string)) *http.Server {
	waiting := newWaitingSet(countDrop)
	serveRequest := func(writer http.ResponseWriter, request *http.Request) {
		conn := request.Context().Value(connKey{}).(net.Conn)
		waiting.beginRequest(conn)
		defer waiting.endRequest(conn)
		if _, err := decodeQuery(request); err != nil {
			countDrop("malformed_query")
			WriteError(writer, http.StatusBadRequest, err)
			return
		}
		handler.ServeHTTP(writer, request)
	}
	var protocols http.Protocols
	protocols.SetHTTP1(true) // waitingSet assumes one request at a time per connection.
	return &http.Server{
		Handler:        http.HandlerFunc(serveRequest),
		Protocols:      &protocols,
		MaxHeaderBytes: maxRequestHeadSize - headerSlackSize,
		ReadTimeout:    requestTimeout,
		IdleTimeout:    idleTimeout,
		ErrorLog:       NewHTTPErrorLog(logger),
		ConnState:      waiting.handleState,
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			return context.WithValue(ctx, connKey{}, conn)
		},
	}
}

// RunHTTPServer serves on listener until ctx ends. It then cancels the contexts
// of running requests and gives them one second to finish.
func RunHTTPServer(ctx context.Context, server *http.Server, listener net.Listener) error {
	server.BaseContext = func(net.Listener) context.Context { return ctx }
	result := make(chan error, 1)
	go func() { result <- server.Serve(listener) }()
	var err error
	select {
	case err = <-result:
	case <-ctx.Done():
		shutdownContext, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
		defer cancel()
		_ = server.Shutdown(shutdownContext)
		err = <-result
	}
	_ = server.Close()
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return fmt.Errorf("serve HTTP on %s: %w", listener.Addr(), err)
}
