package service

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
)

type connectedMesh struct{ ManagedMesh }

func (connectedMesh) Self() roster.NodeID { return roster.NodeID{Role: roster.RoleProducer} }

func (connectedMesh) IsConnected(roster.NodeID) bool { return true }

func TestQuorumMarginOmitsNonVotingRelays(t *testing.T) {
	network, _ := rostertest.NewNetwork(t, 6, 6)
	network.Relays[0].NonVoting, network.Relays[1].NonVoting = true, true
	registry := prometheus.NewRegistry()
	registerQuorumMargins(registry, network, connectedMesh{})
	families, err := registry.Gather()
	if err != nil {
		t.Fatal(err)
	}
	expected := map[string]float64{"relay": 1, "storage": 2}
	for _, metric := range families[0].GetMetric() {
		if role, margin := metric.GetLabel()[0].GetValue(), metric.GetGauge().GetValue(); margin != expected[role] {
			t.Errorf("the %s margin is %v, expected %v", role, margin, expected[role])
		}
	}
	if network.CheckRelayQuorum(func(node roster.NodeID) bool { return node.Index < 4 }) == nil {
		t.Error("2 voting and 2 non-voting relays count as a quorum of 3")
	}
}
