package adversary

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/devnet/adversary/attack"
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
				go entry.sendFalseNotices(t.Context(), concealed, attack.Options{})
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

func TestFloodOfFalseNoticesHasNoQuota(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundCount = 10
		entry := &colludingEntry{minBlockInterval: roster.DefaultMinBlockInterval}
		connectClients(t, entry, int(classCount))
		go entry.sendFalseNotices(t.Context(), attackedHeader, attack.Options{FloodNotices: true})
		time.Sleep(roundCount*falseNoticeInterval - time.Millisecond)
		conn := entry.listConns()[classLagging]
		conn.writeMutex.Lock()
		defer conn.writeMutex.Unlock()
		if count := strings.Count(conn.Conn.(*recordingConn).initials, "F"); count != roundCount*falseNoticeCount {
			t.Errorf("%d notices, expected %d", count, roundCount*falseNoticeCount)
		}
	})
}
