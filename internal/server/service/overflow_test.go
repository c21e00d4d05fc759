package service

import (
	"fmt"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
)

func formatPublicAddress(index int) string { return fmt.Sprintf("2001:db8:%x::1", index) }

// holdConnections opens connectionCount upgraded connections from addressCount consecutive addresses in turn.
func (s *memoryServer) holdConnections(firstAddressIndex, addressCount, connectionCount int) (connections []net.Conn) {
	for index := range connectionCount {
		conn := s.sendText(formatPublicAddress(firstAddressIndex+index%addressCount), upgradeRequest)
		s.requireStatus(conn, http.StatusSwitchingProtocols)
		connections = append(connections, conn)
	}
	return connections
}

func TestClientIsServedWhileEightAddressesHoldConnections(t *testing.T) {
	runServerTest(t, maxAPIConnectionCount, func(_ *testing.T, s *memoryServer) {
		s.holdConnections(0, sourceShareDivisor, maxAPIConnectionCount)
		s.requireStatus(s.sendText("2001:db8:ffff::1", validRequest), http.StatusOK)
	})
}

func TestFullPortAdmitsEveryNewAddressAndEvictsOnlyFromTheOverflow(t *testing.T) {
	const maxCount, overflowCount, overflowQuota = 256, 32, 4
	runServerTest(t, maxCount, func(t *testing.T, s *memoryServer) {
		requireOpenCount := func(connections []net.Conn, expected int) {
			t.Helper()
			if actual := countOpenConnections(connections); actual != expected {
				t.Errorf("%d of %d connections are open, expected %d", actual, len(connections), expected)
			}
		}
		established, client := s.holdConnections(0, 2, maxCount), s.holdConnections(100, 1, 1)
		s.requireStatus(s.sendText(formatPublicAddress(0), validRequest), 0)
		var flood []net.Conn
		for index := range overflowCount/overflowQuota - 1 {
			flood = append(flood, s.holdConnections(200+index, 1, overflowQuota)...)
			s.requireStatus(s.sendText(formatPublicAddress(200+index), validRequest), 0)
		}
		flood = append(flood, s.holdConnections(300, overflowCount/2, overflowCount/2)...)
		requireOpenCount(client, 1)
		requireOpenCount(flood, overflowCount-1)

		_ = established[0].Close() // client takes its slot.
		synctest.Wait()
		flood = append(flood, s.holdConnections(1000, 3*overflowCount, 3*overflowCount)...)
		requireOpenCount(append(established, client...), maxCount)
		requireOpenCount(flood, overflowCount)
	})
}
