package producer

import (
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/baltra/dasnet/internal/server/service"
)

type publicConn struct{ net.Conn }

func (publicConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(203, 0, 113, 1)} }

func TestRefusalAtTheWaiterLimitNamesThatLimit(t *testing.T) {
	runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
		f.requireNoError(f.producer.pending.budget.NewLease().Resize(t.Context(), DefaultMaxPendingBytes))
		ctx := service.NewServer(f.producer.runtime.Mux, f.producer.runtime.Logger).ConnContext(t.Context(), publicConn{})
		requireRefusal := func(expected string) {
			if refusal := f.sendRequest(newSubmission("block").WithContext(ctx), http.StatusServiceUnavailable); !strings.Contains(refusal.Error, expected) {
				t.Errorf("error is %q, expected it to contain %q", refusal.Error, expected)
			}
		}
		var waiters sync.WaitGroup
		for range 4 {
			waiters.Go(func() { requireRefusal("would exceed the limit") })
		}
		synctest.Wait()
		requireRefusal("4 requests of this address already wait")
		waiters.Wait()
	})
}
