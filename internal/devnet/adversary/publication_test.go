package adversary

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/transport"
)

// reconnectingMesh has no links before connectTime, and answers every request afterwards.
type reconnectingMesh struct {
	transport.Mesh
	connectTime time.Time
}

func (m reconnectingMesh) IsConnected(roster.NodeID) bool { return !time.Now().Before(m.connectTime) }

func (m reconnectingMesh) Request(_ context.Context, to roster.NodeID, _ transport.Kind, _ []byte, _ int) ([]byte, error) {
	if !m.IsConnected(to) {
		return nil, transport.ErrNotConnected
	}
	return []byte{1}, nil
}

func TestNoticeSkipsOnlyServersThatTheScenarioHasStopped(t *testing.T) {
	network, _ := rostertest.NewNetwork(t, 6, 6)
	colluder := roster.NodeID{Role: roster.RoleRelay}
	killAt := func(offset time.Duration) []scenario.Event {
		return []scenario.Event{{At: scenario.Duration(offset), Action: scenario.ActionKill, Nodes: scenario.NodeSet{scenario.RoleRelay: {0}}}}
	}
	for name, test := range map[string]struct {
		outage                     time.Duration
		events                     []scenario.Event
		expectsReply, expectsError bool
	}{
		"link returns":           {outage: time.Second, expectsReply: true},
		"link stays closed":      {outage: time.Hour, expectsError: true},
		"server was killed":      {outage: time.Hour, events: killAt(0)},
		"server is killed later": {outage: time.Hour, events: killAt(time.Minute), expectsError: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			runtime := &service.Runtime{Mesh: reconnectingMesh{connectTime: time.Now().Add(test.outage)}}
			runtime.Network = network
			sender := &producer{Config: Config{Timeline: &scenario.Timeline{Events: test.events}}, runtime: runtime}
			p := &publication{producer: sender, scheduled: time.Now()}
			replies, err := p.notifyServers(t.Context(), []roster.NodeID{colluder}, ledger.Record{Header: attackedHeader})
			if (replies[0] != nil) != test.expectsReply || (err != nil) != test.expectsError {
				t.Errorf("%s: reply %v and error %v, expected a reply: %t, an error: %t", name, replies[0], err, test.expectsReply, test.expectsError)
			}
		})
	}
}
