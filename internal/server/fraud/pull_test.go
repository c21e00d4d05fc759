package fraud

import (
	"testing"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service/servicetest"
)

var producerID = roster.NodeID{Role: roster.RoleProducer}

func TestOverlappingNoticesDoNotRetainACancelledPull(t *testing.T) {
	table, hash := NewPuller(newConfig(t)), header.Hash{1}
	peers := []roster.NodeID{{Role: roster.RoleRelay}, {Role: roster.RoleRelay, Index: 1}, {Role: roster.RoleStorage}}
	previous, _ := table.addNotice(t.Context(), peers[0], hash)
	table.CancelPull(hash)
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

func TestNoticeBeyondTheLimitIsCountedAndARepeatedOneIsNot(t *testing.T) {
	puller := NewPuller(newConfig(t))
	for index := range maxFraudNoticesPerPeer + 1 {
		puller.addNotice(t.Context(), producerID, header.Hash{byte(index)})
	}
	puller.addNotice(t.Context(), producerID, header.Hash{})
	if count := servicetest.CountDrops(t, puller.Runtime, "fraud_notice_limit"); count != 1 {
		t.Errorf("%d drops were counted, expected 1", count)
	}
}
