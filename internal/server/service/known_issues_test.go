package service

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
	"github.com/baltra/dasnet/internal/base/timing"
)

func TestClientIsServedWhileEightAddressesHoldConnections(t *testing.T) {
	runServerTest(t, maxAPIConnectionCount, func(t *testing.T, s *memoryServer) {
		for index := range maxAPIConnectionCount {
			address := fmt.Sprintf("2001:db8:%x::1", index%sourceShareDivisor)
			s.requireStatus(s.sendText(address, upgradeRequest), http.StatusSwitchingProtocols)
		}
		response, err := http.ReadResponse(bufio.NewReader(s.sendText("2001:db8:ffff::1", validRequest)), nil)
		if err == nil {
			_ = response.Body.Close()
		} else {
			err = fmt.Errorf("a client with another address got no reply: %w", err)
		}
		knownissuetest.ExpectFailure(t, err)
	})
}

func TestRequestGetsMemoryWhileEightClientsTransferSlowly(t *testing.T) {
	const clientCount, leaseSize = 8, 32 << 20
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(clientCount * leaseSize)
		for range clientCount {
			lease := budget.NewLease()
			if err := lease.Resize(t.Context(), leaseSize); err != nil {
				t.Fatal(err)
			}
			ctx, abort := context.WithCancel(t.Context())
			transfer := lease.StartTransfer(func(deadline time.Time) error {
				if !deadline.After(time.Now()) {
					abort()
				}
				return nil
			})
			go func() {
				defer lease.Release()
				defer abort()
				for timing.Sleep(ctx, stallAge*9/10) {
					transfer.RecordProgress(ProgressUnit)
				}
			}()
		}
		ctx, cancel := context.WithTimeout(t.Context(), TransferTimeout)
		defer cancel()
		err := budget.NewLease().Resize(ctx, 1<<20)
		if err != nil {
			err = fmt.Errorf("a request for 1 MiB got no memory within %v: %w", TransferTimeout, err)
		}
		knownissuetest.ExpectFailure(t, err)
	})
}
