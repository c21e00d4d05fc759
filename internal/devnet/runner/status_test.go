package runner

import (
	"context"
	"net/http/httptest"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/devnet/plan"
)

func TestHostStopsWaitingWhenTheReaderHostHasBegunAnotherRun(t *testing.T) {
	start := time.Unix(1_900_000_000, 0)
	var requestCount atomic.Int32
	readerHost := httptest.NewServer(newJSONHandler(func() (any, error) {
		if requestCount.Add(1) <= 2 {
			return start, nil
		}
		return start.Add(time.Hour), nil
	}))
	defer readerHost.Close()
	address := netip.MustParseAddrPort(readerHost.Listener.Addr().String())
	waitingHost := &runner{Config: Config{Start: plan.Start{Time: start}, Plan: &plan.Plan{
		ReaderHost: "reader", Hosts: []plan.Host{{Name: "reader", Address: address.Addr().String(), StatusPort: int(address.Port())}},
	}}}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	waitingHost.waitForReaderHost(ctx)
	if count := requestCount.Load(); count != 3 {
		t.Errorf("the host sent %d requests, expected 3: two during its run and one after it", count)
	}
}
