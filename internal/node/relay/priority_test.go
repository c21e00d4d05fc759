package relay

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/transport/lightlink"
)

// stalledConn returns data once, and then blocks until done is closed.
type stalledConn struct {
	lightlink.Conn
	data      []byte
	done      <-chan struct{}
	readCount int
}

func (c *stalledConn) Read() ([]byte, error) {
	if c.readCount++; c.readCount == 1 {
		return c.data, nil
	}
	<-c.done
	return nil, net.ErrClosed
}

func TestBlockedClientHoldsNoPermit(t *testing.T) {
	records := openTestLedger(t)
	for _, height := range []uint64{1, 2} {
		mergeRecord(t, records, newCertifiedRecord(height), make([]byte, pressuredOutboxSize))
	}
	encodeQuery := func(first, last uint64) []byte {
		return lightproto.Append(nil, &lightproto.GetHeaders{Heights: onion.HeightRange{First: first, Last: last}})
	}
	for name, test := range map[string]struct {
		data              []byte
		expectedReadCount int
	}{
		"idle":        {encodeQuery(3, 3), 2},
		"over quota":  {bytes.Repeat(encodeQuery(3, 3), 2*workBurst/queryCost), 1},
		"not reading": {encodeQuery(1, 2), 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			e := &entry{peers: &peers{ledger: records}, semaphore: make(clientSemaphore, 1)}
			c := &client{
				permit: clientPermit{semaphore: e.semaphore}, workQuota: rate.NewLimiter(workRate, workBurst),
				outbox: outbox{totalSize: &e.outboxSize, pending: newSignal(), drained: newSignal()},
			}
			conn, other := &stalledConn{data: test.data, done: ctx.Done()}, clientPermit{semaphore: e.semaphore}
			other.acquire()
			go e.readMessages(ctx, c, conn)
			if synctest.Wait(); len(c.outbox.pending) > 0 {
				t.Errorf("%s: a query was answered without a permit", name)
			}
			other.release()
			if synctest.Wait(); len(e.semaphore) > 0 || len(c.outbox.pending) == 0 || conn.readCount != test.expectedReadCount {
				t.Errorf("%s: %d permits held after %d reads, expected an answer, 0 and %d", name, len(e.semaphore), conn.readCount, test.expectedReadCount)
			}
		})
	}
}

type closedListener struct{ net.Listener }

func (closedListener) Accept() (net.Conn, error) { return nil, net.ErrClosed }

func TestListenerWaitsOnlyForEarlierClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		semaphore := make(clientSemaphore, 1)
		permit := clientPermit{semaphore: semaphore}
		permit.acquire()
		var hasReturned atomic.Bool
		go func() {
			_, _ = yieldingListener{closedListener{}, semaphore}.Accept()
			hasReturned.Store(true)
		}()
		if synctest.Wait(); hasReturned.Load() {
			t.Error("Accept returned before the earlier client released its permit")
		}
		permit.release()
		permit.acquire()
		if synctest.Wait(); !hasReturned.Load() {
			t.Error("Accept waits for a later request")
		}
	})
}
