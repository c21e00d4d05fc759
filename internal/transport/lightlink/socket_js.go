package lightlink

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/url"
	"sync"
	"syscall/js"
	"time"

	"github.com/flynn/noise"
)

const (
	// platformCipher avoids AES, for which WebAssembly has no instructions.
	platformCipher = cipherChaChaPoly

	// The WebSocket API has no flow control, so exceeding either bound closes the
	// connection.
	maxUnreadMessages = 1024
	maxUnsentBytes    = 16 << 20

	// pathPenaltyLifetime is the longest time for which Firefox remembers a failed WebSocket.
	pathPenaltyLifetime = 2 * time.Minute
)

// browserSocket implements socket with the host's WebSocket API.
type browserSocket struct {
	webSocket js.Value
	traffic   *traffic
	callbacks map[string]js.Func
	// messages holds ArrayBuffers.
	messages chan js.Value

	closeOnce sync.Once
	// closeCause is set before closed is closed.
	closeCause error
	closed     chan struct{}
}

// socketDialer opens WebSockets. The host chooses the proxy and verifies TLS certificates.
type socketDialer struct {
	traffic *traffic
	// failureTimes maps a relay's host and path to the time.Time at which a WebSocket to them last failed.
	failureTimes *sync.Map
}

func newSocketDialer(DialFunc) (socketDialer, error) {
	return socketDialer{new(traffic), new(sync.Map)}, nil
}

// dialSocket first tries a random path below that of target if the last dial failed, because Firefox delays a
// WebSocket by up to a minute after repeated failures of its host and path. The sampler has its own backoff.
// Relays ignore the path, but a proxy may forward only the advertised one.
func (d socketDialer) dialSocket(ctx context.Context, target *url.URL) (socket, error) {
	key := target.Host + target.Path
	if failedAt, found := d.failureTimes.Load(key); found && time.Since(failedAt.(time.Time)) < pathPenaltyLifetime {
		if s, err := d.openSocket(ctx, target.JoinPath(rand.Text())); err == nil || ctx.Err() != nil {
			return s, err
		}
	}
	s, err := d.openSocket(ctx, target)
	if err != nil {
		d.failureTimes.Store(key, time.Now())
	} else {
		d.failureTimes.Delete(key)
	}
	return s, err
}

func (d socketDialer) openSocket(ctx context.Context, target *url.URL) (socket, error) {
	webSocket, err := newWebSocket(target.String())
	if err != nil {
		return nil, err
	}
	s := &browserSocket{
		webSocket: webSocket,
		traffic:   d.traffic,
		callbacks: make(map[string]js.Func),
		messages:  make(chan js.Value, maxUnreadMessages),
		closed:    make(chan struct{}),
	}
	opened := make(chan struct{})
	webSocket.Set("binaryType", "arraybuffer")
	s.setCallback("onopen", func(js.Value) { close(opened) })
	s.setCallback("onmessage", s.enqueueMessage)
	s.setCallback("onerror", func(js.Value) { s.closeWithCause(errors.New("WebSocket connection failed")) })
	s.setCallback("onclose", func(event js.Value) {
		s.closeWithCause(fmt.Errorf("WebSocket closed with code %d", event.Get("code").Int()))
	})
	select {
	case <-opened:
		return s, nil
	case <-s.closed:
		return nil, s.closeCause
	case <-ctx.Done():
		s.close()
		return nil, ctx.Err()
	}
}

// newWebSocket converts the constructor's exceptions, such as the one for
// ws:// on an HTTPS page, into an error.
func newWebSocket(target string) (webSocket js.Value, err error) {
	defer func() {
		if exception := recover(); exception != nil {
			err = fmt.Errorf("create WebSocket for %s: %v", target, exception)
		}
	}()
	return js.Global().Get("WebSocket").New(target), nil
}

func (s *browserSocket) setCallback(property string, callback func(event js.Value)) {
	s.callbacks[property] = js.FuncOf(func(_ js.Value, arguments []js.Value) any {
		callback(arguments[0])
		return nil
	})
	s.webSocket.Set(property, s.callbacks[property])
}

func (s *browserSocket) enqueueMessage(event js.Value) {
	data := event.Get("data")
	switch {
	case data.Type() != js.TypeObject:
		s.closeWithCause(errors.New("WebSocket message has type text, expected binary"))
	case data.Get("byteLength").Int() > noise.MaxMsgLen:
		s.closeWithCause(newOversizeError(noise.MaxMsgLen))
	case len(s.messages) == maxUnreadMessages:
		s.closeWithCause(fmt.Errorf("more than %d WebSocket messages are unread", maxUnreadMessages))
	default:
		s.messages <- data
	}
}

// waitForData leaves the waiting to readMessage, because a page has few connections.
func (s *browserSocket) waitForData() error { return nil }

func (s *browserSocket) readMessage(buffer *messageBuffer, maxSize int) error {
	var data js.Value
	select {
	case data = <-s.messages:
	case <-s.closed:
		// Messages that preceded the peer's close are still delivered.
		if len(s.messages) == 0 || errors.Is(s.closeCause, net.ErrClosed) {
			return s.closeCause
		}
		data = <-s.messages
	}
	array := js.Global().Get("Uint8Array").New(data)
	offset, size := len(buffer.data), array.Length()
	s.traffic.received.Add(uint64(size))
	if size > maxSize {
		return newOversizeError(maxSize)
	}
	buffer.reserve(size)
	buffer.data = buffer.data[:offset+size]
	js.CopyBytesToGo(buffer.data[offset:], array)
	return nil
}

func (s *browserSocket) writeMessage(buffer []byte) error {
	message := buffer[maxHeaderSize:]
	select {
	case <-s.closed:
		return s.closeCause
	default:
	}
	if unsentSize := s.webSocket.Get("bufferedAmount").Int(); unsentSize > maxUnsentBytes {
		return fmt.Errorf("%d unsent bytes exceed the limit of %d", unsentSize, maxUnsentBytes)
	}
	array := js.Global().Get("Uint8Array").New(len(message))
	js.CopyBytesToJS(array, message)
	s.webSocket.Call("send", array)
	s.traffic.sent.Add(uint64(len(message)))
	return nil
}

func (s *browserSocket) close() { s.closeWithCause(net.ErrClosed) }

func (s *browserSocket) closeWithCause(cause error) {
	s.closeOnce.Do(func() {
		for property, callback := range s.callbacks {
			s.webSocket.Set(property, js.Null())
			callback.Release()
		}
		s.webSocket.Call("close")
		s.closeCause = cause
		close(s.closed)
	})
}
