package transporttest

import (
	"context"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
)

func TestHubAppliesTopologyChangesSynchronously(t *testing.T) {
	network, _ := rostertest.NewNetwork(t, 6, 6)
	hub, ids := NewHub(network), network.ListNodes(roster.RoleStorage)
	startMesh := func(id roster.NodeID) *Mesh {
		mesh := hub.Join(id)
		t.Cleanup(mesh.Close)
		mesh.Start()
		return mesh
	}
	first, second, third := startMesh(ids[0]), startMesh(ids[1]), startMesh(ids[2])
	requireLinkCounts := func(expected [3]int) {
		t.Helper()
		for index, mesh := range []*Mesh{first, second, third} {
			if actual := mesh.GetStatistics().MemberLinkCount; actual != expected[index] {
				t.Fatalf("mesh %d has %d links, expected %d", index, actual, expected[index])
			}
		}
	}
	requireLinkCounts([3]int{2, 2, 2})
	hub.Partition(ids[:1])
	requireLinkCounts([3]int{0, 1, 1})
	hub.Heal()
	requireLinkCounts([3]int{2, 2, 2})
	second.Close()
	requireLinkCounts([3]int{1, 0, 1})
	second = startMesh(ids[1])
	requireLinkCounts([3]int{2, 2, 2})

	reader := hub.NewReader()
	defer reader.Close()
	if _, err := reader.Request(context.Background(), ids[1], 9, nil, 0); err == nil || err.Error() != "unknown request kind 9" {
		t.Errorf("reader got error %v, expected the server's answer", err)
	}
}
