package blocklog

import (
	"errors"
	"log/slog"
	"net"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/baltra/dasnet/internal/server/service"
)

type publicConn struct{ net.Conn }

func (publicConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(203, 0, 113, 1)} }

func TestRefusalAtTheWaiterLimitNamesThatLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &Log{maxBytes: minLeaseSize, budget: service.NewBudget(minLeaseSize)}
		if err := l.budget.NewLease().Resize(t.Context(), minLeaseSize); err != nil {
			t.Fatal(err)
		}
		ctx := service.NewServer(nil, slog.New(slog.DiscardHandler)).ConnContext(t.Context(), publicConn{})
		requireRefusal := func(expected string) {
			if err := l.leaseBytes(ctx, l.budget.NewLease(), minLeaseSize); !errors.Is(err, ErrOverloaded) || !strings.Contains(err.Error(), expected) {
				t.Errorf("error is %v, expected it to contain %q", err, expected)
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
