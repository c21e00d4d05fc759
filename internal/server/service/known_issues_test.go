package service

import (
	"fmt"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
)

func TestNewConnectionAtAFullPortSurvivesAFloodFromManyAddresses(t *testing.T) {
	runServerTest(t, maxAPIConnectionCount, func(t *testing.T, s *memoryServer) {
		s.holdConnections(0, sourceShareDivisor, maxAPIConnectionCount)
		client := s.holdConnections(100, 1, 1)
		s.holdConnections(1000, maxOverflowCount, maxOverflowCount)
		var violation error
		if countOpenConnections(client) == 0 {
			violation = fmt.Errorf("after %d more addresses have connected: %w", maxOverflowCount, net.ErrClosed)
		}
		knownissuetest.ExpectFailure(t, violation)
	})
}

func TestSilentConnectionsOfFiveAddressesDelayNoClient(t *testing.T) {
	runServerTest(t, maxAPIConnectionCount, func(t *testing.T, s *memoryServer) {
		start := time.Now()
		for index := range maxWaitingCount + 1 {
			s.sendText(formatPublicAddress(index%5), "")
		}
		s.requireStatus(s.sendText(formatPublicAddress(100), validRequest), http.StatusOK)
		var violation error
		if elapsed := time.Since(start); elapsed > time.Second {
			violation = fmt.Errorf("the client was accepted after %v", elapsed)
		}
		knownissuetest.ExpectFailure(t, violation)
	})
}

func TestRequestGetsMemoryBehindTheRequestsOfManyAddresses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(8 * testLeaseSize)
		for index := range 256 {
			startClient(newRequestContext(t, formatPublicAddress(index/maxWaiterCountPerSource)), budget, slowUnitInterval)
		}
		knownissuetest.ExpectFailure(t, acquireWithin(t.Context(), budget, 30*time.Second))
	})
}
