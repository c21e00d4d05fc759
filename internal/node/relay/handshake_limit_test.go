package relay

import (
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// burstListener accepts remainingCount connections at once.
type burstListener struct {
	net.Listener
	remainingCount int
}

func (l *burstListener) Accept() (net.Conn, error) {
	if l.remainingCount--; l.remainingCount < 0 {
		return nil, net.ErrClosed
	}
	conn, _ := net.Pipe()
	return conn, nil
}

func TestOnlyAFullRelayLimitsHandshakes(t *testing.T) {
	for isFull, expected := range map[bool][3]int64{false: {1000, 1000, 0}, true: {300, 800, 200}} {
		synctest.Test(t, func(t *testing.T) {
			var servedCount, dropCount atomic.Int64
			limiter := newHandshakeLimiter(&burstListener{remainingCount: 1000}, 1, func() bool { return isFull }, func(string) { dropCount.Add(1) })
			handler := limiter.wrapHandler(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { servedCount.Add(1) }))
			for _, err := limiter.Accept(); err == nil; _, err = limiter.Accept() {
				go handler.ServeHTTP(nil, new(http.Request))
				synctest.Wait()
			}
			time.Sleep(time.Second + time.Millisecond)
			firstCount := servedCount.Load()
			time.Sleep(maxHandshakeWaitSeconds * time.Second)
			if counts := [3]int64{firstCount, servedCount.Load(), dropCount.Load()}; counts != expected {
				t.Errorf("isFull %t: served in 1 s, served in all and dropped: %v, expected %v", isFull, counts, expected)
			}
		})
	}
}
