package broadcast

import (
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
)

const gigabit = 125e6 // bytes per second

// answerEchoes answers the latest echo request from each of nodes.
func (f *fixture) answerEchoes(rate uint64, nodes ...roster.NodeID) {
	for _, node := range nodes {
		if err := f.handleEchoReply(node, dispersalproto.Echo{Sequence: 1 << 60, ForwardingRate: rate}.Encode()); err != nil {
			f.t.Fatal(err)
		}
	}
}

// countRows returns the rows that nodes have got in all, and the most that one has got.
func (f *fixture) countRows(nodes ...roster.NodeID) (totalCount, maxCount int) {
	for _, node := range nodes {
		totalCount, maxCount = totalCount+len(f.rows[node]), max(maxCount, len(f.rows[node]))
	}
	return totalCount, maxCount
}

func TestRowsAreSpreadOverAllNodesAndAlternateBetweenBlocksInFlight(t *testing.T) {
	runFixture(t, 200, 128, func(t *testing.T, f *fixture) {
		extended := f.extendBlock(8 << 20)
		f.disperseBlock(1, extended, 0)
		if totalCount, maxCount := f.countRows(f.peers.Storage...); totalCount != 320 || maxCount != 2 || len(f.rows) != 200 {
			t.Errorf("%d nodes got %d rows, up to %d each; expected 200, 320 and 2", len(f.rows), totalCount, maxCount)
		}
		for height := range uint64(4) {
			f.disperseBlock(height+2, extended, 0)
		}
		if _, maxCount := f.countRows(f.peers.Storage...); maxCount != 8 {
			t.Errorf("a node got %d rows of five blocks, expected 8 each", maxCount)
		}
	})
}

func TestSlowNodesGetFewerRowsEvenIfEveryVoteIsNeeded(t *testing.T) {
	runFixture(t, 200, 192, func(t *testing.T, f *fixture) {
		for _, node := range f.peers.Storage[134:] {
			f.disconnected[node] = true
		}
		extended, slowest, slow, others := f.extendBlock(8<<20), f.peers.Storage[:2], f.peers.Storage[2:4], f.peers.Storage[4:134]
		f.answerEchoes(gigabit, others...)
		f.answerEchoes(gigabit*3/8, slow...)
		f.answerEchoes(gigabit/10, slowest...)
		f.disperseBlock(1, extended, 0)
		slowestCount, _ := f.countRows(slowest...)
		slowCount, _ := f.countRows(slow...)
		if otherCount, maxCount := f.countRows(others...); slowestCount != 0 || slowCount != 2 || otherCount != 286 || maxCount != 3 {
			t.Errorf("the groups got %d, %d and %d rows, up to %d each; expected 0, 2, 286 and 3", slowestCount, slowCount, otherCount, maxCount)
		}
		for range 80 { // These stand for further blocks of which they get no row.
			f.forwarders.startRound(nil, time.Now())
		}
		if f.disperseBlock(2, extended, 0); len(f.rows[slowest[0]]) == 0 {
			t.Error("the slowest node got no row after 80 blocks, so it is never measured again")
		}
	})
}

func TestFalseRatesGiveNoNodeMoreThanAShare(t *testing.T) {
	for name, rate := range map[string]uint64{"highest": 1 << 63, "lowest": 1} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, 198, 128, func(t *testing.T, f *fixture) {
				f.answerEchoes(rate, f.peers.Storage[:54]...)
				f.answerEchoes(gigabit, f.peers.Storage[54:]...)
				f.disperseBlock(1, f.extendBlock(8<<20), 0)
				if totalCount, maxCount := f.countRows(f.peers.Storage...); totalCount < 288 || maxCount != 2 {
					t.Errorf("%d rows were assigned, up to %d per node; expected at least 288, and 2", totalCount, maxCount)
				}
			})
		})
	}
}

func TestSilentForwardersAreReplacedAndGetNoRowsUntilTheyAnswer(t *testing.T) {
	runFixture(t, 12, 6, func(t *testing.T, f *fixture) {
		extended, silent, running := f.extendBlock(512<<10), f.peers.Storage[:4], f.peers.Storage[4:]
		f.disperseBlock(1, extended, 0)
		f.disperseBlock(2, extended, 0)
		f.answerEchoes(0, running...)
		clear(f.rowCounts)
		time.Sleep(minEchoTimeout - time.Millisecond)
		f.mutex.Lock() // It orders these reads before the timer's writes.
		f.requireStarted()
		f.mutex.Unlock()
		time.Sleep(time.Millisecond)
		synctest.Wait()
		if rowCount, _ := f.countRows(running...); rowCount != 2*68 {
			t.Errorf("the running nodes have %d rows of two blocks, expected 68 of each", rowCount)
		}

		clear(f.rows)
		f.disperseBlock(3, extended, 0)
		if actual := slices.SortedFunc(maps.Keys(f.rows), func(left, right roster.NodeID) int { return left.Index - right.Index }); !slices.Equal(actual, running) {
			t.Errorf("%v got rows, expected %v", actual, running)
		}
		f.answerEchoes(0, silent[0])
		f.handleLinkChange(silent[1], true)
		if f.disperseBlock(4, extended, 0); len(f.rows[silent[0]]) == 0 || len(f.rows[silent[1]]) == 0 || len(f.rows[silent[2]]) > 0 {
			t.Error("expected rows for the nodes that have answered or reconnected, and only for those")
		}
	})
}

func TestNobodyIsSilentWhileMostRepliesAreLate(t *testing.T) {
	runFixture(t, 12, 6, func(t *testing.T, f *fixture) {
		f.disperseBlock(1, f.extendBlock(512<<10), 0)
		clear(f.rowCounts)
		f.answerEchoes(0, slices.Repeat(f.peers.Storage[:4], 3)...)
		time.Sleep(5 * time.Second)
		f.answerEchoes(0, f.peers.Storage[4:8]...)
		time.Sleep(4 * time.Second)
		f.answerEchoes(0, f.peers.Storage[8:]...)
		time.Sleep(time.Minute)
		synctest.Wait()
		f.requireStarted()
	})
}
