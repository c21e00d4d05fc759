package peers

import (
	"slices"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/transport"
)

// queuedMesh has size bytes queued for relays 1 to lastIndex.
type queuedMesh struct {
	transport.Mesh
	lastIndex, size int
}

func (queuedMesh) IsConnected(roster.NodeID) bool { return true }

func (m queuedMesh) GetQueuedSize(peer roster.NodeID, _ uint64) int {
	if peer.Index == 0 || peer.Index > m.lastIndex {
		return 0
	}
	return m.size
}

func TestThirdOfTheRelaysCannotStopAnExitByNotReading(t *testing.T) {
	const relayCount, totalSize = 30, 3000
	for _, test := range []struct {
		mesh                   queuedMesh
		isFull, isMostlyQueued bool
	}{
		{queuedMesh{nil, 10, 1 << 30}, false, false}, {queuedMesh{nil, 12, 300}, true, false},
		{queuedMesh{nil, 15, 101}, false, true}, {queuedMesh{nil, 29, 100}, false, false},
	} {
		runtime := &service.Runtime{Config: service.Config{Network: &roster.Network{}}}
		runtime.Mesh, runtime.Network.Relays = test.mesh, slices.Grow(runtime.Network.Relays, relayCount)[:relayCount]
		links := &Links{Runtime: runtime}
		if links.HasQueuedReplies(totalSize, links.IsConnected) != test.isFull || links.AreMostLinksQueued(totalSize, 1) != test.isMostlyQueued {
			t.Errorf("%+v: at least one of the two results differs", test)
		}
	}
}
