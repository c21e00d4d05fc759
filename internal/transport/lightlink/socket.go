//go:build !js

package lightlink

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync/atomic"

	"github.com/coder/websocket"
)

const (
	platformCipher = cipherAESGCM

	// initialReadSize holds one block's samples without growing.
	initialReadSize = 32 << 10
	// These replace the HTTP server's two 4 KiB buffers. The read buffer holds a
	// typical uplink message, and coalescingConn does the write buffering.
	serverReadBufferSize  = 1024
	serverWriteBufferSize = 16
	// upgradeBufferSize holds a typical upgrade request or response.
	upgradeBufferSize = 512
)

// nativeSocket implements socket with coder/websocket. It passes no cancelable
// context to the library, which would allocate on each call; stream has the
// timeouts.
type nativeSocket struct {
	webSocket *websocket.Conn
	stream    *coalescingConn
}

func newNativeSocket(webSocket *websocket.Conn, stream *coalescingConn) *nativeSocket {
	webSocket.SetReadLimit(-1) // readMessage enforces the limit.
	return &nativeSocket{webSocket: webSocket, stream: stream}
}

func (s *nativeSocket) readMessage(buffer *messageBuffer, maxSize int) error {
	messageType, reader, err := s.webSocket.Reader(context.Background())
	if err != nil {
		return err
	}
	if messageType != websocket.MessageBinary {
		return fmt.Errorf("WebSocket message has type %v, expected binary", messageType)
	}
	for limit := len(buffer.data) + maxSize; ; {
		if len(buffer.data) == cap(buffer.data) {
			buffer.reserve(min(maxSize+1, initialReadSize))
		}
		count, err := reader.Read(buffer.data[len(buffer.data):cap(buffer.data)])
		buffer.data = buffer.data[:len(buffer.data)+count]
		switch {
		case len(buffer.data) > limit:
			return newOversizeError(maxSize)
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		}
	}
}

func (s *nativeSocket) writeMessage(message []byte) error {
	s.stream.beginBatch(len(message))
	err := s.webSocket.Write(context.Background(), websocket.MessageBinary, message)
	return errors.Join(err, s.stream.flushBatch())
}

func (s *nativeSocket) close() {
	_ = s.stream.Close()
	_ = s.webSocket.CloseNow()
}

func dialSocket(ctx context.Context, target string, dial DialFunc) (socket, error) {
	httpTransport := &http.Transport{DisableCompression: true, MaxResponseHeaderBytes: 16 << 10, ReadBufferSize: upgradeBufferSize, WriteBufferSize: upgradeBufferSize}
	defer httpTransport.CloseIdleConnections()
	if dial == nil {
		dial, httpTransport.Proxy = new(net.Dialer).DialContext, http.ProxyFromEnvironment
	}
	var stream atomic.Pointer[coalescingConn]
	httpTransport.DialContext = func(_ context.Context, network, address string) (net.Conn, error) {
		// The transport's own context outlives the request, so ctx is used instead.
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		stream.Store(&coalescingConn{Conn: conn})
		return stream.Load(), nil
	}
	client := &http.Client{
		Transport:     httpTransport,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	webSocket, _, err := websocket.Dial(ctx, target, &websocket.DialOptions{HTTPClient: client}) //nolint:bodyclose // The library owns the body.
	if urlError, ok := errors.AsType[*url.Error](err); ok {
		err = urlError.Err // Omits the hello.
	}
	if err != nil {
		return nil, err
	}
	return newNativeSocket(webSocket, stream.Load()), nil
}

func acceptSocket(writer http.ResponseWriter, request *http.Request) (socket, error) {
	upgrade := &upgradeWriter{ResponseWriter: writer}
	// Any origin may connect: the link uses no cookies or other ambient authority.
	webSocket, err := websocket.Accept(upgrade, request, &websocket.AcceptOptions{InsecureSkipVerify: true})
	if err != nil {
		return nil, err
	}
	return newNativeSocket(webSocket, upgrade.stream), nil
}

// upgradeWriter substitutes a coalescingConn and small buffers when the
// WebSocket library hijacks the connection. It sends the upgrade response in the
// same packet as the first message.
type upgradeWriter struct {
	http.ResponseWriter
	stream *coalescingConn
}

func (w *upgradeWriter) WriteHeader(statusCode int) {
	if statusCode != http.StatusSwitchingProtocols {
		w.ResponseWriter.WriteHeader(statusCode)
	}
}

func (w *upgradeWriter) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	conn, buffers, err := http.NewResponseController(w.ResponseWriter).Hijack()
	if err != nil {
		return nil, nil, err
	}
	w.stream = &coalescingConn{Conn: conn}
	w.stream.beginBatch(answerSize) // Writes to a batch cannot fail.
	_, _ = io.WriteString(w.stream, "HTTP/1.1 101 Switching Protocols\r\n")
	_ = w.Header().Write(w.stream)
	_, _ = io.WriteString(w.stream, "\r\n")
	buffers.Reader = bufio.NewReaderSize(w.stream, serverReadBufferSize)
	buffers.Writer = bufio.NewWriterSize(w.stream, serverWriteBufferSize)
	return w.stream, buffers, nil
}
