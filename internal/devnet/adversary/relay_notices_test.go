package adversary

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
)

// A light node closes a connection that exceeds the quota in docs/formats/fraud.md, which would end the concealment.
func TestFalseNoticesStayWithinTheQuotaOfALightNode(t *testing.T) {
	const rememberedCount, burst, countPerInterval = 64, 100 + 2*roster.DefaultBurstBlockCount, 4
	synctest.Test(t, func(t *testing.T) {
		entry := &colludingEntry{minBlockInterval: roster.DefaultMinBlockInterval}
		connectClients(t, entry, int(classCount))
		conn, concealed := entry.listConns()[classLagging], attackedHeader
		previousCount := 0
		for intervalCount := 1; intervalCount <= 30; intervalCount++ {
			if intervalCount%10 == 1 { // Concurrent attacks share the quota.
				concealed.Height++
				go entry.sendFalseNotices(t.Context(), concealed, "")
			}
			time.Sleep(roster.DefaultMinBlockInterval)
			synctest.Wait()
			conn.writeMutex.Lock()
			count := strings.Count(conn.Conn.(*recordingConn).initials, "F")
			conn.writeMutex.Unlock()
			if quota := burst + countPerInterval*intervalCount; count > quota || count <= max(previousCount, rememberedCount) {
				t.Fatalf("%d notices after %d intervals, expected over %d and at most %d", count, intervalCount, max(previousCount, rememberedCount), quota)
			}
			previousCount = count
		}
	})
}
