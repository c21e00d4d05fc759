package netem_test

import (
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/transport/netem"
	"github.com/baltra/dasnet/internal/transport/transporttest"
)

// startReading returns the result of each one-byte read of conn, up to the first error.
func startReading(conn net.Conn) chan error {
	results := make(chan error, 16)
	go func() {
		for err := error(nil); err == nil; {
			_, err = conn.Read(make([]byte, 1))
			results <- err
		}
	}()
	return results
}

func TestNATSilentlyDropsIdleFlowInBothDirections(t *testing.T) {
	const idleTimeout = time.Minute
	for closingIndex := range 2 {
		synctest.Test(t, func(t *testing.T) {
			listener := transporttest.NewListener()
			client, server := connect(t, netem.WrapDialWithNAT(listener.Dial, idleTimeout), listener, target)
			ends, reads := []net.Conn{client, server}, []chan error{startReading(client), startReading(server)}
			for step, idleTime := range []time.Duration{idleTimeout - 1, idleTimeout - 1, idleTimeout - 1, idleTimeout, 0, 0} {
				time.Sleep(idleTime)
				_, err := ends[step%2].Write([]byte{1})
				requireError(t, err, nil)
				if idleTime == idleTimeout-1 {
					requireError(t, <-reads[1-step%2], nil)
				}
			}
			requireError(t, ends[closingIndex].Close(), nil)
			if <-reads[closingIndex] == nil {
				t.Error("data passed through the dropped flow")
			}
			select {
			case err := <-reads[1-closingIndex]:
				t.Errorf("a read of end %d returned error %v, expected it to block", 1-closingIndex, err)
			case <-time.After(3 * time.Minute):
			}
		})
	}
}

func TestReadDeadlineAppliesBehindNAT(t *testing.T) {
	client, _ := connectTCP(t, netem.WrapDialWithNAT(nil, time.Nanosecond))
	requireError(t, client.SetReadDeadline(time.Now()), nil)
	requireError(t, <-startReading(client), os.ErrDeadlineExceeded)
}
