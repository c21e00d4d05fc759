package dispersal

import (
	"testing"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

func TestOverlappingNoticesDoNotRetainACancelledPull(t *testing.T) {
	table, hash := newFraudPullTable(func(string) {}), header.Hash{1}
	peers := []roster.NodeID{{Role: roster.RoleRelay}, {Role: roster.RoleRelay, Index: 1}, {Role: roster.RoleStorage}}
	previous, _ := table.addNotice(t.Context(), peers[0], hash)
	table.cancelPull(hash)
	for index := range 10 { // Each notice of two peers arrives before the task of the other's has ended.
		next, _ := table.addNotice(t.Context(), peers[(index+1)%2], hash)
		if previous != nil {
			table.removeNotice(peers[index%2], previous)
		}
		previous = next
	}
	if pull, _ := table.addNotice(t.Context(), peers[2], hash); pull == nil || pull.ctx.Err() != nil {
		t.Error("the notice of a third peer has no active pull")
	}
}
