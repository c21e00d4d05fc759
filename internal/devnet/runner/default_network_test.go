package runner

import (
	"testing"

	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/sampler"
)

func TestDefaultDevnetHasAnExitForEachCircuit(t *testing.T) {
	timeline, _, err := Request{}.compileTimeline(nil)
	if err != nil {
		t.Fatal(err)
	}
	relayCount := timeline.Network.RelayCount
	if exitCount := relayCount - sampler.GetConnectionCount(relayCount); exitCount < onion.ClassCount {
		t.Errorf("%d relays leave a light node %d exits, expected %d", relayCount, exitCount, onion.ClassCount)
	}
}
