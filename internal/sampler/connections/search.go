package connections

import (
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/sampler/step"
)

// searchState is the search for a relay with capacity. During it the node holds at most one connection that its relay has
// permitted, because any number of refused nodes must leave the relays' connection limits to the admitted ones.
type searchState struct {
	// refusalCount counts the failed attempts of the search.
	refusalCount int
	// refusedAt is when the node last left full relays, and admittedAt when the last search ended.
	refusedAt, admittedAt time.Time
	// waitingConnection reports frauds until an attempt reaches another relay. It may be nil.
	waitingConnection *Connection
}

// IsRefused reports whether the node searches for a relay with capacity. It is false once none has answered for RefusalLifetime.
func (t *Table) IsRefused() bool {
	return t.refusalCount > 0 && t.Now.Sub(t.refusedAt) < RefusalLifetime
}

// LeaveFullRelays closes every open connection except waiting, which may be nil, and tries one relay after another.
func (t *Table) LeaveFullRelays(waiting *Connection) {
	for _, c := range slices.Backward(t.connections) {
		if c.isOpen && c != waiting {
			t.Close(c)
		}
	}
	t.waitingConnection, t.refusedAt = waiting, t.Now
	t.scheduleAttempt()
}

// scheduleAttempt has a wide jitter, so that nodes that were refused together do not return together.
func (t *Table) scheduleAttempt() {
	delay := step.ComputeBackoff(step.AnswerTimeout/2, step.RepairDelay, t.refusalCount)
	t.dialAt = t.Now.Add(delay + t.DrawDuration(delay/2))
	t.refusalCount++
}

// EndSearch follows an admission, and makes a node that was refused dial its standbys.
func (t *Table) EndSearch() {
	if t.refusalCount > 0 {
		t.closeWaitingConnection()
		t.searchState, t.dialAt = searchState{admittedAt: t.Now}, t.Now
	}
}

// closeWaitingConnection does not keep that connection as a standby, because its relay may close it at any time.
func (t *Table) closeWaitingConnection() {
	if t.waitingConnection != nil && t.waitingConnection != t.entry {
		t.Close(t.waitingConnection)
	}
}

// getDialRank rotates the ranks during a search, so that it reaches every relay.
func (t *Table) getDialRank(relayIndex int) int {
	relayCount := len(t.RelayRanks)
	return (t.RelayRanks[relayIndex] + relayCount - t.refusalCount%relayCount) % relayCount
}

// getCloseTime returns zero for a relay that was closed before the last search ended. Avoiding
// the full relays as standbys would favor colluding ones, which need never be full.
func (t *Table) getCloseTime(relayIndex int) time.Time {
	if closedAt := t.closedAt[relayIndex]; !closedAt.Before(t.admittedAt) {
		return closedAt
	}
	return time.Time{}
}
