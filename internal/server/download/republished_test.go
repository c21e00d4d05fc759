package download

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/square"
)

func TestRecoveredBlockKeepsItsDecoderLikeANewOneButOnlyOnce(t *testing.T) {
	for next, source := range map[state]delivery{stateReceiving: deliveryRepair, stateStalled: deliveryPull} {
		now := time.Now()
		p := newProgress(square.Geometry{BlockLength: 1, K: 16, CellSize: 64}, 12, now)
		waitUntilUnavailable := func() {
			for range 30 {
				now = now.Add(time.Second)
				p.beginRound(now, time.Second)
			}
		}
		receiveRow := func() (isEvictable bool) {
			p.restartIfUnavailable(next, now)
			p.addRow(0, source, now)
			return p.isEvictable(now.Add(evictionDelay / 2))
		}
		if waitUntilUnavailable(); receiveRow() {
			t.Errorf("state %d: the decoder is evictable while the first rows arrive", next)
		}
		if waitUntilUnavailable(); !p.isEvictable(now) {
			t.Errorf("state %d: the decoder is not evictable after 30 s without rows", next)
		}
		if p.discardData(); !receiveRow() {
			t.Errorf("state %d: rows after an eviction restarted the timeouts", next)
		}
	}
}
