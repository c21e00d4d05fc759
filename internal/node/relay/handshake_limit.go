package relay

import (
	"net"
	"net/http"

	"golang.org/x/time/rate"
)

const (
	// fullHandshakeRate, per second and core, takes about a fifth of a relay's CPU time.
	fullHandshakeRate = 250
	// maxHandshakeWaitSeconds bounds the queue of handshakes, well within a light node's dial timeout.
	maxHandshakeWaitSeconds = 3
)

// handshakeLimiter keeps a mass of arrivals at a full relay from delaying its subscribers. It delays
// the connections above its rate, and closes those that would wait too long before it reads from them.
type handshakeLimiter struct {
	net.Listener
	isFull    func() bool
	countDrop func(reason string)
	tokens    *rate.Limiter
}

func newHandshakeLimiter(listener net.Listener, coreCount int, isFull func() bool, countDrop func(string)) *handshakeLimiter {
	perSecond := fullHandshakeRate * coreCount
	return &handshakeLimiter{listener, isFull, countDrop, rate.NewLimiter(rate.Limit(perSecond), perSecond/5)}
}

func (l *handshakeLimiter) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil || l.tokens.Tokens() > -maxHandshakeWaitSeconds*float64(l.tokens.Limit()) {
			return conn, err
		}
		l.countDrop("handshake_rate")
		_ = conn.Close()
	}
}

func (l *handshakeLimiter) wrapHandler(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !l.isFull() || l.tokens.Wait(request.Context()) == nil {
			handler.ServeHTTP(writer, request)
		}
	})
}
