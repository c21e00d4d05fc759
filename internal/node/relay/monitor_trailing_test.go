package relay_test

import (
	"errors"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
)

func TestRelayThatTrailsOnConsecutiveBlocksDismissesItsSubscribers(t *testing.T) {
	const slowIndex, pushDelay = 5, time.Second // That delay misses no deadline.
	runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
		subscriber := connectRawClient(t, c, slowIndex)
		time.Sleep(2 * blockInterval)
		for height := uint64(1); height <= 2; height++ {
			dropPushes(links, slowIndex)
			c.CertifyBlock(height)
			time.Sleep(pushDelay)
			links.injectFrames(links.stopDropping()...)
			time.Sleep(blockInterval - pushDelay)
		}
		var violation error
		if len(listReceived[*lightproto.Refusal](subscriber)) == 0 {
			violation = errors.New("the slow relay keeps its subscriber")
		}
		knownissuetest.ExpectFailure(t, violation)
	})
}
