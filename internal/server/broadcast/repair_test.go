package broadcast

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
)

// reportStall sends one report of heldRows from each of reporters, and returns the rows that they obtain by height.
func (f *fixture) reportStall(signed header.Header, heldRows *dispersalproto.RowSet, reporters ...roster.NodeID) map[uint64]int {
	clear(f.rowCounts)
	clear(f.rows)
	for _, reporter := range reporters {
		if err := f.handleStallReport(reporter, dispersalproto.EncodeRowSelection(signed.Hash(), heldRows)); err != nil {
			f.t.Fatal(err)
		}
	}
	return f.rowCounts
}

func (f *fixture) collectRows(forwarders []roster.NodeID) (rows dispersalproto.RowSet) {
	for _, forwarder := range forwarders {
		for _, rowIndex := range f.rows[forwarder] {
			rows.Add(rowIndex)
		}
	}
	return rows
}

func TestOneConfirmedStallRepairsEveryLaterBlock(t *testing.T) {
	runFixture(t, 6, 6, func(t *testing.T, f *fixture) {
		extended := f.extendBlock(512 << 10) // 80 rows are sent, and repair restores 68.
		f.certifyHeader(f.disperseBlock(1, extended, 0))
		f.disperseBlock(2, extended, 0)
		clear(f.rows)
		stalled := f.disperseBlock(3, extended, 0)
		paused, running := f.peers.Storage[:2], f.peers.Storage[2:] // The paused nodes are signers, so they are forwarders.
		heldRows := f.collectRows(running)
		clear(f.rows)
		f.disperseBlock(4, extended, 0)
		laterRows := f.collectRows(running)

		if actual := f.reportStall(stalled, &heldRows, running[0], running[1], running[1], running[1]); len(actual) > 0 {
			t.Fatalf("a third of the nodes obtained the rows %v", actual)
		}
		if actual, expected := f.reportStall(stalled, &heldRows, running[2]), map[uint64]int{3: 68 - heldRows.Count(), 4: 68 - laterRows.Count()}; !maps.Equal(actual, expected) {
			t.Fatalf("rows %v were sent again, expected %v", actual, expected)
		}
		if f.collectRows(paused) != (dispersalproto.RowSet{}) {
			t.Error("a failed forwarder is a replacement")
		}
		if actual := f.reportStall(stalled, &heldRows, running[3]); len(actual) > 0 {
			t.Errorf("the last report of the round obtained the rows %v, which are in transit", actual)
		}
		f.disperseBlock(5, extended, 0)
		if rows := f.collectRows(running); rows.Count() < 64 {
			t.Errorf("the running nodes forward %d rows of the next block, expected at least 64", rows.Count())
		}
	})
}

func TestReportersThatNeverForwardDoNotTakeEveryRepair(t *testing.T) {
	runFixture(t, 6, 6, func(t *testing.T, f *fixture) {
		extended := f.extendBlock(512 << 10)
		f.certifyHeader(f.disperseBlock(1, extended, 0))
		clear(f.rows)
		stalled := f.disperseBlock(2, extended, 0)
		reporters := f.peers.Storage[2:]
		heldRows := f.collectRows(reporters)
		f.reportStall(stalled, &heldRows, reporters...)
		first := maps.Clone(f.rows)
		f.reportStall(stalled, &heldRows, reporters...)
		for node := range f.rows {
			if first[node] != nil || !slices.Contains(reporters, node) {
				t.Errorf("%v got rows after it had failed to forward some", node)
			}
		}
		if len(first) != 3 || len(f.rows) == 0 {
			t.Errorf("%d and then %d replacements, expected the first 3 reporters and then others", len(first), len(f.rows))
		}
	})
}

func TestRowsInTransitAreSentAgainOnlyByALateRetryAndWithinItsBudget(t *testing.T) {
	runFixture(t, 6, 6, func(t *testing.T, f *fixture) {
		extended, noRows := f.extendBlock(512<<10), new(dispersalproto.RowSet)
		for attempt := range 4 {
			if actual := f.reportStall(f.disperseBlock(1, extended, attempt), noRows, f.peers.Storage...); len(actual) > 0 {
				t.Fatalf("attempt %d sent the rows %v, which are in transit", attempt, actual)
			}
		}
		time.Sleep(minRenewalDelay)
		if rowCount := f.reportStall(f.disperseBlock(1, extended, 4), noRows, slices.Repeat(f.peers.Storage, 10)...)[1]; rowCount < 64 || rowCount > 96 {
			t.Errorf("ten rounds of reports obtained %d rows, expected 64 to 96", rowCount)
		}
	})
}

func TestReportsOfFewRowsCountAfterTheQuorumOfLinksWasLost(t *testing.T) {
	runFixture(t, 6, 6, func(t *testing.T, f *fixture) {
		signed := f.disperseBlock(1, f.extendBlock(512<<10), 0)
		for _, isConnected := range []bool{false, true} {
			for _, node := range f.peers.Storage {
				f.disconnected[node] = !isConnected
				f.handleLinkChange(node, isConnected)
			}
		}
		if rowCount := f.reportStall(signed, new(dispersalproto.RowSet), slices.Repeat(f.peers.Storage, 2)...)[1]; rowCount < 64 {
			t.Errorf("%d rows were sent again, expected at least 64", rowCount)
		}
	})
}
