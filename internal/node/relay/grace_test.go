package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
)

func TestLateThirdAndStarvedThirdDoNotSuspendDeadlinesAndWatches(t *testing.T) {
	runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
		const omittingIndex, pushDelay = 5, 2 * time.Second
		client := connectRawClient(t, c, 0)
		circuit := client.openCircuits(firstSpan, onion.Path{Middle: 1, Exit: omittingIndex})[0]
		openAllPaths(t, c)
		observer := connectRawClient(t, c, 1)
		for exitIndex := 2; exitIndex <= omittingIndex; exitIndex++ {
			observer.openCircuits(firstSpan, onion.Path{Entry: 1, Middle: 0, Exit: exitIndex})
		}
		for height := uint64(1); height <= 10; height++ {
			dropPushes(links, 2, 3, 4, omittingIndex)
			c.CertifyBlock(height)
			time.Sleep(pushDelay)
			links.injectFrames(slices.DeleteFunc(links.stopDropping(), func(f frame) bool { return f.senderIndex == omittingIndex })...)
			time.Sleep(blockInterval - pushDelay)
		}
		if height := observer.pollStatus().Delivered; height < 1 || height > 6 {
			t.Errorf("the delivered height is %d at head 10, expected 1 to 6", height)
		}
		client.requireState(t, lightproto.CircuitLost, circuit)
		requireDownRelays(t, client, omittingIndex)
		requireDownRelays(t, observer, omittingIndex)
	})
}
