package download

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/square"
)

const testTimeout = 100 * time.Millisecond

var testStart = time.Unix(1, 0)

// newTestProgress has K = 16 and 12 guaranteed rows, of which it holds the last rowCount.
func newTestProgress(rowCount int) *progress {
	p := newProgress(square.Geometry{BlockLength: 16 << 10, K: 16, CellSize: 64}, 12, testStart)
	for index := range rowCount {
		p.addRow(19-index, deliveryForwarded, testStart)
	}
	return &p
}

func TestAnyKRowsAreDecodedAtOnceAndNeverEvicted(t *testing.T) {
	if _, canDecode := newTestProgress(15).getDecodeTime(); canDecode {
		t.Error("15 of 16 rows are decoded")
	}
	p := newTestProgress(16)
	p.beginRound(testStart, testTimeout)
	if decodeTime, canDecode := p.getDecodeTime(); !canDecode || decodeTime.After(testStart) || p.isEvictable(testStart.Add(time.Minute)) {
		t.Errorf("decodable: %t at %v, expected an immediate decode and no eviction", canDecode, decodeTime)
	}
}

func TestBacklogPostponesAStallOnlyWithinItsLimit(t *testing.T) {
	after := testStart.Add
	for name, test := range map[string]struct {
		rowCount int
		others   activity
		expected time.Duration
	}{
		"no rows":                    {0, activity{}, 2 * testTimeout},
		"no further rows":            {1, activity{}, 2 * testTimeout},
		"rows of a lower height":     {1, activity{lastLowerRow: after(time.Second)}, time.Second + 2*testTimeout},
		"endless lower heights":      {1, activity{lastLowerRow: after(time.Hour)}, maxBacklogDelay},
		"a window of lower heights":  {0, activity{lastLowerRow: after(time.Hour), hasReleasedWindow: true}, maxOverloadDelay},
		"links wait for memory":      {0, activity{lastBlocked: after(10 * time.Second)}, 10*time.Second + 2*testTimeout},
		"links wait endlessly":       {0, activity{lastBlocked: after(time.Hour)}, maxOverloadDelay},
		"links wait for its decoder": {1, activity{lastBlocked: after(time.Hour)}, 2 * testTimeout},
		"guaranteed rows":            {12, activity{}, testTimeout},
		"endless other blocks":       {12, activity{lastLowerRow: after(time.Hour)}, maxTimeoutExtensions * testTimeout},
	} {
		if actual := newTestProgress(test.rowCount).getRoundTime(test.others, testTimeout, false).Sub(testStart); actual != test.expected {
			t.Errorf("%s: the first round is due after %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestResumedBroadcastPostponesTheNextRoundOnlyWithinItsLimit(t *testing.T) {
	after := testStart.Add
	for name, test := range map[string]struct {
		rowCount int
		others   activity
		expected time.Duration
	}{
		"rows before the stall":  {1, activity{lastLowerRow: after(time.Second - time.Millisecond)}, time.Second + testTimeout},
		"rows of a lower height": {1, activity{lastLowerRow: after(2 * time.Second)}, 2*time.Second + 2*testTimeout},
		"endless lower heights":  {1, activity{lastLowerRow: after(time.Hour)}, maxBacklogDelay},
		"guaranteed rows":        {12, activity{lastLowerRow: after(time.Hour)}, time.Second + testTimeout},
	} {
		p := newTestProgress(test.rowCount)
		p.beginRound(after(time.Second), testTimeout)
		if actual := p.getRoundTime(test.others, testTimeout, false).Sub(testStart); actual != test.expected {
			t.Errorf("%s: the second round is due after %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestWaitForMemoryRestartsTheBroadcastUnlessItsRowsWereEvicted(t *testing.T) {
	p, later := newTestProgress(0), testStart.Add(time.Minute)
	for _, expected := range []state{stateReceiving, stateStalled} {
		p.beginRound(testStart, testTimeout)
		if p.beginMemoryWait(); p.canPull(true, later, testTimeout) {
			t.Error("a download without memory pulls")
		}
		if p.endMemoryWait(later); p.state != expected {
			t.Errorf("state %d after the wait, expected %d", p.state, expected)
		}
		p.discardData()
	}
}

func TestStalledDownloadKeepsItsDecoderWhileRepairProgresses(t *testing.T) {
	p := newTestProgress(1)
	if p.isEvictable(testStart.Add(time.Minute)) {
		t.Error("a broadcast that has not stalled is evictable")
	}
	p.beginRound(testStart, testTimeout)
	for elapsed := time.Second; elapsed <= maxRepairDuration; elapsed += time.Second {
		now := testStart.Add(elapsed)
		if p.isEvictable(now) != (elapsed == maxRepairDuration) || !p.isEvictable(now.Add(evictionDelay)) {
			t.Errorf("evictable after %v: %t, and after a further pause: %t", elapsed, p.isEvictable(now), p.isEvictable(now.Add(evictionDelay)))
		}
		p.addRow(int(elapsed/time.Second), deliveryPull, now)
	}
}
